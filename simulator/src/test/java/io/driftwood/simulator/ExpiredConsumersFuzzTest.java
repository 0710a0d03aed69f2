package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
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
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * T2. Consumers expire with messages that they have leased, are releasing, or have had no answer about, while cycles run back to back.
 * Each message has the only reference to a chain of objects on all three shards.
 */
class ExpiredConsumersFuzzTest {
    private static final int SEEDS = Integer.getInteger("seeds", 6);
    private static final int ROUNDS = 6;
    private static final int MESSAGES = 4 * ROUNDS;

    private static Stream<DynamicTest> forEachSeed(Consumer<Run> round) {
        return IntStream.rangeClosed(1, SEEDS)
                .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> {
                    try (Run run = new Run(seed)) {
                        for (int i = 0; i < ROUNDS; i++) round.accept(run);
                        run.audit();
                    }
                }));
    }

    @TestFactory
    Stream<DynamicTest> everyMessageArrivesOnceInOrderAndWholeHoweverLateItsNextReceiverComes() {
        return forEachSeed(Run::expireAndReceive);
    }

    @Test
    void cyclesAreCompletedThoughProgramsAreEvictedAllTheTime() {
        try (Run run = new Run(1)) {
            run.evict(run.connect());
            long before = run.cluster.fullCycles();
            for (int i = 0; i < 15; i++) {
                run.evict(run.connect());
                run.world.runFor(SECOND);
            }
            assertTrue(run.cluster.fullCycles() > before + 1);
        }
    }

    @Test
    void andThoughProgramsDieAllTheTime() {
        try (Run run = new Run(1)) {
            for (int i = 0; i < 4; i++) run.dieAndWait();
            for (int i = 0; i < 4; i++) {
                long before = run.cluster.fullCycles();
                run.dieAndWait();
                assertTrue(run.cluster.fullCycles() > before);
            }
        }
    }

    private record Program(SimulatedHost host, SimulatedProcess process, Driftwood heap) {}

    private static final class Run implements AutoCloseable {
        final World world = new World(null);
        final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
        final List<long[]> chains = new ArrayList<>();
        final Cluster cluster;
        private final List<Long> arrived = new ArrayList<>();
        private final SeededRandom random;
        private final SimulatedNetwork net;
        private final SimulatedOperator operator;
        private int programs;

        Run(int seed) {
            random = new SeededRandom(seed);
            net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
            cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3);
            operator = new SimulatedOperator(cluster, net, random.split());
            assertTrue(world.runUntil(cluster::isAtRest, 20 * SECOND));
            fillChannel();
            hurryCycles();
        }

        private void hurryCycles() {
            operator.ask(AdminCommand.COLLECT, "");
            world.after(20 * MS, this::hurryCycles);
        }

        private void fillChannel() {
            Driftwood sender = connect().heap;
            var scope = sender.scope().async();
            Ref channel = await(scope.openChannel(Place.onShard(1), MESSAGES));
            await(scope.setRoot("channel", channel));
            for (int number = 0; number < MESSAGES; number++) {
                Ref last = await(scope.allocate(Place.onShard(3), Draft.of()));
                Ref middle = await(scope.allocate(Place.onShard(2), Draft.of().refs(last)));
                Ref first = await(
                        scope.allocate(Place.onShard(1 + number % 3), Draft.of().refs(middle)));
                await(scope.send(channel, Draft.of().refs(first).longs(number)));
                chains.add(new long[] {first.id(), middle.id(), last.id()});
            }
            await(sender.closeAsync());
        }

        void expireAndReceive() {
            expireInMidReceive();
            world.runFor(random.oneOf(0, 3000, 3000, 4900, 8000) * MS + random.below(100 * MS));
            Runnable mend = disturb();
            Program next = connect();
            world.runFor(random.oneOf(10, 2500, 2500, 7000) * MS);
            mend.run();
            finish(next);
        }

        private void expireInMidReceive() {
            assertTrue(world.runUntil(cluster::isRepaired, 60 * SECOND));
            Program consumer = connect();
            Scope scope = consumer.heap.scope();
            Ref channel = requireNonNull(await(scope.async().getRoot("channel")));
            world.runFor(random.below(50 * MS));
            List<CompletableFuture<?>> receives = new ArrayList<>();
            for (int count = random.oneOf(1, 2); count > 0; count--)
                receives.add(scope.async().receive(channel, Duration.ofMinutes(1)));
            Runnable answerLeases =
                    net.stall(frame -> frame.to() == consumer.host && frame.type() == MessageType.REPLY);
            world.runFor(20 * MS);
            receives.forEach(receive -> assertTrue(receive.cancel(false)));
            Runnable landReleases =
                    net.stall(frame -> frame.from() == consumer.host && frame.type() == MessageType.WRITE);
            boolean isAnswered = random.chance(60);
            if (isAnswered) answerLeases.run();
            world.runFor(random.oneOf(0, 5, 50, 300) * MS);
            if (random.chance(30)) {
                consumer.process.pause();
                assertTrue(world.runUntil(() -> cluster.hasExpired(consumer.heap.programId()), 20 * SECOND));
                consumer.process.resume();
            }
            evict(consumer);
            if (!isAnswered) answerLeases.run();
            landReleases.run();
        }

        void evict(Program program) {
            operator.ask(AdminCommand.EVICT, String.valueOf(program.heap.programId()));
            assertTrue(world.runUntil(() -> cluster.hasExpired(program.heap.programId()), 40 * SECOND));
        }

        void dieAndWait() {
            Program program = connect();
            program.process.pause();
            assertTrue(world.runUntil(() -> cluster.hasExpired(program.heap.programId()), 20 * SECOND));
            world.runFor(2 * SECOND);
        }

        /** Returns what mends it. */
        private Runnable disturb() {
            Machine leader = cluster.leaderOf(random.oneOf(Refs.DIRECTORY, 1, 2));
            if (random.chance(30) || leader == null) return () -> {};
            if (random.chance(50)) {
                leader.crash(false);
                return leader::start;
            }
            SimulatedProcess process = requireNonNull(leader.process());
            process.pause();
            return process::resume;
        }

        /** It receives only once whatever was not being held has been freed. */
        private void finish(Program next) {
            passCycles(3);
            Scope scope = next.heap.scope();
            receive(scope, requireNonNull(await(scope.async().getRoot("channel"))));
            await(next.heap.closeAsync());
        }

        private boolean receive(Scope scope, Ref channel) {
            var taken = await(scope.async().receive(channel, Duration.ZERO));
            taken.ifPresent(this::open);
            return taken.isPresent();
        }

        private void open(Message message) {
            long number = message.view().getLong(0);
            assertTrue(
                    LongStream.of(chains.get((int) number)).allMatch(shadows::contains),
                    "message " + number + " is whole");
            arrived.add(number);
        }

        void audit() {
            Scope scope = connect().heap.scope();
            Ref channel = requireNonNull(await(scope.async().getRoot("channel")));
            for (boolean more = true; more; ) more = receive(scope, channel);
            assertEquals(LongStream.range(0, MESSAGES).boxed().toList(), arrived);
            scope.close();
            passCycles(3);
            assertFalse(chains.stream().flatMapToLong(LongStream::of).anyMatch(shadows::contains));
            assertNull(world.violation());
        }

        void passCycles(int count) {
            long goal = cluster.fullCycles() + count;
            assertTrue(world.runUntil(() -> cluster.fullCycles() >= goal, 100 * SECOND));
        }

        Program connect() {
            SimulatedHost host = net.addHost("program-" + ++programs, Link.Role.PROGRAM);
            SimulatedProcess process = host.start(random.split());
            Options options = Options.seeds(cluster.seeds()).lease(Duration.ofSeconds(10));
            var embedded = Driftwood.embed(options, process, process, process::wake);
            process.begin(embedded.actor(), () -> {});
            return new Program(host, process, await(embedded.connected()));
        }

        private <T> T await(CompletableFuture<T> future) {
            assertTrue(world.runUntil(future::isDone, 40 * SECOND), () -> "no outcome: " + world.violation());
            return future.join();
        }

        @Override
        public void close() {
            cluster.close();
            shadows.close();
        }
    }
}
