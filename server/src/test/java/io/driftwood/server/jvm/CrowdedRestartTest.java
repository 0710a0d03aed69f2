package io.driftwood.server.jvm;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.node.LoopCounts;
import io.driftwood.node.loops.FrameExchange;
import io.driftwood.server.disk.ReadOnlyDisk;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** M3: a node's Java heap may grow to hold what its directory has, whatever its settings were meant for. */
class CrowdedRestartTest {
    private static final MemoryPlan SMALL = MemoryPlan.byDefault(1 << 30, 1, LoopCounts.ONE);

    @TempDir
    Path data;

    private MemoryPlan restart(int members, int protocol) throws IOException {
        int[] nodes = {1, 2, 3};
        var map = new ClusterMap(
                1,
                1,
                IntStream.of(nodes)
                        .mapToObj(id -> new NodeEntry(id, "n:" + id, "h" + id))
                        .toList(),
                nodes,
                IntStream.rangeClosed(1, members)
                        .mapToObj(id -> new ShardEntry(id, nodes, true, 1 << 20))
                        .toList(),
                1);
        Writer saved = new Writer().u16(protocol).string("n:1").string("test").i64(0);
        new ClusterIdentity(new byte[ClusterIdentity.SECRET_BYTES], map.withProtocol(protocol)).write(saved);
        for (var file : Storage.recordFiles("cluster", saved.toArray(), ReadOnlyDisk.BLOCK_BYTES)
                .entrySet()) Files.write(data.resolve(file.getKey()), file.getValue());
        return SMALL.toLoad(data, 1, LoopCounts.ONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void aNodeWithMoreMembersThanPlannedHasRoomForAllTheirTables(int protocol) throws IOException {
        MemoryPlan plan = restart(24, protocol);
        assertTrue(plan.javaHeapBytes() > 24L * (80 << 20));
        assertEquals(SMALL.objectBytes(), plan.objectBytes());
    }

    @Test
    void aNodeThatIsNewOrAsPlannedKeepsWithinItsContainer() throws IOException {
        assertEquals(SMALL, SMALL.toLoad(data.resolve("absent"), 1, LoopCounts.ONE));
        assertEquals(SMALL, SMALL.toLoad(data, 1, LoopCounts.ONE));
        assertEquals(SMALL, restart(3, 9));
        assertEquals(SMALL, restart(3, 10));
    }

    @Test
    void aLoopThatRunsOnlyForItsLogHasRoomForItsQueues() throws IOException {
        Files.createFile(data.resolve("log-0@8"));
        assertTrue(restart(3, 10).javaHeapBytes() >= SMALL.javaHeapBytes() + 8 * FrameExchange.MAX_BYTES);
    }
}
