package io.driftwood.directory;

import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.MemberStatus.Role;
import io.driftwood.raft.recovery.Outlook;
import io.driftwood.wire.Build;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.ProcessStats;
import java.util.List;

/** Reports of nodes that each have one member, which is up to date. */
public final class MemberReports {
    private MemberReports() {}

    public static NodeReport of(
            NodeEntry node,
            int group,
            Role role,
            long term,
            List<Integer> voters,
            List<Integer> awaited,
            String problem) {
        var member = new MemberStatus(
                group,
                role,
                1,
                term,
                0,
                0,
                voters,
                voters,
                9,
                9,
                true,
                false,
                true,
                false,
                awaited,
                Outlook.NEEDS_NOTHING,
                problem);
        return new NodeReport(
                node,
                1,
                0,
                1,
                ProcessStats.NONE,
                DiskStats.NONE,
                "",
                List.of(new MemberReport(node.id(), member, ClusterStatus.Member.NO_STATS, 0, 0)),
                List.of(),
                NodeReport.Delays.NONE,
                1,
                Build.UNKNOWN);
    }
}
