package io.driftwood.shard;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;

/** T4: one migration, as its source keeps it. */
final class Move {
    /** M2: what one takes of the Java heap. */
    static final int ROW_BYTES = 256;

    /** What the source is asking for, and asks again until its log has the answer. */
    enum Stage implements Coded {
        /** The destination is to save a copy, pinned and exported. */
        SAVE(0),
        /** The object's home is to point straight at the copy. Only after a second move. */
        SHORTEN(1),
        /** The destination is to unpin the copy. */
        UNPIN(2),
        /** The move is off. The destination is to unpin any copy that it has, and to save none. */
        DROP(3),
        /** T7: the destination is to give the copy its id. No move is at this stage: it is asked beside SHORTEN. */
        PROVE(4);

        private static final Codes<Stage> CODES = Codes.of(Stage.class);

        private final int code;

        Stage(int code) {
            this.code = code;
        }

        static Stage read(Reader in) {
            return CODES.read(in);
        }

        @Override
        public int code() {
            return code;
        }
    }

    final long id;
    final long object;
    final long home;
    final int destination;
    Stage stage = Stage.SAVE;

    /**
     * At DROP it is no copy, but an object of this shard that has the references of the body that was sent. Or null, if that had none. At SAVE
     * it is the same, if that has been made ahead.
     */
    long copy;

    /** Not replicated: whether this member has heard that the copy has its id. */
    boolean isProven;

    /** Not replicated: whether this leader has asked, when first, and when and whom last. */
    boolean asked;

    /** Nor is whether this member has noticed it as a leader, and when first. */
    boolean seen;

    long firstSeenAtNs;
    long firstAskedAtNs;
    long askedAtNs;
    long repeatAtNs;
    final Recipient recipient = new Recipient();

    Move(long id, long object, long home, int destination) {
        this.id = id;
        this.object = object;
        this.home = home;
        this.destination = destination;
    }

    /** What must live until the move ends, or null. */
    long pin() {
        return stage == Stage.DROP ? copy : object;
    }

    /** The shard that the current stage is addressed to. */
    int peer() {
        return stage == Stage.SHORTEN ? Refs.shard(home) : destination;
    }

    /** Whether the object is a forwarder. */
    boolean isCommitted() {
        return stage == Stage.SHORTEN || stage == Stage.UNPIN;
    }

    /** Whether it is waiting for that shard, or is to do so next. */
    boolean needs(int shard) {
        return peer() == shard || (stage == Stage.SAVE && Refs.shard(home) == shard);
    }

    void write(Writer out) {
        out.i64(id).i64(object).i64(home).u16(destination).code(stage).i64(copy);
    }

    static Move read(Reader in) {
        Move move = new Move(in.i64(), in.i64(), in.i64(), in.u16());
        move.stage = Stage.read(in);
        move.copy = in.i64();
        return move;
    }
}
