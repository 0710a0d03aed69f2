package io.driftwood.raft;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.IncarnationQueryMessage;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * R3. A leader's steps towards the placement: add a learner, let it catch up, promote it, and remove whom it replaces.
 * These are Raft's single-server changes (thesis 4.1 and 4.2.1): each
 * configuration differs from the last by at most one voter. Unlike the thesis, a leader never removes itself, but makes a {@link HandOver}.
 */
final class Reconfigurer {
    private final MemberContext member;
    private final RaftContext context;
    private final RaftLog log;

    private final Crowding crowding;

    /** Who has answered on wanted nodes that have no member. */
    private final TreeMap<Integer, Identity> newcomers = new TreeMap<>();

    /** The commit index of one to two ticks ago. A follower that has as much is keeping up. */
    private long recentIndex;

    private long tickIndex;

    private final long electedNs;

    /** When this leader last changed the configuration, or was elected. */
    private long changedNs;

    /** The voters' nodes when one last restarted on its way out, or was dropped for its silence. */
    private Set<Integer> votersToRestore = Set.of();

    Reconfigurer(MemberContext member) {
        this.member = member;
        context = member.context();
        log = member.log();
        crowding = new Crowding(member);
        electedNs = context.nowNs();
        changedNs = electedNs;
        recentIndex = log.commitIndex();
        tickIndex = recentIndex;
    }

    private @Nullable GroupPlacement usablePlacement() {
        GroupPlacement placement = member.placement();
        boolean usable = placement != null
                && placement.epoch() == log.configuration().epoch()
                && placement.nodes().size() >= 2;
        return usable ? placement : null;
    }

    /** The nodes that should be in the configuration, the best leader first. With no usable placement, those that are. */
    List<Integer> placed() {
        GroupPlacement placement = usablePlacement();
        if (placement == null) return Configuration.nodes(log.configuration().members());
        if (placement.suspended().isEmpty() && placement.slow().isEmpty()) return placement.nodes();
        return placement.nodes().stream()
                .filter(node -> !placement.suspended().contains(node))
                .sorted(Comparator.comparing(placement.slow()::contains))
                .toList();
    }

    void met(Identity here, boolean hasCopy) {
        if (placed().contains(here.node()) || (hasCopy && isToBeTakenBack(here.node())))
            newcomers.put(here.node(), here);
    }

    /** Whether a former voter is wanted until its replacement votes. */
    private boolean isToBeTakenBack(int node) {
        GroupPlacement placement = usablePlacement();
        return placement != null
                && !placement.nodes().contains(node)
                && !placement.suspended().contains(node)
                && log.configuration().on(node) == null
                && restoresVoters(node);
    }

    /** Only the very voters that it has left, since any others might give one host a majority. */
    private boolean restoresVoters(int node) {
        Set<Integer> voters =
                new HashSet<>(Configuration.nodes(log.configuration().voters()));
        return voters.add(node) && voters.equals(votersToRestore);
    }

    void tick(Leader leader) {
        recentIndex = tickIndex;
        tickIndex = log.commitIndex();
        List<Integer> placed = placed();
        for (int node : placed) {
            if (node != context.node() && progressOn(leader, node) == null)
                member.sender().sendToNode(node, new IncarnationQueryMessage());
        }
        if (votersToRestore.size() != log.configuration().voters().size() + 1) return;
        for (int node : votersToRestore)
            if (isToBeTakenBack(node)) member.sender().sendToNode(node, new IncarnationQueryMessage());
    }

    private static @Nullable Progress progressOn(Leader leader, int node) {
        return Progress.on(leader.followers(), node);
    }

    private boolean isCaughtUp(Progress progress) {
        return progress.isCaughtUp(Math.max(recentIndex, 1));
    }

    /** A voter that answers, keeps up, and has no trouble of its own. */
    boolean isSound(Progress progress) {
        return progress.isVoter()
                && progress.isWilling()
                && isCaughtUp(progress)
                && progress.silenceNs() < context.settings().electionNs();
    }

