package io.driftwood.shard;

import java.math.BigInteger;

/**
 * A lock of the {@link ShardModel}.
 *
 * @param detail for a read or an add, the long field. For a send, the cell, and for an acknowledgement, the channel
 */
record ModelLock(Mode mode, long object, long detail, long delta, long least, long most) {
    static final int NO_LONG = -1;
    static final int ALL_LONGS = -2;

    enum Mode {
        READ,
        WRITE,
        ADD,
        SEND,
        ACKNOWLEDGE
    }

    ModelLock(Mode mode, long object, long detail) {
        this(mode, object, detail, 0, 0, 0);
    }

    boolean isExclusive() {
        return mode != Mode.READ && mode != Mode.ADD;
    }

    /** Whether an add's sum is below its bounds, for a side of -1, or above them, for 1. */
    boolean misses(BigInteger sum, int side) {
        return sum.compareTo(BigInteger.valueOf(side < 0 ? least : most)) == side;
    }
}
