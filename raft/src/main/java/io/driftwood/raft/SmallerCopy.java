package io.driftwood.raft;

import io.driftwood.storage.DiskBudget;

/** S9. A member with no room can't take the entries that would shrink its state, so it is sent a copy of the smaller one. */
public final class SmallerCopy {
    private SmallerCopy() {}

    /** Whether that could end what a node says is wrong with its disk. */
    public static boolean couldEnd(String trouble) {
        return DiskBudget.isOnlyLackOfRoom(trouble);
    }

    public static boolean isWorthSending(long heldBytes, long copyBytes) {
        return copyBytes < heldBytes - heldBytes / 16;
    }
}
