package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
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
import io.driftwood.storage.Disk;
import io.driftwood.storage.StorageSettings;
import io.driftwood.testing.Slow;
import io.driftwood.wire.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * S9 and S11, at random. Full heaps change the size and the shard of their objects, on disks of two or three times the memory,
 * while one node at a time misses some of it. Every call must succeed or be told that the heap is full, and the node must catch up.
 */
@Slow
class TightDisksTest {
    private static final int ROUNDS = 4;
    private static final int SHARDS = 3;
    private static final int DISK_BYTES = 1 << 20;

    static LongStream seeds() {
        long first = Long.getLong("disks.from", 0);
        return LongStream.range(first, first + Integer.getInteger("disks.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noNodeIsLeftWithoutRoom(long seed) {
        try (Run run = new Run(new SeededRandom(seed))) {
            for (int round = 0; round < ROUNDS; round++) run.round();
        }
    }

    private static final class Run implements AutoCloseable {
        private final World world = new World(null);
        private final SeededRandom random;
        private final SimulatedNetwork net;
        private final ShadowShards shadows;
        private final Cluster cluster;
        private final Driftwood client;
        private final Scope pageScope;
        private final List<Ref> pages = new ArrayList<>();
        private final List<Scope> lists = new ArrayList<>();
        private final List<String> story = new ArrayList<>();

        Run(SeededRandom random) {
            this.random = random;
            var storage = new StorageSettings(256 << 10, 256, random.oneOf(32, 256) << 10, 1 << 10, DISK_BYTES);
            Tuning tuning = Tuning.PRODUCTION.withStorage(storage).withMemory(DISK_BYTES / random.oneOf(2, 3, 3));
            net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(400 * US));
            shadows = new ShadowShards(world, tuning.collector());
            cluster = new Cluster(world, net, random.split(), tuning, shadows, 3);
            await(cluster::isAtRest);
            SimulatedProcess process = net.addHost("program", Link.Role.PROGRAM).start(random.split());
            var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
            process.begin(embedded.actor(), () -> {});
            client = await(embedded.connected());
            pageScope = client.scope(Duration.ofSeconds(10));
            for (int shard = 1; shard <= SHARDS; shard++)
                pages.add(await(pageScope
                        .async()
                        .allocate(Place.onShard(shard), Draft.of().bytes(solid(2000)))));
        }

        void round() {
            Runnable heal = strike(random.pick(cluster.machines()));
            for (int changes = random.oneOf(1, 2); changes > 0; changes--) {
                if (!lists.isEmpty() && random.chance(80)) {
                    lists.forEach(Scope::close);
                    lists.clear();
                    world.runFor(random.oneOf(1, 8) * SECOND);
                }
                fill(1 + random.nextInt(SHARDS), random.oneOf(0, 0, 200, 2000, 6000));
                churn(random.oneOf(0, 100, 500));
            }
            heal.run();
            if (random.chance(50)) churn(100);
            await(() -> cluster.isRepaired() && cluster.machines().stream().allMatch(Run::isHealthy));
        }

        private Runnable strike(Machine victim) {
            int kind = random.nextInt(6);
            story.add("fault " + kind + " on " + victim);
            if (kind == 0) {
                victim.disk().setHung(Set.of(random.pick(List.of(Disk.IoQueue.values()))));
                return () -> victim.disk().setHung(Set.of());
            }
            if (kind == 1) return deafen(victim);
            if (kind == 2) return () -> {};
            victim.crash(random.chance(50));
            if (kind == 3) {
                victim.disk().setReadErrors(100, false);
                victim.start();
                return () -> victim.disk().setReadErrors(0, false);
            }
            return () -> {
                Runnable heal = deafen(victim);
                victim.start();
                world.runFor(random.below(3000 * MS));
                heal.run();
            };
        }

        private Runnable deafen(Machine victim) {
            int shard = 1 + random.nextInt(SHARDS);
            return net.drop(frame ->
                    frame.to() == victim.host() && frame.type() == MessageType.REPLICATION && frame.group() == shard);
        }

        /** Makes one list, until the shard says that it is full. */
        private void fill(int shard, int objectBytes) {
            story.add("fill shard " + shard + " with " + objectBytes);
            Scope scope = client.scope(Duration.ofSeconds(10));
            lists.add(scope);
            for (Ref last = null; ; ) {
                Batch batch = scope.batch(Place.onShard(shard));
                for (int i = 0; i <= 2000 / (objectBytes + 20); i++) {
                    Draft draft = Draft.of().refs(last);
                    last = batch.allocate(objectBytes == 0 ? draft : draft.bytes(solid(objectBytes)));
                }
                CompletableFuture<Void> made = batch.commitAsync();
                await(made::isDone);
                if (!made.isCompletedExceptionally()) continue;
                assertInstanceOf(HeapFullException.class, made.exceptionNow(), this::describe);
                return;
            }
        }

        private void churn(int writes) {
            Ref page = random.pick(pages);
            for (int write = 0; write < writes; write++) await(pageScope.async().setBytes(page, 0, solid(2000)));
        }

        private static boolean isHealthy(Machine machine) {
            return requireNonNull(machine.node()).health().healthy();
        }

        private <T> T await(CompletableFuture<T> future) {
            await(future::isDone);
            assertTrue(!future.isCompletedExceptionally(), () -> future + describe());
            return future.join();
        }

        private void await(BooleanSupplier condition) {
            assertTrue(world.runUntil(condition, 40 * SECOND), this::describe);
            assertNull(world.violation(), this::describe);
        }

        private String describe() {
            return " " + world.violation() + " after " + story + cluster.describe();
        }

        /** Zeros would take next to no room on the disk. */
        private static byte[] solid(int length) {
            byte[] bytes = new byte[length];
            Arrays.fill(bytes, (byte) 1);
            return bytes;
        }

        @Override
        public void close() {
            cluster.close();
            shadows.close();
        }
    }
}
