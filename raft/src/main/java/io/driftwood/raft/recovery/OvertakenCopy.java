package io.driftwood.raft.recovery;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Fork;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;

/**
 * R8. A copy that a forced recovery has gone on without. Its node may only have been cut off, and have confirmed writes
 * which are nowhere else. So it is neither replaced nor deleted until it has been compared with the new epoch, and if it
 * has more, until an operator gives it up. Nothing is stored: after a restart it is compared again.
 */
public final class OvertakenCopy {
    /** What {@link #problem} begins with. */
    public static final String LEFT_OUT = "it has TWO PASTS: a forced recovery has left out";

    private final RaftLog log;
    private boolean isReplaceable;
    private int comparedEpoch;
    private String problem = "";

    public OvertakenCopy(RaftLog log) {
        this.log = log;
    }

    /** @param later a configuration that another member knows to be committed */
    public void compareWith(Configuration later) {
        int epoch = log.configuration().epoch();
        if (isReplaceable || later.epoch() <= Math.max(epoch, comparedEpoch)) return;
        comparedEpoch = later.epoch();
        // With no fork in this epoch, the group went on from an earlier one.
        Fork fork = later.forks().stream()
                .filter(each -> each.epoch() == epoch)
                .findFirst()
                .orElse(new Fork(epoch, 0, 0, false));
        // An entry may have been confirmed though this disk does not say so, unless the recovery would have found it.
        LogPosition last = log.positionAt(fork.hadEveryWitness() ? log.commitIndex() : log.lastIndex());
        boolean hasMore = last.configuration().epoch() == epoch
                && last.isAfter(new LogPosition(fork.index(), fork.term(), last.configuration()));
        problem = !hasMore
                ? ""
                : LEFT_OUT + " entries of this copy, up to " + last.index() + ", whose writes may have been confirmed."
                        + " The copy is kept, and no cycle runs. See 'Two pasts' in docs/operations.md";
    }

    /** Whether the copy may be replaced by one of this epoch, or deleted for it. */
    public boolean mayYieldTo(int epoch) {
        return isReplaceable
                || log.isEmpty()
                || log.configuration().epoch() >= epoch
                || (comparedEpoch >= epoch && !isKept());
    }

    public boolean isKept() {
        return !problem.isEmpty();
    }

    public String problem() {
        return problem;
    }

    /** The group holds nothing that can't be made again. */
    public void markAsReplaceable() {
        isReplaceable = true;
    }

    /** A later epoch may yet go on from this very copy. */
    public void forgetComparison() {
        comparedEpoch = 0;
        problem = "";
    }

    public void giveUp() {
        problem = "";
    }
}
