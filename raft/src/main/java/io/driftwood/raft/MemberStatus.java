package io.driftwood.raft;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.recovery.Outlook;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import java.util.List;

/**
 * One member's view of its group.
 *
 * @param incarnation that of its identity
 * @param epoch that of its log
 * @param leader a node, or 0
 * @param members the nodes of its latest configuration, learners included
 * @param whole its copy is neither empty nor being refilled, so it has all that its node has ever acknowledged
 * @param endInDoubt but its last write was torn, as by a power cut; or was acknowledged, and then damaged in two files (S12)
 * @param caughtUp it votes, follows a live leader (or leads), its disk keeps up, and it could serve without a noticeable wait (R14)
 * @param settled it leads, its voters are exactly the placement's nodes, and all are caught up
 * @param waitingFor while the group cannot elect a leader: the nodes that a full-restart recovery needs and has not heard from
 * @param outlook what it would take to go on without those
 * @param problem why it is not working, in words, or empty
 */
public record MemberStatus(
        int group,
        Role role,
        long incarnation,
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
        Outlook outlook,
        String problem) {
    static final String NO_ROOM_FOR_COPY = "its disk has no room for a copy of ";

    /** Whether it can't catch up until its disk has more room, or the group's state is smaller. */
    public boolean lacksRoomForCopy() {
        return problem.startsWith(NO_ROOM_FOR_COPY);
    }

    public Identity identity(int node) {
        return new Identity(node, incarnation);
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
