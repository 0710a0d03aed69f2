package io.driftwood.directory;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.coordinator.ForcedRecovery;
import io.driftwood.platform.Link;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Limit;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryLimitTest implements Link {
    private String answer = "";

    @Test
    void aShardIsForcedOnlySoOften() {
        int[] nodes = {1};
        var shard = new ShardEntry(1, nodes, true, 1 << 20, Limit.FORCED_RECOVERIES.max(), new long[0]);
        var map = new ClusterMap(1, 1, List.of(new NodeEntry(1, "a:1", "a")), nodes, List.of(shard), 1);
        NodeLiveness liveness = NodeLiveness.of(map, List.of(), DirectorySettings.DEFAULT);
        assertNull(ForcedRecovery.plan(
                map, shard, liveness, new AdminRequest(this, 1, AdminCommand.RECOVER, List.of("1", "force"))));
        assertTrue(answer.contains(Limit.FORCED_RECOVERIES.reached()), answer);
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
