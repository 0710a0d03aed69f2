package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.OverloadedException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.testing.KnownBug;
import io.driftwood.testing.Slow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 20, for writes with a minute to spare, at five times what the disks take. */
@Slow
class LongDeadlineTest {
    private final ContentionScene scene = new ContentionScene(1, MS / 5, 1);
    private final AsyncScope heap =
            scene.program.client.scope(Duration.ofMinutes(1)).async();
    private final byte[] value = new byte[40_000];
    private final Ref object =
            scene.await(heap.allocate(Place.onShard(1), Draft.of().bytes(value)));
    private int overloads;

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void anOverloadThatFillsTheQueueIsStillShed() {
        flood(8);
        assertTrue(overloads > 0);
    }

    @Test
    @KnownBug("long-deadline-prolongs-overload")
    void callsAreQuickAgainFiveSecondsLater() {
        flood(4);
        scene.world.runFor(5 * SECOND);
        var write = heap.setBytes(object, 0, value);
        scene.world.runFor(SECOND);
        assertEquals(Future.State.SUCCESS, write.state());
    }

    @ParameterizedTest(name = "after {0} s of calls")
    @ValueSource(ints = {0, 2})
    void callsThatGatherWhileEveryNodeIsPausedJustWait(int calmSeconds) {
        scene.world.allowEvents(Long.MAX_VALUE);
        var calls = scene.new Calls(_ -> heap.setBytes(object, 0, new byte[8])).atRate(500);
        scene.world.runFor(calmSeconds * SECOND);
        scene.cluster.machines().forEach(each -> requireNonNull(each.process()).pause());
        scene.world.runFor(7 * SECOND);
        scene.cluster.machines().forEach(each -> requireNonNull(each.process()).resume());
        scene.world.runFor(5 * SECOND);
        assertEquals(0, calls.refused + calls.unknown, calls::toString);
    }

    @Test
    void aLoaderMayStillQueueTenSecondsOfWorkAtOnce() {
        flood(0);
        scene.cluster.machines().forEach(machine -> machine.disk().limitBandwidth(4_000_000));
        var writes = Stream.generate(() -> heap.setBytes(object, 0, value))
                .limit(1000)
                .collect(Collectors.toCollection(ArrayList::new));
        for (int i = 0; i < 200; i++, scene.world.runFor(20 * MS)) writes.add(heap.setBytes(object, 0, value));
        scene.world.runFor(30 * SECOND);
        for (var write : writes) assertEquals(Future.State.SUCCESS, write.state());
    }

    private void flood(int seconds) {
        new SplittableRandom(1).nextBytes(value);
        scene.world.allowEvents(Long.MAX_VALUE);
        scene.cluster.machines().forEach(machine -> machine.disk().limitBandwidth(16_000_000));
        for (int i = 0; i < 2000 * seconds; i++) {
            var _ = heap.setBytes(object, 0, value).whenComplete((_, failure) -> {
                if (failure instanceof OverloadedException) overloads++;
            });
            scene.world.runFor(MS / 2);
        }
    }
}
