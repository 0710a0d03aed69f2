package io.driftwood.raft;

import io.driftwood.storage.Storage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has the members that are catching up, as after a start, go through the node's log together, so that it is read once and not
 * once for each. They go in parties, in which none reads far ahead of the hindmost.
 */
final class JointReplay {
    private static final long NOWHERE = Long.MAX_VALUE;

    private final Storage storage;

    /** In the log that was found at the start. Programs are waiting for those that have been elected. */
    private final Party leaders = new Party();

    private final Party followers = new Party();

    /** In what has been logged since. Those that were sent a copy are here long before the rest. */
    private final Party learners = new Party();

    private boolean isAtRest;

    private final class Party {
        long hindmost;
        long horizon;

        /** It goes in legs, each to where the log ended when that began. */
        long goal;

        long legBytes = Long.MAX_VALUE;

        /** The last leg gained nothing on the log. One slow member may be to blame, so for this leg each goes at its own pace. */
        boolean isScattered;

        /** Says whether the horizon has moved. */
        boolean review() {
            if (hindmost >= goal) {
                long bytes = hindmost == NOWHERE ? Long.MAX_VALUE : storage.bytesBetween(hindmost, storage.position());
                isScattered = bytes >= legBytes;
                legBytes = bytes;
                goal = hindmost == NOWHERE ? 0 : storage.position();
            }
            long before = horizon;
            // One member's unreadable entry must not stop the rest.
            boolean isFree = hindmost == NOWHERE || isScattered || storage.readTrouble() != null;
            horizon = isFree ? NOWHERE : storage.sharedReadEnd(hindmost);
            return horizon != before;
        }
    }

    JointReplay(Storage storage) {
        this.storage = storage;
    }

    /** Says whether any member may now read further. */
    boolean review(List<Member> members) {
        leaders.hindmost = NOWHERE;
        followers.hindmost = NOWHERE;
        learners.hindmost = NOWHERE;
        boolean wasAtRest = isAtRest;
        isAtRest = true;
        for (int i = 0; i < members.size(); i++) {
            Party party = partyOf(members.get(i));
            if (party == null) continue;
            party.hindmost = Math.min(party.hindmost, members.get(i).applier().replayPosition());
            isAtRest = false;
        }
        if (isAtRest && wasAtRest) return false;
        boolean hasMoved = leaders.review();
        hasMoved |= followers.review();
        hasMoved |= learners.review();
        for (Member member : members) {
            Party party = partyOf(member);
            member.applier().setHorizon(party == null ? NOWHERE : party.horizon);
        }
        return hasMoved;
    }

    /** A voter that has only fallen out of the cache may be needed to lead, and waits for nobody. */
    private @Nullable Party partyOf(Member member) {
        long position = member.applier().replayPosition();
        if (position == NOWHERE) return null;
        if (position < storage.foundEnd()) return member.isElected() ? leaders : followers;
        return member.isVoter() ? null : learners;
    }
}
