package io.driftwood.directory.status;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.MemberStatus.Role;
import io.driftwood.raft.recovery.Outlook;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.Build;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.ProcessStats;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Promise 16. Node 1 is handing the shard to node 2, and node 3 is down. */
class AdviceInAHandOverTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    private final List<NodeEntry> nodes = IntStream.rangeClosed(1, 4)
            .mapToObj(id -> new NodeEntry(id, "n" + id, "h" + id))
            .toList();
    private final NodeReport giver = report(1, Role.FOLLOWER, 12, VOTERS, List.of(), "");
    private final NodeReport taker = report(2, Role.FOLLOWER, 12, VOTERS, List.of(), "");

    @Test
    void noRecoveryIsAdvised() {
        assertEquals(List.of(), advice(List.of(giver, taker)));
    }

    @Test
    @KnownBug("status-advises-too-soon")
    void norIfAFormerMemberHasRestarted() {
        NodeReport former = report(4, Role.RECOVERING, 8, List.of(1, 2, 3, 4), VOTERS, "it waits for the others");
        assertEquals(List.of(), advice(List.of(giver, taker, former)));
    }

    private List<String> advice(List<NodeReport> reports) {
        var shard = new ShardEntry(1, new int[] {1, 2, 3}, true, 1 << 30);
        var map = new ClusterMap(1, 1, nodes, shard.nodes(), List.of(shard), 1);
        return new StatusBuilder(map, NodeLiveness.of(map, reports, DirectorySettings.DEFAULT))
                .bySurvey(1).problems().stream()
                        .filter(problem -> problem.startsWith("Shard 1") && problem.contains("driftwood recover"))
                        .toList();
    }

    private NodeReport report(
            int node, Role role, long term, List<Integer> voters, List<Integer> awaited, String problem) {
        var member = new MemberStatus(
                1,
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
                nodes.get(node - 1),
                1,
                0,
                1,
                ProcessStats.NONE,
                DiskStats.NONE,
                "",
                List.of(new MemberReport(node, member, ClusterStatus.Member.NO_STATS, 0, 0)),
                List.of(),
                NodeReport.Delays.NONE,
                1,
                Build.UNKNOWN);
    }
}
