package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.node.LoopCounts;
import io.driftwood.server.jvm.MaxHeapSize;
import io.driftwood.server.jvm.MemoryPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ContainerMemoryTest extends ClusterCase {
    private static final long GIB = 1 << 30;

    /** Large objects cost the most beyond what they count for. */
    @Test
    void aFullNodeWithTheDefaultsForOneGibibyteStaysWithinItWhileItsObjectsAreRewritten() throws IOException {
        MemoryPlan memory = MemoryPlan.byDefault(GIB, 1, LoopCounts.ONE);
        start(plan(3).memory(memory.objectBytes())
                .nodeOptions("--process-memory=1g")
                .jvmOptions(MaxHeapSize.option(memory.javaHeapBytes())));
        Scope scope = closing(connect().scope(Duration.ofSeconds(20)));
        byte[] bytes = new byte[500_000];
        new Random(1).nextBytes(bytes);
        List<Ref> objects = new ArrayList<>();
        try {
            while (true) objects.add(scope.allocate(Place.anywhere(), Draft.of().bytes(bytes)));
        } catch (HeapFullException full) {
            assertTrue((long) objects.size() * bytes.length > memory.objectBytes() * 3 / 4, full.toString());
        }
        objects.parallelStream().forEach(object -> scope.setBytes(object, 0, bytes));
        for (int node = 1; node <= 3; node++) {
            String status = Files.readString(Path.of("/proc/" + cluster().pid(node) + "/status"));
            long peakBytes = Long.parseLong(status.replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1")) << 10;
            assertTrue(peakBytes < GIB, "node " + node + " has taken " + peakBytes);
        }
    }
}
