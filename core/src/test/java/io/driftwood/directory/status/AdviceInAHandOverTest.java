package io.driftwood.directory.status;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.MemberReports;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeReport;
import io.driftwood.raft.MemberStatus.Role;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Promise 16. Node 1 is handing the shard to node 2, and node 3 is down. */
class AdviceInAHandOverTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    private final List<NodeEntry> nodes = IntStream.rangeClosed(1, 4)
            .mapToObj(id -> new NodeEntry(id, "n" + id, "h" + id))
            .toList();
    private final ShardEntry shard = new ShardEntry(1, new int[] {1, 2, 3}, true, 1 << 30);
    private final ClusterMap map = new ClusterMap(1, 1, nodes, shard.nodes(), List.of(shard), 1);
    private final NodeReport giver = report(1, Role.FOLLOWER, 12, VOTERS, List.of(), "");
    private final NodeReport taker = report(2, Role.FOLLOWER, 12, VOTERS, List.of(), "");

    @Test
    void noRecoveryIsAdvised() {
        assertEquals(List.of(), advice(List.of(giver, taker)));
    }

    @Test
    void norIfAFormerMemberHasRestarted() {
        NodeReport former = report(4, Role.RECOVERING, 8, List.of(1, 2, 3, 4), VOTERS, "it waits for the others");
        assertEquals(List.of(), advice(List.of(giver, taker, former)));
    }

    /** Node 3 may still lead, unheard, until it finds that it has no majority. */
    @Test
    void norUntilNoMemberHasHadALeaderForSomeSeconds() {
        long[] nowNs = {0};
        var liveness = new NodeLiveness(map, () -> nowNs[0], DirectorySettings.DEFAULT);
        for (int tenths = 0; tenths < 50; tenths++, nowNs[0] += 100_000_000) {
            for (int node = 1; node <= 2; node++)
                liveness.record(report(node, Role.RECOVERING, 12, VOTERS, List.of(3), "it waits for the others"));
            if (tenths < 15) assertEquals(List.of(), advice(liveness));
        }
        assertEquals(1, advice(liveness).size());
    }

    private List<String> advice(List<NodeReport> reports) {
        return advice(NodeLiveness.of(map, reports, DirectorySettings.DEFAULT));
    }

    private List<String> advice(NodeLiveness liveness) {
        return new StatusBuilder(map, liveness)
                .bySurvey(1).problems().stream()
                        .filter(problem -> problem.startsWith("Shard 1") && problem.contains("driftwood recover"))
                        .toList();
    }

    private NodeReport report(
            int node, Role role, long term, List<Integer> voters, List<Integer> awaited, String problem) {
        return MemberReports.of(nodes.get(node - 1), 1, role, term, voters, awaited, problem);
    }
}
