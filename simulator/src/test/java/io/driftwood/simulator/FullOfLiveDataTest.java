package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.testing.Slow;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** For a minute, one shard has been full of objects that a program holds, so cycles can do next to nothing for it. */
@Slow
class FullOfLiveDataTest extends ThreeNodeCase {
    private static final long WATCHED_NS = 15 * SECOND;

    /** The rest between them grows to 0.8 s. */
    private static final int MAX_CYCLES = 22;

    private final Driftwood client = connectOnceAtRest();
    private final Scope held = client.scope();

    /** About 3% of the shard. */
    private final Scope spare = client.scope();

    FullOfLiveDataTest() {
        super(Tuning.PRODUCTION.withMemory(1 << 20), 400 * US);
    }

    @BeforeEach
    void fill() {
        for (int made = 0; made < 15; made++) await(allocate(spare, 2000));
        CompletableFuture<Ref> made;
        do {
            made = allocate(held, 2000);
            assertTrue(world.runUntil(made::isDone, 30 * SECOND));
        } while (!made.isCompletedExceptionally());
        assertInstanceOf(HeapFullException.class, made.exceptionNow());
        world.runFor(62 * SECOND);
    }

    @Test
    void cyclesRestThoughNothingCanBeAllocated() {
        long before = cluster.fullCycles();
        world.runFor(WATCHED_NS);
        assertFewCyclesSince(before);
    }

    @Test
    void theyRestUnderATrickleOfGarbageAndNoneOfItIsRefused() {
        spare.close();
        long before = cluster.fullCycles();
        for (long endNs = world.nowNs() + WATCHED_NS; world.nowNs() < endNs; world.runFor(5 * MS)) {
            try (Scope brief = client.scope()) {
                await(allocate(brief, 8));
            }
        }
        assertFewCyclesSince(before);
    }

    @Test
    void anAllocationThatWaitsGetsTheRoomThatADropHasMade() {
        passCycles(5);
        spare.close();
        await(allocate(client.scope(Duration.ofSeconds(5)), 2000));
    }

    private void assertFewCyclesSince(long before) {
        long cycles = cluster.fullCycles() - before;
        assertTrue(cycles > 0 && cycles <= MAX_CYCLES, cycles + " cycles");
    }

    private static CompletableFuture<Ref> allocate(Scope scope, int bytes) {
        return scope.async().allocate(Place.onShard(1), Draft.of().bytes(new byte[bytes]));
    }
}
