package io.driftwood.transport;

import io.driftwood.platform.Link.Role;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;

/**
 * M1: what one direction of one connection holds of the budget. While memory is scarce a peer must keep its bytes
 * moving, or a few that stood still could keep the whole share from the rest.
 */
final class BufferCharge {
    /** Paid for with the connection itself, so that a hello or a lease's renewal is never refused. */
    static final int FREE_BYTES = 2 << 10;

    private static final int MAX_SMALL_BYTES = 256 << 10;
    private static final int PERIOD_SWEEPS = 4;

    /** A peer is stalled if it would take more periods than this to move what it holds. */
    private static final int MAX_PERIODS = 16;

    private final Account account;
    private final boolean isNode;
    private int sweeps;
    private long movedAtStart;

    BufferCharge(Account account, Role peer) {
        this.account = account;
        this.isNode = peer == Role.NODE;
    }

    /** Whether it may hold this much, where it now holds that. */
    boolean admits(int wantedBytes, int heldBytes) {
        if (wantedBytes <= FREE_BYTES) return true;
        Priority small = isNode ? Priority.SYSTEM : Priority.SMALL;
        return account.admits(wantedBytes - heldBytes, wantedBytes <= MAX_SMALL_BYTES ? small : Priority.BULK);
    }

    /** The same for a queue. While memory is scarce, a long one gets no more until it has moved what it has. */
    boolean admitsAnother(int frameBytes, int heldBytes) {
        if (heldBytes <= MAX_SMALL_BYTES || !account.isScarce()) return admits(heldBytes + frameBytes, heldBytes);
        account.countRefusal();
        return false;
    }

    boolean isScarce() {
        return account.isScarce();
    }

    void hold(int bytes) {
        account.set(Math.max(0, bytes - FREE_BYTES));
        if (bytes <= FREE_BYTES) sweeps = 0;
    }

    /** Called at each sweep, with all the bytes that have ever moved. */
    boolean isStalled(long movedBytes) {
        if (account.bytes() == 0) return false;
        if (sweeps++ == 0) movedAtStart = movedBytes;
        if (sweeps <= PERIOD_SWEEPS) return false;
        sweeps = 0;
        return account.isScarce() && MAX_PERIODS * (movedBytes - movedAtStart) < account.bytes();
    }
}
