package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Message;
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
import io.driftwood.wire.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Promise 10, with nothing excused. One consumer after another cancels receives, closes their scopes and then closes, while
 * replies are late, leaders crash and cycles pass. Each message has the only reference to an object on another shard.
 */
class StoppedConsumersFuzzTest {
    private static final int MESSAGES = 150;

    @TestFactory
    Stream<DynamicTest> everyMessageArrivesOnceInOrderAndWithWhatItPointsTo() {
        return IntStream.rangeClosed(1, 12)
                .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> {
                    try (Run run = new Run(seed)) {
                        run.play(run::consume);
                    }
                }));
    }

    /** These linger first, so that what they have given up is released, and are then killed. */
    @TestFactory
    Stream<DynamicTest> soItDoesWhenConsumersAreKilled() {
        return IntStream.rangeClosed(1, 6)
                .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> {
                    try (Run run = new Run(seed)) {
                        run.play(run::consumeAndDie);
                    }
                }));
    }

    private static final class Run implements AutoCloseable {
        private final World world = new World(null);
        private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
        private final List<Long> arrived = new ArrayList<>();
        private final SeededRandom random;
        private final SimulatedNetwork net;
        private final Cluster cluster;
        private int programs;

        Run(int seed) {
            random = new SeededRandom(seed);
            net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
            cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3);
        }

        void play(Runnable consumer) {
            assertTrue(world.runUntil(() -> cluster.openShards().length == 3, 10 * SECOND));
            fillChannel();
            for (int i = 0; i < 10; i++) consumer.run();
            Scope scope = connect().scope();
            Ref channel = requireNonNull(await(scope.async().getRoot("channel")));
            for (boolean more = true; more; ) more = open(await(scope.async().receive(channel, Duration.ZERO)));
            assertEquals(LongStream.range(0, MESSAGES).boxed().toList(), arrived);
            assertNull(world.violation());
        }

        private void fillChannel() {
            Driftwood sender = connect();
            var scope = sender.scope().async();
            Ref channel = await(scope.openChannel(Place.onShard(1), MESSAGES));
            await(scope.setRoot("channel", channel));
            for (int number = 0; number < MESSAGES; number++) {
                Ref enclosed = await(scope.allocate(Place.onShard(2), Draft.of()));
                await(scope.send(channel, Draft.of().refs(enclosed).longs(number)));
            }
            await(sender.closeAsync());
        }

        private void consume() {
            Driftwood heap = connect();
            Scope lasting = heap.scope();
            Ref channel = requireNonNull(await(lasting.async().getRoot("channel")));
            for (int left = random.oneOf(1, 2, 4); left > 0; left--) {
                Scope brief = heap.scope();
                Ref used = random.chance(50) ? channel : brief.keep(channel);
                List<CompletableFuture<?>> receives = new ArrayList<>();
                for (int count = random.oneOf(1, 2, 5); count > 0; count--) {
                    var receive = brief.async().receive(used, Duration.ofMinutes(1));
                    var _ = receive.thenAccept(this::open);
                    receives.add(receive);
                }
                Runnable mend = disturb();
                world.runFor(random.oneOf(0, 1, 2, 3, 5) * MS);
                if (random.chance(50)) receives.forEach(receive -> receive.cancel(false));
                if (left > 1 || random.chance(50)) brief.close();
                CompletableFuture<Void> closed =
                        left == 1 ? heap.closeAsync() : CompletableFuture.completedFuture(null);
                world.runFor(random.oneOf(0, 2, 300) * MS);
                mend.run();
                await(closed);
                if (random.chance(20)) passCycles();
            }
        }

        private void consumeAndDie() {
            SimulatedProcess process = startProcess();
            Driftwood heap = connect(process, Options.seeds(cluster.seeds()).lease(Duration.ofSeconds(10)));
            Scope scope = heap.scope();
            Ref channel = requireNonNull(await(scope.async().getRoot("channel")));
            for (int left = random.oneOf(1, 2, 4); left > 0; left--) {
                List<CompletableFuture<?>> receives = new ArrayList<>();
                for (int count = random.oneOf(1, 2, 3); count > 0; count--) {
                    var receive = scope.async().receive(channel, Duration.ofMinutes(1));
                    var _ = receive.thenAccept(this::open);
                    receives.add(receive);
                }
                Runnable mend = disturb();
                world.runFor(random.oneOf(1, 2, 3, 5) * MS);
                receives.forEach(receive -> receive.cancel(false));
                world.runFor(random.oneOf(0, 12, 300) * MS);
                mend.run();
                world.runFor(random.oneOf(0, 12, 300) * MS);
            }
            world.runFor(3 * SECOND);
            process.kill(true);
            passCycles();
        }

        /** Returns what mends it. */
        private Runnable disturb() {
            Machine leader = cluster.leaderOf(1);
            if (random.chance(40)) return net.stall(frame -> frame.type() == MessageType.REPLY);
            if (random.chance(70) || leader == null || !cluster.isRepaired()) return () -> {};
            world.runFor(random.oneOf(0, 1, 2) * MS);
            leader.crash(false);
            return leader::start;
        }

        private boolean open(Optional<Message> taken) {
            taken.ifPresent(message -> {
                boolean isAlive = shadows.contains(message.view().getId(0));
                arrived.add(isAlive ? message.view().getLong(0) : -1);
            });
            return taken.isPresent();
        }

        private void passCycles() {
            long goal = cluster.fullCycles() + 2;
            assertTrue(world.runUntil(() -> cluster.fullCycles() >= goal, 100 * SECOND));
        }

        private Driftwood connect() {
            return connect(startProcess(), Options.seeds(cluster.seeds()));
        }

        private SimulatedProcess startProcess() {
            return net.addHost("program-" + ++programs, Link.Role.PROGRAM).start(random.split());
        }

        private Driftwood connect(SimulatedProcess process, Options options) {
            var embedded = Driftwood.embed(options, process, process, process::wake);
            process.begin(embedded.actor(), () -> {});
            return await(embedded.connected());
        }

        private <T> T await(CompletableFuture<T> future) {
            assertTrue(world.runUntil(future::isDone, 30 * SECOND), () -> "no outcome: " + world.violation());
            return future.join();
        }

        @Override
        public void close() {
            cluster.close();
            shadows.close();
        }
    }
}
