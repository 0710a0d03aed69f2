package io.driftwood.raft;

import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;

/** A replicated log, as its {@link StateMachine} sees it. Consensus stays behind this interface. */
public interface Group {
    int MAX_ENTRY_BYTES = RaftLog.MAX_ENTRY_BYTES;

    int id();

    /** True from {@link StateMachine#startLeading} until {@link StateMachine#stopLeading}. */
    boolean isLeading();

    /** Higher for every new leader, across restarts too. */
    long term();

    /** The node that this member takes for the leader, or 0. */
    int leaderNode();

    /** R7: where to send others. During an election that is whom it has just voted for, who will have won before they arrive. */
    default int likelyLeaderNode() {
        return leaderNode();
    }

    /** How far this member's own log is known to be committed. */
    default LogPosition committed() {
        return LogPosition.START;
    }

    /**
     * Whether {@link #propose} would accept an entry now. It would not while enough are on their way already, so a
     * caller that waits makes larger batches.
     */
    boolean canPropose();

    /** The same for an entry that can grow no larger, and so gains nothing by waiting. */
    default boolean canProposeFull() {
        return canPropose();
    }

    /** S9. Whether the disk has room for an entry of this size. If not it is making some, so ask again. */
    default boolean hasRoomFor(int entryBytes) {
        return true;
    }

    /** How large the state machine may grow before the members' disks are too small for it. Only a leader knows. */
    default long stateLimitBytes() {
        return Long.MAX_VALUE;
    }

    /**
     * Copies an entry into the log (R1). It is applied later, never within this call: in the order proposed, and
     * before {@link StateMachine#stopLeading} or else perhaps never. Call only if {@link #canPropose}.
     */
    void propose(byte[] entry, int length);

    /** The same, for a caller that leaves the bytes as they are until it has applied them or stopped leading. That is quicker to apply. */
    default void proposeAndLend(byte[] entry, int length) {
        propose(entry, length);
    }

    /**
     * Runs the task once a majority has confirmed this leader in a round begun after this call (R2). Tasks run in
     * order, never within this call, and are dropped if leadership is lost first.
     */
    void confirm(Runnable task);

    /** The incarnations of the voters of which any one makes a majority with this leader (R2). Do not change it. */
    long[] quorumPeers();
}
