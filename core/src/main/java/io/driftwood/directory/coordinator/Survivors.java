package io.driftwood.directory.coordinator;

import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Refs;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The copies that a group with no leader could be forced on from. */
final class Survivors {
    private static final Comparator<MemberReport> BY_LOG = Comparator.<MemberReport>comparingInt(
                    member -> member.status().epoch())
            .thenComparingLong(member -> member.status().term())
            .thenComparingLong(member -> member.status().lastIndex())
            .thenComparingInt(member -> -member.node());

    private Survivors() {}

    /** The members that are up and have some of the group's log, the best first. */
    static List<MemberReport> of(ShardEntry group, NodeLiveness liveness) {
        return withoutLeftOut(liveness.members(group.id()).stream()
                .filter(member -> liveness.stateOf(member.node()) == Liveness.UP
                        && member.status().lastIndex() > 0)
                .sorted(BY_LOG.reversed())
                .toList());
    }

    /** R8. Those count only if none of the rest has gone on without them: the operator has taken the forced past away. */
    private static List<MemberReport> withoutLeftOut(List<MemberReport> copies) {
        int latest = copies.stream()
                .map(MemberReport::status)
                .filter(status -> !status.isLeftOut())
                .mapToInt(status -> Terms.epoch(status.term()))
                .max()
                .orElse(0);
        return copies.stream()
                .filter(copy -> !copy.status().isLeftOut() || copy.status().epoch() >= latest)
                .toList();
    }

    /**
     * Why only the operator can choose among a shard's survivors, or null. Which log is the best says nothing of which
     * past is wanted. The directory's hold no object.
     */
    static @Nullable String twoPasts(ShardEntry group, List<MemberReport> survivors) {
        if (group.id() == Refs.DIRECTORY) return null;
        for (MemberReport one : survivors) {
            LogPosition committed = one.status().committed();
            List<MemberReport> others = survivors.stream()
                    .filter(other -> other.status().committed().contradicts(committed))
                    .toList();
            if (others.isEmpty()) continue;
            LogPosition theirs = others.getFirst().status().committed();
            List<MemberReport> own = survivors.stream()
                    .filter(other -> other.status().committed().contradicts(theirs))
                    .toList();
            return "has TWO PASTS: one on " + describe(own) + ", and one on " + describe(others)
                    + ". Stop the nodes that have the one to be left out, and repeat the command."
                    + " Once the shard has gone on they can be started again, and keep their copies.";
        }
        return null;
    }

    private static String describe(List<MemberReport> past) {
        long committed = past.stream()
                .mapToLong(member -> member.status().committed().index())
                .max()
                .orElse(0);
        return StatusFormat.nodes(past.stream().map(MemberReport::node).sorted().toList()) + ", committed up to entry "
                + committed;
    }
}
