package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.platform.Grouping;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.testing.Slow;
import io.driftwood.wire.MessageType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** N4 and N5, on nine nodes in three groups, with production's timers and in virtual time. */
@Slow
class RelayFaultsTest {
    private record Call(int shard, long tookNs) {}

    /** Promise 7. */
    @ParameterizedTest
    @CsvSource({"1,pause", "2,pause", "3,pause", "4,kill", "5,kill", "6,power", "7,power"})
    void aRelayThatStopsHoldsUpNoShardThatItDoesNotLead(long seed, String fault) {
        try (Scene scene = new Scene(seed)) {
            List<Call> before = scene.load(5 * SECOND);
            Machine relay = scene.relays.values().iterator().next();
            List<Integer> led = scene.counters.keySet().stream()
                    .filter(shard -> scene.cluster.leaderOf(shard) == relay)
                    .toList();
            if (fault.equals("pause")) requireNonNull(relay.process()).pause();
            else relay.crash(fault.equals("power"));
            scene.relays.clear();
            List<Call> during = scene.load(10 * SECOND);

            long usualNs = percentileNs(before, 0.99, shard -> !led.contains(shard));
            long p99Ns = percentileNs(during, 0.99, shard -> !led.contains(shard));
            assertTrue(p99Ns <= 2 * usualNs, "p99 went from " + usualNs + " ns to " + p99Ns);
            assertTrue(percentileNs(during, 1, shard -> !led.contains(shard)) <= 100 * MS);
            assertTrue(percentileNs(during, 1, _ -> true) <= SECOND);
            assertTrue(scene.relays.size() >= 4, "the program still uses relays");
            scene.checkCounts();
        }
    }

    /** R6. Its relay is alive, and would take the write. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aWriteToADeadShardIsRefusedAndNotUnknown(long seed) {
        try (Scene scene = new Scene(seed)) {
            int shard = scene.relays.keySet().iterator().next();
            Machine relay = requireNonNull(scene.relays.get(shard));
            for (Machine member : scene.cluster.membersOf(shard)) if (member != relay) member.crash(false);
            scene.world.runFor(10 * MS);
            var write = scene.scope.async().getAndAdd(requireNonNull(scene.counters.get(shard)), 0, 1);
            assertInstanceOf(
                    RefusedException.class,
                    assertThrows(CompletionException.class, () -> scene.await(write))
                            .getCause());
        }
    }

    private static long percentileNs(List<Call> calls, double share, IntPredicate shards) {
        long[] sorted = calls.stream()
                .filter(call -> shards.test(call.shard))
                .mapToLong(Call::tookNs)
                .sorted()
                .toArray();
        return sorted[(int) ((sorted.length - 1) * share)];
    }

    private static final class Scene implements AutoCloseable {
        final World world = new World(null);
        final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
        final Cluster cluster;
        final Scope scope;
        final Map<Integer, Ref> counters = new TreeMap<>();
        /** For each shard, the node that its latest relayed write was given to. */
        final Map<Integer, Machine> relays = new TreeMap<>();

        private final Map<Integer, Long> added = new TreeMap<>();

        Scene(long seed) {
            var random = new SeededRandom(seed);
            var net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
            net.groupings(List.of(Grouping.ALWAYS));
            world.allowEvents(Long.MAX_VALUE);
            cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 9);
            assertTrue(world.runUntil(() -> cluster.openShards().length == 9 && cluster.isAtRest(), 60 * SECOND));
            SimulatedHost host = net.addHost("program", Link.Role.PROGRAM);
            SimulatedProcess process = host.start(random.split());
            var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
            process.begin(embedded.actor(), () -> {});
            scope = await(embedded.connected()).scope();
            for (int shard : cluster.openShards())
                counters.put(
                        shard,
                        await(scope.async()
                                .allocate(Place.onShard(shard), Draft.of().longs(0))));
            net.tapSends(frame -> {
                if (frame.from() != host || !frame.isRelayed() || frame.type() != MessageType.WRITE) return;
                for (Machine machine : cluster.machines())
                    if (machine.host() == frame.to()) relays.put(frame.group(), machine);
            });
            load(SECOND);
        }

        <T> T await(CompletableFuture<T> call) {
            assertTrue(world.runUntil(call::isDone, 20 * SECOND));
            return call.join();
        }

        /** Adds to every counter a hundred times a second, without waiting for answers. */
        List<Call> load(long forNs) {
            List<Call> calls = new ArrayList<>();
            List<CompletableFuture<?>> futures = new ArrayList<>();
            for (long endNs = world.nowNs() + forNs; world.nowNs() < endNs; ) {
                counters.forEach((shard, counter) -> {
                    long beganNs = world.nowNs();
                    added.merge(shard, 1L, Long::sum);
                    futures.add(scope.async()
                            .getAndAdd(counter, 0, 1)
                            .thenRun(() -> calls.add(new Call(shard, world.nowNs() - beganNs))));
                    world.runFor(10 * MS / counters.size());
                });
            }
            futures.forEach(this::await);
            return calls;
        }

        void checkCounts() {
            counters.forEach((shard, counter) ->
                    assertEquals(added.get(shard), await(scope.async().getLong(counter, 0))));
            assertNull(world.violation());
        }

        @Override
        public void close() {
            cluster.close();
            shadows.close();
        }
    }
}
