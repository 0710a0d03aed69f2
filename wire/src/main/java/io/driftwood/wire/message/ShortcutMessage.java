package io.driftwood.wire.message;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * What shards tell each other to shorten a deep mark (G12 to G14). This is its head, and items fill the rest of the frame. It
 * is neither acknowledged nor repeated, since losing one costs only time.
 *
 * @param round counts the samples of waypoints that this cycle has taken, from 1
 */
public record ShortcutMessage(long cycle, int round) implements MessageBody {
    public static ShortcutMessage read(Reader in) {
        return new ShortcutMessage(in.i64(), in.u8());
    }

    @Override
    public MessageType type() {
        return MessageType.SHORTCUT;
    }

    @Override
    public void write(Writer out) {
        out.i64(cycle).u8(round);
    }

    public enum ItemKind implements Coded {
        /** The waypoint's probe has come to the target, which is on this shard. */
        PROBE(0),
        /** For the hub: there is a path from the waypoint to the target, which is another. */
        PATH(1),
        /** For the hub: the mark has come to the waypoint. The target is null. */
        MARKED(2);

        private static final Codes<ItemKind> CODES = Codes.of(ItemKind.class);
        private final int code;

        ItemKind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** @param hops how often a probe has gone from one shard to another, up to 255 */
    public record Item(ItemKind kind, int hops, long waypoint, long target) {
        public static Item read(Reader in) {
            return new Item(ItemKind.CODES.read(in), in.u8(), in.i64(), in.i64());
        }

        public void write(Writer out) {
            out.code(kind).u8(hops).i64(waypoint).i64(target);
        }
    }
}
