package io.driftwood.raft;

import org.jspecify.annotations.Nullable;

/**
 * What a member is now. {@link Member} makes every change.
 *
 * <pre>
 * Recovering -> Follower     it founds the group, or is called on by a member whose configuration names it
 * Recovering -> Leader       it wins a full-restart recovery (R4)
 * Follower   -> Leader       it wins an election
 * Leader     -> Follower     it meets a later term, or no majority answers
 * any        -> Recovering   with a new identity: for a new epoch, a full-restart recovery, or a damaged copy
 * </pre>
 */
sealed interface Role permits Recovering, Follower, Leader {
    /** Its part in Raft, which lasts as long as its identity does; or null if it has not joined. */
    @Nullable
    RaftPeer peer();

    /** Sends what is due, and says whether another turn is wanted at once. */
    boolean endTurn();

    /** The role is over. */
    void stop();
}
