package io.driftwood.shard.access;

import io.driftwood.wire.BoundedAdd;
import io.driftwood.wire.ClaimedUse;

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
}
