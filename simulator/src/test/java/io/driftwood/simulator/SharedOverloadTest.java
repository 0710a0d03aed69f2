package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.OverloadedException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.StorageSettings;
import io.driftwood.testing.KnownBug;
import io.driftwood.testing.Slow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Promise 20, where a shard's disks are what is full, and the flood may come from several programs. */
@Slow
class SharedOverloadTest {
    private static final int NODES = 3;
    private static final int VALUE_BYTES = 10_000;
    private static final long SYNC_NS = 100 * MS;

    /** The log has room for few bytes, so each sync serves only so many. */
    private static final Tuning TUNING =
            Tuning.PRODUCTION.withStorage(new StorageSettings(256 << 10, 2, 1 << 20, 64 << 10));

    /** About the most that the shard then does. */
    private static final int WRITES_PER_SECOND = 275;

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final byte[] value = new byte[VALUE_BYTES];
    private Outcomes outcomes = new Outcomes();

    private record Writer(AsyncScope heap, Ref object) {}

    private static final class Outcomes {
        int done;
        int refusedAtOnce;
        int failedLate;

        void note(@Nullable Throwable failure) {
            if (failure == null) done++;
            else if (failure instanceof OverloadedException || failure.getCause() instanceof OverloadedException)
                refusedAtOnce++;
            else failedLate++;
        }

        @Override
        public String toString() {
            return "%d done, %d refused at once, %d failed late".formatted(done, refusedAtOnce, failedLate);
        }
    }

    @Test
    void oneProgramThatOffersTwiceWhatTheDisksCanWriteIsShed() {
        survivesTwice(1);
    }

    @Test
    void soAreSeveralThatDoTogether() {
        survivesTwice(6);
    }

    private void survivesTwice(int programs) {
        var net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(200 * US));
        var shadows = new ShadowShards(world, TUNING.collector());
        var cluster = new Cluster(world, net, random.split(), TUNING, shadows, NODES);
        try {
            world.allowEvents(Long.MAX_VALUE);
            world.runUntil(() -> cluster.openShards().length == NODES, 10 * SECOND);
            List<Writer> writers = IntStream.range(0, programs)
                    .mapToObj(
                            i -> connect(net.addHost("p" + i, Link.Role.PROGRAM).start(random.split()), cluster))
                    .toList();
            for (Machine machine : cluster.machines()) machine.disk().setLatencyNs(SYNC_NS, SYNC_NS);
            offer(writers, WRITES_PER_SECOND / 2, 3);
            offer(writers, 2 * WRITES_PER_SECOND, 40);
            Outcomes last = offer(writers, 2 * WRITES_PER_SECOND, 10);
            assertTrue(last.done >= 0.8 * 10 * WRITES_PER_SECOND && last.failedLate == 0, last::toString);
        } finally {
            cluster.close();
            shadows.close();
        }
    }

    private Writer connect(SimulatedProcess process, Cluster cluster) {
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        AsyncScope heap = await(embedded.connected()).scope().async();
        return new Writer(heap, await(heap.allocate(Place.onShard(1), Draft.of().bytes(value))));
    }

    /** At this rate in all. Returns what ended meanwhile. */
    private Outcomes offer(List<Writer> writers, int perSecond, int seconds) {
        outcomes = new Outcomes();
        for (int i = 0; i < perSecond * seconds; i++) {
            Writer writer = random.pick(writers);
            var _ = writer.heap().setBytes(writer.object(), 0, value).whenComplete((_, e) -> outcomes.note(e));
            world.runFor(SECOND / perSecond);
        }
        // Not an assertion, which would pass for the known bug.
        if (world.violation() != null) throw new IllegalStateException(String.valueOf(world.violation()));
        return outcomes;
    }

    private <T> T await(CompletableFuture<T> future) {
        world.runUntil(future::isDone, 10 * SECOND);
        return future.resultNow();
    }
}
