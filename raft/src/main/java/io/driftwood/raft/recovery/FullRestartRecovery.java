package io.driftwood.raft.recovery;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.MemberSender;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.raft.message.RecoveryQueryMessage;
import io.driftwood.raft.message.RecoveryReport;
import io.driftwood.raft.message.RecoveryVoteMessage;
import io.driftwood.raft.message.TestifiedReportMessage;
import io.driftwood.raft.message.Testimony;
import io.driftwood.raft.pacing.TurnClock;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * R4. A member that has no leader asks the others how they stand. If too many have restarted for any election to succeed,
 * those that have not give up their identities as well. Then the one with the latest log asks for votes in a new term, and
 * leads it if <em>every</em> member that is not excused grants one. An instance lasts for one spell without a leader.
 *
 * <p>Raft needs no such step, since it trusts disks. As in Viewstamped Replication's recovery, a member that has restarted
 * takes no part on its own word; unlike that, this also works when all have (journal/restart-safety.md).
 */
public final class FullRestartRecovery {
    /** What {@link #problem} says of the nodes whose lost copies keep the group waiting for an operator. */
    public static final String NO_WHOLE_COPY = "have no whole copy";

    /** What it says of them if they could be a majority. */
    public static final String LOST_ITS_DATA = "have lost its data";

    /** Queries go out every tick at first, and then every few. */
    private static final int QUICK_TICKS = 64;

    private static final int SLOW_TICKS = 6;

    /** F6. The witness may be down, and the group must go on without it (R7). */
    private static final long MAX_WITNESS_WAIT_NS = 2_000_000_000L;

    /** The nodes of which a problem says that they have no whole copy. */
    public static List<Integer> nodesWithNoWholeCopy(String problem) {
        return nodesThat(NO_WHOLE_COPY, problem);
    }

    /** The nodes that a problem lists just before these words. */
    public static List<Integer> nodesThat(String words, String problem) {
        int end = problem.indexOf("] " + words);
        if (end < 0) return List.of();
        return Stream.of(problem.substring(problem.lastIndexOf('[', end) + 1, end)
                        .split(", ", -1))
                .filter(node -> !node.isEmpty())
                .map(Integer::valueOf)
                .toList();
    }

    /** The member that has no leader. */
    public interface Seeker {
        RecoveryReport report();

        @Nullable
        GroupPlacement placement();

        /** The highest epoch that it has heard of. */
        int fenceEpoch();

        boolean isRecovering();

        /** It has met another past of its group, and only asks and answers. */
        boolean isHalted();

        /** Ends its identity, as a restart would. */
        void newIncarnation(String why);

        /** The group is whole without it, so its copy may go. */
        void remove();
    }

    private final Seeker member;
    private final MemberSender sender;
    private final Vouching vouching;
    private final Supplier<Testimony> testimony;
    private final TurnClock clock;
    private final BooleanSupplier awaitsWitness;
    private final int self;
    private final RaftLog log;
    private final long startedNs;
    private final TreeMap<Integer, RecoveryReport> reports = new TreeMap<>();
    private final TreeMap<Integer, Testimony> testimonies = new TreeMap<>();
    private final TreeMap<Integer, Long> askedNs = new TreeMap<>();
    private final TreeMap<Integer, Long> queriedByNs = new TreeMap<>();
    private @Nullable RecoveryDecision decision;
    private @Nullable Candidacy candidacy;
    private @Nullable Long witnessDueNs;
    private int ticks;
    private int candidacies;

    /** @param unanswered the identities that reported, until each grants */
    private record Candidacy(
            long term, Configuration configuration, TreeMap<Integer, Identity> unanswered, long endsNs) {}

    public FullRestartRecovery(
            Seeker member,
            RaftLog log,
            MemberSender sender,
            Vouching vouching,
            Supplier<Testimony> testimony,
            TurnClock clock,
            BooleanSupplier awaitsWitness) {
        this.awaitsWitness = awaitsWitness;
        this.member = member;
        this.log = log;
        this.sender = sender;
        this.vouching = vouching;
        this.testimony = testimony;
        this.clock = clock;
        self = sender.identity().node();
        startedNs = clock.nowNs();
    }

    public long ageNs() {
        return clock.nowNs() - startedNs;
    }

    public List<Integer> waitingFor() {
        return decision == null ? List.of() : decision.missing();
    }

    public Outlook outlook() {
        return decision == null ? Outlook.NEEDS_NOTHING : decision.outlook();
    }

    public String problem() {
        String problem = obstacle();
        String why = log.whySetAside();
        return problem.isEmpty() || why == null
                ? problem
                : problem + "; its own copy is kept but not used, because " + why;
    }

    private String obstacle() {
        if (decision == null) return "";
        if (!decision.missing().isEmpty()) return "it has no leader, and waits for nodes " + decision.missing();
        return decision.obstacle();
    }

    /** A node that said that it leads, or 0. */
    public int leaderNode() {
        for (RecoveryReport report : reports.values())
            if (report.leads() && Terms.epoch(report.term()) >= member.fenceEpoch()) return report.node();
        return 0;
    }

