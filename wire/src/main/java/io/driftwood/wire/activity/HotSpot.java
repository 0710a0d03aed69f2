package io.driftwood.wire.activity;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * How often one thing has happened at one object, or at one of its fields.
 *
 * @param key the first {@link #MAX_KEY_BYTES} of a table's key or of a root's name, if it is known
 * @param count an estimate, from a sample
 * @param programs some of those to which it has happened
 */
public record HotSpot(Event event, Culprit where, byte[] key, long count, int[] programs) {
    public static final int MAX_KEY_BYTES = 128;

    public enum Event implements Coded {
        /** A request read it, or checked it, and did not write it. */
        READ(0),
        WRITE(1),
        CONFLICT(2),
        LOCK_WAIT(3),
        /** A request gave way to transactions that were queueing at the shard (X9). */
        QUEUE(4),
        /** The same, for a queue in its own program. No shard hears of that. */
        OWN_QUEUE(5);

        private static final Codes<Event> CODES = Codes.of(Event.class);

        private final int code;

        Event(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    public static HotSpot read(Reader in) {
        return new HotSpot(Event.CODES.read(in), Culprit.read(in), in.bytes(), in.i64(), in.ints());
    }

    public void write(Writer out) {
        where.write(out.code(event));
        out.bytes(key).i64(count).ints(programs);
    }
}
