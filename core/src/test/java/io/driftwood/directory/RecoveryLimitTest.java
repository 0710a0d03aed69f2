package io.driftwood.directory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.directory.coordinator.NodeRemoval;
import io.driftwood.platform.Link;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.recovery.Outlook;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Build;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.ProcessStats;
import io.driftwood.wire.RemovalPlan.Action;
import io.driftwood.wire.ShardStats;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryLimitTest implements Link {
    private static final long SHARD_BYTES = 100 << 20;

    private String answer = "";

    /** Node 1 leads the shard, node 3 is gone, and node 4 is the spare. */
    private Action stepWithSpareOf(long memoryBytes) {
        List<NodeEntry> nodes = IntStream.rangeClosed(1, 4)
                .mapToObj(id -> new NodeEntry(id, "n" + id, "h" + id, id == 4 ? memoryBytes : 1 << 30, false))
                .toList();
        var shard = new ShardEntry(1, new int[] {1, 2, 3}, true, 1 << 30);
        var map = new ClusterMap(1, 1, nodes, new int[] {1, 2, 4}, List.of(shard), 1);
        List<Integer> voters = List.of(1, 2, 3);
        var leader = new MemberStatus(
                1,
                MemberStatus.Role.LEADER,
                1,
                1,
                0,
                1,
                voters,
                voters,
                9,
                9,
                true,
                false,
                true,
                false,
                List.of(),
                Outlook.NEEDS_NOTHING,
                "");
        var stats = new ShardStats(1, SHARD_BYTES, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
        List<NodeReport> reports = List.of(
                report(nodes.get(0), List.of(new MemberReport(1, leader, stats, 0, 0))),
                report(nodes.get(1), List.of()),
                report(nodes.get(3), List.of()));
        var request = new AdminRequest(this, 1, AdminCommand.RECOVER, List.of("gone", "3"), null);
        NodeRemoval removal = NodeRemoval.of(map, NodeLiveness.of(map, reports, DirectorySettings.DEFAULT), request);
        return Objects.requireNonNull(removal).plan().steps().getFirst().action();
    }

    private static NodeReport report(NodeEntry node, List<MemberReport> members) {
        return new NodeReport(
                node,
                1,
                0,
                1,
                ProcessStats.NONE,
                DiskStats.NONE,
                "",
                members,
                List.of(),
                NodeReport.Delays.NONE,
                1,
                Build.UNKNOWN);
    }

    @Test
    void aNodeThatIsTooSmallIsNoSpare() {
        assertEquals(Action.REPLACE, stepWithSpareOf(2 * SHARD_BYTES));
        assertEquals(Action.NEEDS_NODE, stepWithSpareOf(SHARD_BYTES / 2));
    }

    @Test
    void aShardIsNotCalledLostOverACopyWhoseDiskHasAPassingFault() {
        List<NodeEntry> nodes = IntStream.rangeClosed(1, 3)
                .mapToObj(id -> new NodeEntry(id, "n" + id, "h" + id))
                .toList();
        var shard = new ShardEntry(1, new int[] {1, 2, 3}, true, 1 << 30);
        var map = new ClusterMap(1, 1, nodes, shard.nodes(), List.of(shard), 1);
        List<Integer> voters = List.of(1, 2, 3);
        var copy = new MemberStatus(
                1,
                MemberStatus.Role.RECOVERING,
                1,
                1,
                0,
                0,
                voters,
                voters,
                9,
                9,
                true,
                false,
                false,
                false,
                List.of(),
                Outlook.NEEDS_NOTHING,
                "full");
        List<MemberReport> held = List.of(new MemberReport(1, copy, ClusterStatus.Member.NO_STATS, 0, 0));
        List<NodeReport> reports = List.of(
                new NodeReport(
                        nodes.get(0),
                        1,
                        0,
                        1,
                        ProcessStats.NONE,
                        DiskStats.NONE,
                        "can't write",
                        held,
                        List.of(),
                        NodeReport.Delays.NONE,
                        1,
                        Build.UNKNOWN),
                report(nodes.get(1), List.of()),
                report(nodes.get(2), List.of()));
        NodeLiveness liveness = NodeLiveness.of(map, reports, DirectorySettings.DEFAULT);
        NodeRemoval.recoverGroup(
                map,
                shard,
                liveness,
                new AdminRequest(this, 1, AdminCommand.RECOVER, List.of("1", "force"), null),
                (_, _, _) -> {});
        assertTrue(answer.contains("may be the best on node 1"), answer);
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        answer = new String(frame, offset, length, StandardCharsets.UTF_8);
        return true;
    }

    @Override
    public Role role() {
        return Role.OPERATOR;
    }

    @Override
    public boolean isConnected() {
        return true;
    }

    @Override
    public int queuedBytes() {
        return 0;
    }
}
