package io.driftwood.shard.access;

import io.driftwood.wire.BoundedAdd;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;

/** X5: what a prepared transaction holds until its decision. */
public sealed interface Lock {
    /** An object, or the {@link NamedRoots#key key} of a named root. */
    long object();

    /**
     * It was read, so nobody may write it. Adds to the longs that were not read are still let in.
     *
     * @param longField the long that was read, {@link LockTable#NO_LONG} or {@link LockTable#ALL_LONGS}
     */
    record Shared(long object, int longField) implements Lock {
        public ClaimedUse use() {
            if (longField == LockTable.NO_LONG) return ClaimedUse.READ_NO_LONG;
            return longField == LockTable.ALL_LONGS ? ClaimedUse.READ : ClaimedUse.readOf(longField);
        }
    }

    /**
     * It is to be written, so nobody may read or write it. A send locks its channel's tail. An acknowledgement locks only its own
     * cell, so that consumers don't wait for each other.
     */
    record Exclusive(long object) implements Lock {}

    /** X10: one long is to be added to. Nobody may read or set that field, but others may add to it too. With a delta of 0 it only keeps the bounds. */
    record Add(long object, int field, BoundedAdd add) implements Lock {}

    /** X12: only one key of a table is used, or only its tag. See {@link EntryLocks}. */
    record OnKey(long object, int keyHash, KeyUse use) implements Lock {
        boolean writes() {
            return use == KeyUse.WRITE || use == KeyUse.INSERT;
        }
    }

    enum KeyUse implements Coded {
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
    }
}