    boolean isSettled(Leader leader) {
        List<Integer> placed = placed();
        return leader.isServing()
                && leader.isConfigurationCommitted()
                && placed.size() == leader.followers().size() + 1
                && placed.contains(context.node())
                && leader.followers().stream()
                        .allMatch(progress -> progress.isVoter()
                                && placed.contains(progress.to().node())
                                && progress.isCaughtUp(Math.max(recentIndex, log.configurationIndex())));
    }

    /** Takes the next step, if there is one and the last is committed. */
    void step(Leader leader) {
        if (!leader.isConfigurationCommitted()) return;
        List<Integer> placed = placed();
        Configuration next = context.storage().hasRoom() ? nextConfiguration(leader, placed) : null;
        if (next == null) return;
        changedNs = context.nowNs();
        leader.change(next);
    }

    private @Nullable Configuration nextConfiguration(Leader leader, List<Integer> placed) {
        Configuration configuration = log.configuration();
        Progress crowder = droppable(leader, crowding.review());
        for (Progress progress : leader.followers()) {
            int node = progress.to().node();
            if (!progress.isVoter() && !placed.contains(node) && !isReturning(progress))
                return configuration.without(node);
            // R4: a restarted member is a new one. Its old identity can never vote again, so dropping it costs nothing.
            Identity successor = progress.successor();
            if (successor != null
                    && (!progress.isVoter()
                            || (configuration.voters().size() > 2 && restAreAnswering(leader, progress))))
                return afterRestart(successor, placed);
        }
        Progress suspended = nextSuspended(leader);
        if (suspended != null) return drop(leader, suspended);
        Progress outwaited = nextOutwaited(leader);
        if (outwaited != null) return drop(leader, outwaited);
        Progress surplus = surplus(leader, placed);
        if (surplus != null) return drop(leader, surplus);
        if (crowder != null) return drop(leader, crowder);
        for (Progress progress : leader.followers()) {
            if (!progress.isVoter() && progress.isCaughtUp(Math.max(recentIndex, log.configurationIndex())))
                return configuration.withVoter(progress.to());
        }
        while (!newcomers.isEmpty()) {
            Identity newcomer = newcomers.pollFirstEntry().getValue();
            int node = newcomer.node();
            if ((placed.contains(node) && configuration.on(node) == null) || isToBeTakenBack(node))
                return configuration.withLearner(newcomer);
        }
        return null;
    }

    /** Takes out that voter, or first one that would be left to crowd a domain. One that is silent is taken back if it answers in time. */
    private Configuration drop(Leader leader, Progress voter) {
        Configuration configuration = log.configuration();
        Configuration next = configuration.without(voter.to().node());
        Progress crowder = droppable(leader, crowding.in(next));
        if (crowder != null) return configuration.without(crowder.to().node());
        List<Integer> voters = Configuration.nodes(configuration.voters());
        GroupPlacement placement = usablePlacement();
        boolean isShort =
                placement != null && voters.size() <= placement.nodes().size();
        votersToRestore = isShort && !voter.isAnswering() ? Set.copyOf(voters) : Set.of();
        return next;
    }

    private @Nullable Progress droppable(Leader leader, OptionalInt node) {
        Progress voter = node.isEmpty() ? null : progressOn(leader, node.getAsInt());
        return voter != null && canDoWithout(leader, voter) ? voter : null;
    }

    /** A voter that is on its way out is taken back too, while its replacement does not vote. */
    private Configuration afterRestart(Identity successor, List<Integer> placed) {
        Configuration configuration = log.configuration();
        int node = successor.node();
        if (placed.contains(node)) return configuration.withLearner(successor);
        List<Integer> voters = Configuration.nodes(configuration.voters());
        if (!voters.contains(node)
                || voters.size() > placed.size()
                || suspendedVoters().contains(node)) return configuration.without(node);
        votersToRestore = Set.copyOf(voters);
        return configuration.withLearner(successor);
    }

    private boolean isReturning(Progress learner) {
        boolean hasFallenSilent = Math.min(learner.silenceNs(), context.nowNs() - changedNs)
                >= 2 * context.settings().electionNs();
        return restoresVoters(learner.to().node()) && !hasFallenSilent;
    }

