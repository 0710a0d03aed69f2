package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.storage.Disk;
import io.driftwood.wire.MessageType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A program's reads and writes share a session with their shard, and must hold each other up no more than M2 needs. */
class ReadsBesideWritesTest extends ThreeNodeCase {
    private final AsyncScope scope = connectOnceAtRest().scope().async();
    private final Ref object = await(scope.allocate(Place.onShard(2), Draft.of().longs(0, 0)));
    private final List<CompletableFuture<?>> writes = new ArrayList<>();

    ReadsBesideWritesTest() {
        super(Tuning.PRODUCTION, MS / 10);
    }

    @Test
    void readsGoOnWhileStalledDisksHoldUpTheProgramsWrites() {
        cluster.machines().forEach(machine -> machine.disk().setHung(Set.of(Disk.IoQueue.LOG)));
        List<CompletableFuture<Long>> waitsNs = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            long startNs = world.nowNs();
            writes.add(scope.setLong(object, 0, i));
            waitsNs.add(scope.getLong(object, 1).thenApply(_ -> world.nowNs() - startNs));
            world.runFor(MS);
        }
        assertFalse(writes.getFirst().isDone());

        cluster.machines().forEach(machine -> machine.disk().setHung(Set.of()));
        writes.forEach(this::await);
        long longestNs = Collections.max(waitsNs.stream().map(this::await).toList());
        assertTrue(longestNs <= 5 * MS, "a read waited for " + longestNs / MS + " ms");
        assertEquals(199, await(scope.getLong(object, 0)));
    }

    @Test
    void noMoreWritesPassAnUnansweredReadThanTheShardKeepsResultsFor() {
        Runnable answer =
                net.stall(frame -> frame.type() == MessageType.READ || frame.type() == MessageType.PROVISIONAL_READ);
        int[] sent = {0};
        net.tapSends(frame -> sent[0] += frame.type() == MessageType.WRITE ? 1 : 0);
        var read = scope.getLong(object, 1);
        for (int i = 0; i < 100; i++) {
            writes.add(scope.setLong(object, 0, i));
            world.runFor(MS);
        }
        assertFalse(read.isDone());
        assertEquals(MessageType.MAX_WRITES_IN_FLIGHT, sent[0]);

        answer.run();
        writes.forEach(this::await);
        assertEquals(99, await(scope.getLong(object, 0)));
    }
}
