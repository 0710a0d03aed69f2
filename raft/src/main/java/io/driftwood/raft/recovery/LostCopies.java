package io.driftwood.raft.recovery;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.message.RecoveryReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * R4. The members that may have acknowledged entries which they no longer have, and whether those entries could have been
 * committed without any of the others.
 *
 * @param configurations the best log's latest, and the latest that is known to be committed. The first alone would not
 *     do: it may be a deposed leader's, which drops one of the very two that went on without it
 */
record LostCopies(List<Integer> nodes, List<Configuration> configurations) {
    static LostCopies of(Map<Integer, RecoveryReport> reports, RecoveryReport best, Configuration committed) {
        List<Integer> nodes = best.possibleMembers().stream()
                .filter(node -> reports.containsKey(node) && isLost(reports.get(node), best, committed))
                .toList();
        return new LostCopies(nodes, List.of(best.configuration(), committed));
    }

    private static boolean isLost(RecoveryReport report, RecoveryReport best, Configuration committed) {
        if (report.isOldCopy()) return true;
        GroupPlacement placement = report.placement();
        boolean isNew = placement != null && placement.isForming();
        // If the entry that adds a node was committed, its copy hides nothing. If not, the node was never a member.
        Configuration naming = committed.on(report.node()) == null ? best.configuration() : committed;
        return !report.isWhole() && !isNew && !hasNeverCounted(report, naming);
    }

    /**
     * Whether a copy that is not whole is known to hide nothing. What its node acknowledged before the identity that it
     * has been kept for comes before the entry that names that identity, which has yet to get as far as that itself.
     */
    static boolean hasNeverCounted(RecoveryReport report, Configuration committed) {
        Identity named = committed.on(report.node());
        return named != null && report.keptSince().contains(named.incarnation());
    }

    /** The same question, of other nodes. */
    LostCopies with(List<Integer> others) {
        return new LostCopies(others, configurations);
    }

    /** Whether they could have committed by themselves. */
    boolean areMajority() {
        return areMajorityWith(0);
    }

    /**
     * Whether they could have with one other, whose disk is old. That can't be seen, and it need not be a second loss at
     * the same time: the group may have replaced these members long ago, and been whole since.
     */
    boolean areMajorityWithAnOldDisk() {
        return areMajorityWith(1);
    }

    private boolean areMajorityWith(int others) {
        for (Configuration found : configurations) {
            for (Configuration each : withNextSteps(found)) {
                long lost = Configuration.nodes(each.voters()).stream()
                        .filter(nodes::contains)
                        .count();
                if (lost > 0 && lost + others >= each.majority()) return true;
            }
        }
        return false;
    }

    /** The first entry that the best log lacks may be a change of one voter, which is in force for its own commitment. */
    private static List<Configuration> withNextSteps(Configuration found) {
        List<Configuration> all = new ArrayList<>(List.of(found));
        for (Identity learner : found.learners()) all.add(found.withVoter(learner));
        if (found.voters().size() > 2) for (Identity voter : found.voters()) all.add(found.without(voter.node()));
        return all;
    }
}
