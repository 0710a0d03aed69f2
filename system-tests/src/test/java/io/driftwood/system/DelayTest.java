package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DelayTest {
    private static final int DELAY_MS = 10;

    /** Only the least time is checked, which a busy machine cannot spoil. */
    @Test
    void aWriteIsDelayedOnItsWayToTheLeaderAndAgainToAFollower(@TempDir Path directory) {
        ClusterPlan plan = new ClusterPlan(directory, 3)
                .freePorts(17000, 17999)
                .memory(512L << 20)
                .delayMs(DELAY_MS);
        byte[] large = new byte[1 << 20];
        new Random(1).nextBytes(large);
        try (LocalCluster cluster = LocalCluster.start(plan);
                Driftwood heap = Driftwood.connect(cluster.options());
                Scope scope = heap.scope(Duration.ofSeconds(30))) {
            Ref object = scope.allocate(Draft.of().longs(0).bytes(large));
            cluster.kill(2);
            cluster.start(2);
            cluster.awaitSettled(Duration.ofMinutes(1));
            for (int i = 0; i < 20; i++) {
                long beganNs = System.nanoTime();
                scope.setLong(object, 0, i);
                assertTrue(System.nanoTime() - beganNs >= 4 * DELAY_MS * 1_000_000L);
            }
            assertArrayEquals(large, scope.read(object).getBytes(0));
        }
    }
}
