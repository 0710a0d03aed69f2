package io.driftwood.raft;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.log.RaftLog;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** When a leader gives up the lead, and to whom: to any sound voter if it should not lead, and else back to the preferred node. */
final class HandOver {
    /** So many groups, by their numbers, have a place of their own in the order of handing back. Two go in each tick. */
    private static final int PLACES = 512;

    private final MemberContext member;
    private final RaftContext context;
    private final RaftLog log;
    private final Predicate<Progress> isSound;
    private final Runnable appendNoOp;
    private final long electedNs;
    private long unsteadyNs;
    private long transferredNs;

    /** In how many ticks it could have handed back, but for the groups that go before it. */
    private int waitedTicks;

    /** The preferred member, if it has been too slow to hand over to, and how often. */
    private @Nullable Progress passedOver;

    private int timesPassedOver;
    private long slowRoundTripNs;

    HandOver(MemberContext member, Predicate<Progress> isSound, Runnable appendNoOp) {
        this.member = member;
        this.isSound = isSound;
        this.appendNoOp = appendNoOp;
        context = member.context();
        log = member.log();
        electedNs = context.nowNs();
        unsteadyNs = electedNs;
    }

    void tick(List<Progress> followers, List<Integer> placed) {
        Progress preferred = Progress.on(followers, placed.getFirst());
        if (preferred == null || !canLead(preferred)) unsteadyNs = context.nowNs();
        if (preferred == null) waitedTicks = 0;
        else if (isSteady() && member.applier().prefersFirstNode()) waitedTicks++;
    }

    private boolean isSteady() {
        return context.nowNs() - unsteadyNs >= context.settings().steadyNs();
    }

    /**
     * A process that has never led is slow for its first moments as a leader. Programs ride that out on a few shards, but not on
     * a whole zone's. All wait for the same mark to end, so only the time counts in which nothing else held this one up.
     */
    private boolean isItsTurn() {
        return waitedTicks >= member.group() % PLACES / 2;
    }

    private boolean canLead(Progress progress) {
        return isSound.test(progress);
    }

    /** Whom to begin a transfer to now, if anyone. */
    @Nullable
    Progress due(List<Progress> followers, List<Integer> placed, boolean isServing) {
        Progress transferee = transferee(followers, placed, isServing);
        // Writes wait during a transfer, so one that fails is not tried again at once.
        if (transferee == null
                || hasLostMajorityToFarewells(followers)
                || context.nowNs() - transferredNs < 3 * context.settings().electionNs()) return null;
        transferredNs = context.nowNs();
        unsteadyNs = transferredNs;
        return transferee;
    }

    /** R11. Nobody could be elected then, and the term that was raised in vain would void the pledges. */
    private boolean hasLostMajorityToFarewells(List<Progress> followers) {
        List<Progress> voters = followers.stream().filter(Progress::isVoter).toList();
        List<Progress> running = voters.stream()
                .filter(voter -> !member.vouching().hasEnded(voter.to()))
                .toList();
        return running.size() < voters.size()
                && 1 + running.stream().filter(Progress::isAnswering).count()
                        < log.configuration().majority();
    }

    /** R14. It may have been the only one that could be elected. Its followers have its log by now. */
    private boolean isSlowToBegin() {
        return context.nowNs() - electedNs >= context.settings().electionNs() / 2
                && !member.applier().isReady();
    }

    /** Whom to transfer the leadership to, if anyone. A leader never removes itself: its transferee does that. */
    private @Nullable Progress transferee(List<Progress> followers, List<Integer> placed, boolean isServing) {
        boolean isUnfit = !member.isWillingToLead() || (!isServing && isSlowToBegin());
        if (isUnfit || !placed.contains(context.node())) {
            for (int node : placed) {
                Progress progress = Progress.on(followers, node);
                if (progress != null && canLead(progress)) return progress;
            }
            if (!isUnfit) return null;
            return followers.stream().filter(this::canLead).findFirst().orElse(null);
        }

        GroupPlacement placement = member.placement();
        if (placement == null) return null;
        if (placement.slow().contains(context.node())) {
            for (int node : placed) {
                Progress progress = Progress.on(followers, node);
                if (progress != null && canLead(progress) && !placement.slow().contains(node)) return progress;
            }
        }
        if (!member.applier().prefersFirstNode()) return null;
        Progress preferred = Progress.on(followers, placed.getFirst());
        // A group that is not in use yet has no calls to disturb.
        boolean steady = !placement.founders().isEmpty() || (isSteady() && isItsTurn());
        if (!steady || preferred == null || !canLead(preferred)) return null;
        if (!placement.founders().isEmpty() || !isTooSlowToLead(preferred)) return preferred;
        timesPassedOver = preferred == passedOver ? timesPassedOver + 1 : 1;
        passedOver = preferred;
        slowRoundTripNs = preferred.latestRoundTripNs();
        unsteadyNs = context.nowNs();
        // To time it again.
        appendNoOp.run();
        return null;
    }

    /**
     * It may keep up with a quiet log. But a new leader is silent for one sync, and a voter waits about half of this:
     * an entry waits for the sync before it too.
     */
    private boolean isTooSlowToLead(Progress progress) {
        return progress.latestRoundTripNs() >= context.settings().electionNs();
    }

    /** Why the group is not handed back, or nothing. One slow write is no reason to say so. */
    String problem(List<Progress> followers, List<Integer> placed) {
        Progress preferred = Progress.on(followers, placed.getFirst());
        // Whether it has caught up is not asked: it is behind for as long as it takes over each entry that times it.
        if (preferred == null || preferred != passedOver || timesPassedOver < 2 || !preferred.isAnswering()) return "";
        return "it keeps the lead, since node " + preferred.to().node() + " takes "
                + slowRoundTripNs / 1_000_000
                + " ms to acknowledge a write. See to that node's disk and network";
    }
}
