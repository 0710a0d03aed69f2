package io.driftwood.shard;

import io.driftwood.wire.TableLayout;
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
        /** These four are on a table, and the detail is the hash of a key. */
        READ_TAG,
        READ_KEY,
        WRITE_KEY,
        INSERT_KEY,
        SEND,
        ACKNOWLEDGE
    }

    ModelLock(Mode mode, long object, long detail) {
        this(mode, object, detail, 0, 0, 0);
    }

    boolean isExclusive() {
        return mode == Mode.WRITE || mode == Mode.SEND || mode == Mode.ACKNOWLEDGE;
    }

    static ModelLock onKey(Mode mode, long table, byte[] key) {
        return new ModelLock(mode, table, TableLayout.hash(key, 0, key.length));
    }

    boolean writesKey() {
        return mode == Mode.WRITE_KEY || mode == Mode.INSERT_KEY;
    }

    boolean isOnPartOfTable() {
        return writesKey() || mode == Mode.READ_KEY || mode == Mode.READ_TAG;
    }

    boolean isOn(byte[] key) {
        return (writesKey() || mode == Mode.READ_KEY) && detail == TableLayout.hash(key, 0, key.length);
    }

    /** Whether an add's sum is below its bounds, for a side of -1, or above them, for 1. */
    boolean misses(BigInteger sum, int side) {
        return sum.compareTo(BigInteger.valueOf(side < 0 ? least : most)) == side;
    }
}
