package io.driftwood.shard.access;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;

/** X5: the kinds of lock that a prepared transaction holds until its decision. A {@link LockList} has the locks themselves. */
public enum Lock implements Coded {
    /**
     * It was read, so nobody may write it. Adds to the longs that were not read are still let in. Its part is the long that was read,
     * {@link LockTable#NO_LONG} or {@link LockTable#ALL_LONGS}.
     */
    SHARED(0),

    /**
     * It is to be written, so nobody may read or write it. A send locks its channel's tail. An acknowledgement locks only its own
     * cell, so that consumers don't wait for each other.
     */
    EXCLUSIVE(1),

    /** X10: one long is to be added to. Nobody may read or set that field, but others may add to it too. With a delta of 0 it only keeps the bounds. */
    ADD(2),

    /** X12: only one key of a table is used, or only its tag. Its part is the key's hash. See {@link EntryLocks}. */
    ON_KEY(3);

    static final Codes<Lock> CODES = Codes.of(Lock.class);

    private final int code;

    Lock(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    public enum KeyUse implements Coded {
        READ_TAG(0),
        READ(1),
        WRITE(2),
        INSERT(3);

        static final Codes<KeyUse> CODES = Codes.of(KeyUse.class);

        private final int code;

        KeyUse(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }

        boolean writes() {
            return this == WRITE || this == INSERT;
        }
    }
}
