package io.driftwood.raft;

import io.driftwood.storage.Storage;
import java.util.List;

/**
 * Has the members that are replaying after a start go through the node's log together, so that it is read once and not once for
 * each. None reads far ahead of the hindmost. Those that have been elected are waited for by programs, and go by themselves.
 */
final class JointReplay {
    private final Storage storage;

    /** It keeps together up to here. Then it goes on to where the log ends by then, but only while each leg is under half the last. */
    private long goal;

    private long legBytes = Long.MAX_VALUE;
    private long followersHorizon;
    private long leadersHorizon;
    private boolean isOver;

    JointReplay(Storage storage) {
        this.storage = storage;
        goal = storage.foundEnd();
    }

    /** Says whether any member may now read further. */
    boolean review(List<Member> members) {
        if (isOver) return false;
        long follower = hindmost(members, false);
        long leader = hindmost(members, true);
        long last = Math.min(follower, leader);
        if (last >= goal) beginLeg(Math.min(last, storage.position()));
        boolean hasMoved = horizon(follower) != followersHorizon || horizon(leader) != leadersHorizon;
        followersHorizon = horizon(follower);
        leadersHorizon = horizon(leader);
        for (Member member : members) {
            long horizon = member.isElected() ? leadersHorizon : followersHorizon;
            member.applier().setHorizon(position(member) < goal ? horizon : Long.MAX_VALUE);
        }
        return hasMoved;
    }

    private void beginLeg(long from) {
        long bytes = storage.bytesBetween(from, storage.position());
        isOver = bytes == 0 || bytes > legBytes / 2;
        legBytes = bytes;
        goal = storage.position();
    }

    /** One member's unreadable entry must not stop the rest. */
    private long horizon(long hindmost) {
        boolean isFree = isOver || hindmost >= goal || storage.readTrouble() != null;
        return isFree ? Long.MAX_VALUE : storage.sharedReadEnd(hindmost);
    }

    private static long hindmost(List<Member> members, boolean isElected) {
        long position = Long.MAX_VALUE;
        for (Member member : members)
            if (member.isElected() == isElected) position = Math.min(position, position(member));
        return position;
    }

    private static long position(Member member) {
        return member.isLeading() ? Long.MAX_VALUE : member.applier().replayPosition();
    }
}