    /** A change that can't be committed would only leave the recovery that must follow with fewer voters to count on (R10). */
    private boolean restAreAnswering(Leader leader, Progress leaving) {
        // A new leader takes every follower for answering, though some may have been cut off since before it was
        // elected.
        return isMajorityWithout(leader, leaving, voter -> voter.isAnswering() && voter.hasAnsweredSince(electedNs));
    }

    /** R9. The order is the directory's, which keeps each configuration on the way from having a majority in one zone. */
    private @Nullable Progress nextSuspended(Leader leader) {
        List<Integer> suspended = suspendedVoters();
        if (suspended.isEmpty() || log.configuration().voters().size() <= 2) return null;
        Progress voter = progressOn(leader, suspended.getFirst());
        return voter != null && canDoWithout(leader, voter) ? voter : null;
    }

    /** R9, with no directory. A group of three has no zones to even out. The member is taken back when it answers. */
    private @Nullable Progress nextOutwaited(Leader leader) {
        if (context.outwaited().isEmpty() || log.configuration().voters().size() != 3) return null;
        for (int node : context.outwaited().leftToLeaders()) {
            Progress voter = progressOn(leader, node);
            if (voter != null && voter.isVoter() && !voter.isAnswering() && canDoWithout(leader, voter)) return voter;
        }
        return null;
    }

    private List<Integer> suspendedVoters() {
        GroupPlacement placement = usablePlacement();
        if (placement == null || placement.suspended().isEmpty()) return List.of();
        return placement.suspended().stream()
                .filter(Configuration.nodes(log.configuration().voters())::contains)
                .toList();
    }

    /** A voter that is not placed, once its replacement votes, and if a majority of the rest is keeping up. */
    private @Nullable Progress surplus(Leader leader, List<Integer> placed) {
        int voters = log.configuration().voters().size();
        if (voters <= placed.size() || !suspendedVoters().isEmpty()) return null;
        Progress leaving = leader.followers().stream()
                .filter(progress ->
                        progress.isVoter() && !placed.contains(progress.to().node()))
                .max(Comparator.comparingLong(Progress::silenceNs))
                .orElse(null);
        return leaving != null && canDoWithout(leader, leaving) && !isStillNeeded(leader, leaving) ? leaving : null;
    }

    /**
     * R10. Until a voter's removal is committed, a recovery counts it with the silent. So if the rest are no majority
     * without it, and one of them stops just then, the group waits for a silent node. A sound voter therefore stays until
     * that node answers or is to be dropped (R9). One that fails goes at once, before the leader would have to step down.
     */
    private boolean isStillNeeded(Leader leader, Progress leaving) {
        return isSound(leaving)
                && Collections.disjoint(
                        context.outwaited().leftToLeaders(),
                        Configuration.nodes(log.configuration().voters()))
                && !leader.isHeldUpBy(leaving)
                && votersWithout(leader, leaving, this::isPresent)
                        < log.configuration().majority();
    }

    /** A move can take less time than it takes to notice a silence. */
    private boolean isPresent(Progress voter) {
        return voter.hasAnsweredSince(changedNs)
                && voter.silenceNs() < context.settings().electionNs();
    }

    private boolean canDoWithout(Leader leader, Progress leaving) {
        return isMajorityWithout(leader, leaving, this::isCaughtUp);
    }

    private boolean isMajorityWithout(Leader leader, Progress leaving, Predicate<Progress> counts) {
        return votersWithout(leader, leaving, counts)
                > (log.configuration().voters().size() - 1) / 2;
    }

    /** The leader is one of them. One that has said farewell is not, since it will acknowledge nothing more. */
    private long votersWithout(Leader leader, Progress leaving, Predicate<Progress> counts) {
        long others = leader.followers().stream()
                .filter(progress -> progress != leaving && progress.isVoter() && counts.test(progress))
                .filter(progress -> !member.vouching().hasEnded(progress.to()))
                .count();
        return 1 + others;
    }
}
