package io.driftwood.raft.recovery;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Fork;
import io.driftwood.raft.config.Lineage;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.RecoveryVoteMessage;
import java.util.List;

/**
 * R8. A copy that a forced recovery has gone on without. Its node may only have been cut off, and have confirmed writes
 * which are nowhere else. So it is neither replaced nor deleted until it has been compared with the new epoch, and if it
 * has more, until an operator gives it up. Nothing is stored: after a restart it is compared again.
 */
public final class OvertakenCopy {
    /** What {@link #problem} begins with. */
    public static final String LEFT_OUT = "it has TWO PASTS: a forced recovery has left out";

    /** What it says if that holds up a recovery. */
    public static final String WITHHOLDS_VOTE = "It does not vote, so the recovery waits.";

    private final RaftLog log;
    private boolean isReplaceable;
    private int comparedEpoch;
    private long leftOutIndex;
    private boolean isGivenUp;
    private boolean withholdsVote;
    private int forkedEpoch = -1;

    public OvertakenCopy(RaftLog log) {
        this.log = log;
    }

    /** @param later a configuration that another member knows to be committed */
    public void compareWith(Configuration later) {
        if (!isYetToCompareWith(later.epoch())) return;
        comparedEpoch = later.epoch();
        leftOutIndex = lastLeftOutBy(later.forks());
    }

    /**
     * Whether it may vote for a candidate, itself included. To join the winner would replace the copy, so that is
     * compared first. It stands in place of a comparison with any earlier epoch: an operator may go back to this copy.
     */
    public boolean mayVoteFor(int epoch, RecoveryVoteMessage request) {
        if (isYetToCompareWith(epoch)) {
            comparedEpoch = epoch - 1; // The candidate may not win.
            leftOutIndex = request.continuesLog() ? 0 : lastLeftOutBy(request.forks());
        }
        withholdsVote = isKept();
        return !withholdsVote;
    }

    private boolean isYetToCompareWith(int epoch) {
        return !isReplaceable
                && !log.isEmpty()
                && epoch > Math.max(log.configuration().epoch(), comparedEpoch);
    }

    /** The copy's last entry that may have been confirmed, if the log that the group went on from lacks it; or 0. */
    private long lastLeftOutBy(List<Fork> forks) {
        int epoch = log.configuration().epoch();
        // With no fork in this epoch, the group went on from an earlier one.
        Fork fork = forks.stream()
                .filter(each -> each.epoch() == epoch)
                .findFirst()
                .orElse(new Fork(epoch, 0, 0, Lineage.NONE, false));
        // An entry may have been confirmed though this disk does not say so, unless the recovery would have found it.
        LogPosition last = log.positionAt(fork.hadEveryWitness() ? log.commitIndex() : log.lastIndex());
        if (last.epoch() != epoch) return 0;
        LogPosition end = new LogPosition(
                fork.index(),
                fork.term(),
                new Configuration(epoch, List.of(), List.of(), "", fork.lineage(), List.of()));
        // Raft's order holds only within one past. Another may have a later term, and yet lack all of this.
        boolean isOfOtherPast = log.positionAt(log.commitIndex()).contradicts(end) || last.hasOtherLineageThan(end);
        return last.isAfter(end) || isOfOtherPast ? last.index() : 0;
    }

    /** The member has met another past of this copy's epoch, so no count of witnesses shows that it lacks nothing. */
    public void noteOtherPast() {
        forkedEpoch = log.configuration().epoch();
    }

    boolean hasMetOtherPast() {
        return forkedEpoch == log.configuration().epoch();
    }

    /** Whether the copy may be replaced by one of this epoch, or deleted for it. */
    public boolean mayYieldTo(int epoch) {
        return isReplaceable
                || log.isEmpty()
                || log.configuration().epoch() >= epoch
                || (comparedEpoch >= epoch && !isKept());
    }

    public boolean isKept() {
        return leftOutIndex > 0 && !isGivenUp;
    }

    public String problem() {
        return LEFT_OUT + " entries of this copy, up to " + leftOutIndex
                + ", whose writes may have been confirmed. "
                + (withholdsVote ? WITHHOLDS_VOTE + " " : "")
                + "The copy is kept, and no cycle runs. See 'Two pasts' in docs/operations.md";
    }

    /** The group holds nothing that can't be made again. */
    public void markAsReplaceable() {
        isReplaceable = true;
    }

    /** A later epoch may yet go on from this very copy. */
    public void forgetComparison() {
        comparedEpoch = 0;
        leftOutIndex = 0;
        isGivenUp = false;
        withholdsVote = false;
    }

    public void giveUp() {
        isGivenUp = true;
    }
}
