package io.driftwood.raft;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * R4. A member that has no leader surveys the others. If too many have restarted for any election to succeed, those
 * that have not give up their identities as well. Then the one with the latest log claims a new term, and leads it if
 * <em>every</em> member grants that. It lasts for one spell without a leader.
 */
final class FullRestartRecovery {
    /** Surveys go out every tick at first, and then every few. */
    private static final int QUICK_TICKS = 64;

    private static final int SLOW_TICKS = 6;

    private final Member member;
    private final RaftContext context;
    private final RaftLog log;
    private final long startedNs;
    private final TreeMap<Integer, RecoveryReport> reports = new TreeMap<>();
    private final TreeMap<Integer, Long> askedNs = new TreeMap<>();
    private final TreeMap<Integer, Long> surveyorsNs = new TreeMap<>();
    private @Nullable RecoveryDecision verdict;
    private @Nullable Claim claim;
    private int ticks;
    private int claims;

    /** @param unanswered the identities that reported, until each grants */
    private record Claim(long term, Configuration roster, TreeMap<Integer, Identity> unanswered, long endsNs) {}

    FullRestartRecovery(Member member) {
        this.member = member;
        context = member.context();
        log = member.log();
        startedNs = context.nowNs();
    }

    long ageNs() {
        return context.nowNs() - startedNs;
    }

    List<Integer> waitingFor() {
        return verdict == null ? List.of() : verdict.missing();
    }

    String problem() {
        if (verdict == null) return "";
        if (!verdict.missing().isEmpty()) return "it has no leader, and waits for nodes " + verdict.missing();
        return verdict.obstacle();
    }

    /** A node that said that it leads, or 0. */
    int leaderNode() {
        for (RecoveryReport report : reports.values())
            if (report.leads() && Terms.epoch(report.term()) >= member.fenceEpoch()) return report.node();
        return 0;
    }

    void tick() {
        // An ordinary election is usually over by the next tick.
        if (ticks++ == 0 && !member.isFrozen()) return;
        if (ticks > QUICK_TICKS && ticks % SLOW_TICKS != 0) return;
        long staleNs = context.nowNs() - 8 * context.settings().electionNs();
        askedNs.values().removeIf(atNs -> atNs < staleNs);
        surveyorsNs.values().removeIf(atNs -> atNs < staleNs);
        reports.keySet().retainAll(askedNs.keySet());
        judge();
        TreeSet<Integer> nodes = new TreeSet<>(log.possibleMembers());
        nodes.addAll(surveyorsNs.keySet());
        GroupPlacement placement = member.placement();
        if (placement != null) nodes.addAll(placement.nodes());
        if (verdict != null) nodes.addAll(verdict.needed());
        for (RecoveryReport report : reports.values()) nodes.addAll(report.possibleMembers());
        nodes.remove(context.node());
        for (int node : nodes) {
            RecoveryReport.writePlacement(
                            placement, member.frame(RaftMessageType.RECOVERY_QUERY, RaftSender.anyoneOn(node)))
                    .i64(context.nowNs());
            context.post().send();
        }
        if (claim != null) ask(claim);
    }

    /** Whoever asks is asked back: it may have a later roster that needs this member, and that no one else knows. */
    void surveyedBy(int node) {
        surveyorsNs.put(node, context.nowNs());
    }

    /** Takes the answer to a survey that was sent at that time, by our own clock. */
    void reported(long sentNs, RecoveryReport report) {
        if (sentNs < askedNs.getOrDefault(report.node(), startedNs) || report.node() == context.node()) return;
        askedNs.put(report.node(), sentNs);
        reports.put(report.node(), report);
        if (claim != null) {
            Identity asked = claim.unanswered.get(report.node());
            if (asked != null && (!asked.equals(report.from()) || !report.isFrozen() || report.term() > claim.term))
                claim = null;
        }
        judge();
    }

    private void judge() {
        RecoveryReport own = member.report();
        reports.put(context.node(), own);
        verdict = null;
        RecoveryReport leader = reports.get(leaderNode());
        if (leader != null) {
            if (isRemoved(own, leader)) {
                log.remember(leader.committed());
                member.removed();
            }
            return;
        }
        RecoveryDecision found = RecoveryDecision.of(reports, member.fenceEpoch(), member.placement());
        verdict = found;
        if (!found.missing().isEmpty() || !found.obstacle().isEmpty()) return;
        if (!found.needed().contains(context.node()) || (!found.forced() && RecoveryDecision.canElect(reports))) return;
        if (!own.isFrozen()) member.retire("too many members have restarted for an election");
        else if (found.best() == own) claimIfAllAreFrozen(found);
    }

    /**
     * R8. The copy here may go once a leader that has all of it has committed a roster without this node, and with
     * as many voters as the group should have. A member that restarts is dropped from the roster before that.
     */
    private boolean isRemoved(RecoveryReport own, RecoveryReport leader) {
        GroupPlacement placement = member.placement();
        return placement != null
                && !placement.nodes().contains(context.node())
                && leader.standing() == RecoveryReport.Standing.ESTABLISHED
                && leader.roster().voters().size() >= placement.nodes().size()
                && leader.roster().on(context.node()) == null
                && RecoveryReport.BY_LOG.compare(own, leader) <= 0;
    }

    private void claimIfAllAreFrozen(RecoveryDecision found) {
        if (claim != null && claim.term == log.term() && context.nowNs() < claim.endsNs) return;
        long electionNs = context.settings().electionNs();
        // A forced recovery gives survivors that it does not need a moment to show a later log.
        if (found.forced() && ageNs() < electionNs) return;
        TreeMap<Integer, Identity> others = new TreeMap<>();
        int count = 0;
        for (RecoveryReport report : reports.values()) {
            count = Math.max(
                    count, Math.max(Terms.raftTerm(report.term()), report.end().term()));
            if (!found.needed().contains(report.node())) continue;
            if (!report.isFrozen()) return;
            if (report.node() != context.node()) others.put(report.node(), report.from());
        }
        int epoch = member.fenceEpoch();
        long endsNs = context.nowNs() + (2 * electionNs << Math.min(claims++, 5));
        claim = new Claim(Terms.of(epoch, count + 1), found.roster(reports, epoch), others, endsNs);
        log.raiseTerm(claim.term);
        ask(claim);
    }

    private void ask(Claim asking) {
        for (Identity other : asking.unanswered.values()) {
            member.frame(RaftMessageType.RECOVERY_VOTE, other, asking.term)
                    .u8(log.roster().epoch());
            context.post().send();
        }
    }

    /**
     * A grant comes from the identity that reported, and only while it is frozen. So when the claim was made, all of
     * them were frozen at once, with just the logs that they reported.
     */
    void granted(RaftHeader header) {
        if (claim != null && claim.term == header.term())
            claim.unanswered.remove(header.from().node(), header.from());
    }

    /** The roster to lead with, once all have granted and this member has not itself granted a later claim. */
    @Nullable
    Configuration won() {
        if (claim == null || !claim.unanswered.isEmpty() || !member.isFrozen()) return null;
        boolean current = claim.term == log.term() && claim.roster.epoch() == member.fenceEpoch();
        return current && log.isDurable() ? claim.roster : null;
    }
}
