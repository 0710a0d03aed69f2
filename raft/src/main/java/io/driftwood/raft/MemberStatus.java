package io.driftwood.raft;

import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.recovery.FullRestartRecovery;
import io.driftwood.raft.recovery.OvertakenCopy;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import java.util.List;

/**
 * One member's view of its group.
 *
 * @param leader a node, or 0
 * @param members the nodes of its latest configuration, learners included
 * @param whole its copy is neither empty nor being refilled, so it has all that its node has ever acknowledged
 * @param endInDoubt but its last write was torn, as by a power cut; or was acknowledged, and then damaged in two files (S12)
 * @param caughtUp it votes, follows a live leader (or leads), and has applied nearly all that is committed
 * @param settled it leads, its voters are exactly the placement's nodes, and all are caught up
 * @param waitingFor while the group cannot elect a leader: the nodes that a full-restart recovery needs and has not heard from
 * @param witnesses while it has no leader: nodes of which two synced each committed entry that its log lacks; empty if it can't tell
 * @param problem why it is not working, in words, or empty
 * @param loss what the latest forced recovery may have lost, in words, or empty
 * @param committed while it has no leader: how far its own log is committed. Otherwise the start
 * @param yieldsTo the latest epoch that it knows of, if it has joined that, or its copy may be replaced by one of that (R8). Otherwise 0
 */
public record MemberStatus(
        int group,
        Role role,
        long term,
        int epoch,
        int leader,
        List<Integer> members,
        List<Integer> voters,
        long lastIndex,
        long appliedIndex,
        boolean whole,
        boolean endInDoubt,
        boolean caughtUp,
        boolean settled,
        List<Integer> waitingFor,
        List<Integer> witnesses,
        String problem,
        String loss,
        LogPosition committed,
        int yieldsTo) {
    /** Whether its group waits only to be told that every node is up and no disk is old: see {@link Replication#vouch}. */
    public boolean awaitsOperatorsWord() {
        return !witnesses.isEmpty() && problem.contains(FullRestartRecovery.NO_WHOLE_COPY);
    }

    /** Whether its copy has writes that a forced recovery has left out, and waits to be given up: see {@link Replication#giveUp}. */
    public boolean isLeftOut() {
        return problem.startsWith(OvertakenCopy.LEFT_OUT);
    }

    /** Whether a recovery needs its vote, and would replace such writes. */
    public boolean withholdsVote() {
        return isLeftOut() && problem.contains(OvertakenCopy.WITHHOLDS_VOTE);
    }

    public enum Role implements Coded {
        /** It has restarted, or is new, and neither votes nor acknowledges (R4). */
        RECOVERING(0),
        LEARNER(1),
        FOLLOWER(2),
        LEADER(3);

        private static final Codes<Role> CODES = Codes.of(Role.class);

        private final int code;

        Role(int code) {
            this.code = code;
        }

        public static Role read(Reader in) {
            return CODES.read(in);
        }

        @Override
        public int code() {
            return code;
        }
    }
}
