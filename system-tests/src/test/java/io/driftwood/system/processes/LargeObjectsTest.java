package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Objects of the largest size, through every buffer that the simulator's tiny ones never fill. */
class LargeObjectsTest extends ClusterCase {
    private static final int OBJECTS = 40;
    private static final int BYTES = (2 << 20) - 12;

    @Test
    void theyAreSwappedMovedCopiedRecoveredAndFreed() {
        LocalCluster cluster = start(plan(3).memory(2L << 30));
        Driftwood heap = connect();
        try (Scope scope = heap.scope(PATIENCE)) {
            List<Ref> objects = new ArrayList<>();
            for (int i = 0; i < OBJECTS; i++)
                objects.add(scope.allocate(Place.onShard(1), Draft.of().bytes(content(i))));

            // Together, their replies are more than a shard keeps for one program.
            List<CompletableFuture<byte[]>> swaps = new ArrayList<>();
            for (int i = 0; i < OBJECTS; i++) swaps.add(scope.async().swapBytes(objects.get(i), 0, content(-i)));
            for (int i = 0; i < OBJECTS; i++)
                assertArrayEquals(content(i), swaps.get(i).join());
            objects.subList(0, 10).stream()
                    .map(object -> scope.async().migrate(object, Place.onShard(2)))
                    .toList()
                    .forEach(CompletableFuture::join);

            cluster.kill(1);
            LocalCluster.delete(cluster.data(1));
            cluster.start(1);
            awaitMembersAgree();
            cluster.killAll();
            for (int number = 1; number <= 3; number++) cluster.start(number);
            List<CompletableFuture<byte[]>> reads = objects.stream()
                    .map(object -> scope.async().getBytes(object, 0))
                    .toList();
            for (int i = 0; i < OBJECTS; i++)
                assertArrayEquals(content(-i), reads.get(i).join());
            awaitMembersAgree();
        }
        cluster.await("free them", PATIENCE, status -> status.objects() == 0);
        assertEquals(0, awaitMembersAgree().objects());
    }

    private static byte[] content(int seed) {
        byte[] bytes = new byte[BYTES];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }
}