    public void tick() {
        // An ordinary election is usually over by the next tick.
        if (ticks++ == 0 && !member.isRecovering()) return;
        if (ticks > QUICK_TICKS && ticks % SLOW_TICKS != 0) return;
        long staleNs = clock.nowNs() - 8 * clock.electionNs();
        askedNs.values().removeIf(atNs -> atNs < staleNs);
        queriedByNs.values().removeIf(atNs -> atNs < staleNs);
        reports.keySet().retainAll(askedNs.keySet());
        testimonies.keySet().retainAll(askedNs.keySet());
        judge();
        TreeSet<Integer> nodes = new TreeSet<>(log.possibleMembers());
        nodes.addAll(queriedByNs.keySet());
        GroupPlacement placement = member.placement();
        if (placement != null) nodes.addAll(placement.nodes());
        if (decision != null) nodes.addAll(decision.needed());
        for (RecoveryReport report : reports.values()) nodes.addAll(report.possibleMembers());
        nodes.remove(self);
        var query = new RecoveryQueryMessage(placement, clock.nowNs(), log.committed());
        for (int node : nodes) sender.sendToNode(node, query);
        if (candidacy != null) ask(candidacy);
    }

    /** Whoever asks is asked back: it may have a later configuration that needs this member, and that no one else knows. */
    public void queriedBy(int node) {
        queriedByNs.put(node, clock.nowNs());
    }

    /** Takes the answer to a query of this member's. */
    public void reported(TestifiedReportMessage message) {
        long sentNs = message.answer().sentNs();
        RecoveryReport report = message.answer().report();
        if (sentNs < askedNs.getOrDefault(report.node(), startedNs) || report.node() == self) return;
        askedNs.put(report.node(), sentNs);
        reports.put(report.node(), report);
        testimonies.put(report.node(), message.testimony());
        vouching.met(report);
        if (candidacy != null) {
            Identity asked = candidacy.unanswered.get(report.node());
            if (asked != null
                    && (!asked.equals(report.from()) || !report.isRecovering() || report.term() > candidacy.term))
                candidacy = null;
        }
        judge();
    }

    private void judge() {
        RecoveryReport own = member.report();
        reports.put(self, own);
        testimonies.put(self, testimony.get());
        decision = null;
        if (member.isHalted()) return;
        RecoveryReport leader = reports.get(leaderNode());
        if (leader != null) {
            if (isRemoved(own, leader)) {
                log.remember(leader.committed());
                member.remove();
            }
            return;
        }
        RecoveryDecision found = RecoveryDecision.of(reports, testimonies, member.fenceEpoch(), member.placement());
        decision = found;
        if (!found.isReady()) return;
        if (!found.needed().contains(self) || RecoveryDecision.canElect(reports, member.fenceEpoch())) return;
        if (!own.isRecovering()) member.newIncarnation("too many members have restarted for an election");
        else if (found.best() == own) campaignIfAllAreRecovering(found);
    }

    /**
     * R8. The copy here may go once a leader that has all of it has committed a configuration without this node, and with
     * as many voters as the group should have. A member that restarts is dropped from the configuration before that.
     */
    private boolean isRemoved(RecoveryReport own, RecoveryReport leader) {
        GroupPlacement placement = member.placement();
        return placement != null
                && !placement.nodes().contains(self)
                && leader.standing() == RecoveryReport.Standing.ESTABLISHED
                && leader.configuration().voters().size() >= placement.nodes().size()
                && leader.configuration().on(self) == null
                && RecoveryReport.BY_LOG.compare(own, leader) <= 0;
    }

    private void campaignIfAllAreRecovering(RecoveryDecision found) {
        if (candidacy != null && candidacy.term == log.term() && clock.nowNs() < candidacy.endsNs) return;
        long electionNs = clock.electionNs();

        TreeMap<Integer, Identity> others = new TreeMap<>();
        int count = 0;
        for (RecoveryReport report : reports.values()) {
            count = Math.max(
                    count, Math.max(Terms.raftTerm(report.term()), report.end().term()));
            if (!found.needed().contains(report.node())) continue;
            if (!report.isRecovering()) return;
            if (report.node() != self) others.put(report.node(), report.from());
        }
        if (waitsForWitness()) return;
        int epoch = member.fenceEpoch();
        Configuration next = found.configuration(reports, epoch, member.placement());
        long endsNs = clock.nowNs() + (2 * electionNs << Math.min(candidacies++, 5));
        candidacy = new Candidacy(Terms.of(epoch, count + 1), next, others, endsNs);
        log.raiseTerm(candidacy.term);
        ask(candidacy);
    }

    /** F6. The disks may all be snapshots. The wait begins when all members are there: the witness may have started with the last. */
    private boolean waitsForWitness() {
        if (witnessDueNs == null) witnessDueNs = clock.nowNs() + MAX_WITNESS_WAIT_NS;
        return awaitsWitness.getAsBoolean() && clock.nowNs() - witnessDueNs < 0;
    }

    private void ask(Candidacy asking) {
        for (Identity other : asking.unanswered.values()) sender.send(other, asking.term, new RecoveryVoteMessage());
    }

    /**
     * A grant comes from the identity that reported, and only while it is recovering. So when the vote was asked for, all of
     * them were recovering at once, with just the logs that they reported.
     */
    public void granted(RaftHeader header) {
        if (candidacy != null && candidacy.term == header.term())
            candidacy.unanswered.remove(header.from().node(), header.from());
    }

    /** The configuration to lead with, once all have granted and this member has not itself granted a later vote. */
    @Nullable
    public Configuration won() {
        if (candidacy == null || !candidacy.unanswered.isEmpty() || !member.isRecovering()) return null;
        boolean current = candidacy.term == log.term() && candidacy.configuration.epoch() == member.fenceEpoch();
        return current && log.isDurable() ? candidacy.configuration : null;
    }
}
