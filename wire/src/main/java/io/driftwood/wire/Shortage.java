package io.driftwood.wire;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The coordinator's finding that some shards have run out of room, or soon will, and why. Status lists these, and every
 * program is sent them with its lease's renewal, so that a refusal can give its cause without asking anybody.
 *
 * @param shards in order
 * @param fullInMs until the first of them is full, at the present rate: 0 if one is refusing already, or {@link #UNKNOWN}
 * @param explanation all of this in plain words, with what would help
 */
public record Shortage(Cause cause, int[] shards, long fullInMs, String explanation) {
    /** None of the shards is known to be growing. */
    public static final long UNKNOWN = -1;

    public enum Cause implements Coded {
        /** The latest full cycle kept nearly all that they hold, and the rest of the cluster is about as full. */
        LIVE_DATA(0),
        /** It kept nearly all that they hold, but the cluster has room elsewhere: a shard is at its cap, or one node is full. */
        FULL_SHARD(1),
        /** They fill before a cycle can end. */
        SLOW_CYCLE(2),
        /** Old garbage waits for a program (Q2). */
        SILENT_PROGRAM(3),
        /** Old garbage waits for a shard (Q2). */
        ABSENT_SHARD(4),
        /** A disk has room for fewer objects than its node's memory, or too few members have one that they can write to. */
        DISK(5),
        /** No cycle has yet shown whether they hold live data or garbage. */
        NOT_YET_KNOWN(6);

        private static final Codes<Cause> CODES = Codes.of(Cause.class);

        private final int code;

        Cause(int code) {
            this.code = code;
        }

        public static Cause read(Reader in) {
            return CODES.read(in);
        }

        @Override
        public int code() {
            return code;
        }
    }

    public boolean affects(int shard) {
        return Arrays.binarySearch(shards, shard) >= 0;
    }

    /** The shards go as a bitmap, since a shortage often takes in all of them. */
    public void write(Writer out) {
        BitSet bitmap = new BitSet();
        for (int shard : shards) bitmap.set(shard);
        out.code(cause).bytes(bitmap.toByteArray()).i64(fullInMs).string(explanation);
    }

    public static Shortage read(Reader in) {
        return new Shortage(Cause.read(in), BitSet.valueOf(in.bytes()).stream().toArray(), in.i64(), in.string());
    }
}
