package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Callers that fight over cells on three shards, in virtual time. Alone, a transaction on two shards takes about 40 ms. */
final class ContentionScene implements AutoCloseable {
    private static final int SHARDS = 3;

    final World world = new World(null);
    final SeededRandom random;
    final Cluster cluster;
    final SimulatedNetwork net;
    private final ShadowShards shadows;

    final Program program;
    private int running;
    private boolean isOver;

    ContentionScene(int cellCount) {
        this(cellCount, 5 * MS, 1);
    }

    ContentionScene(int cellCount, long latencyNs, long seed) {
        this(cellCount, latencyNs, seed, Tuning.PRODUCTION);
    }

    ContentionScene(int cellCount, long latencyNs, long seed, Tuning tuning) {
        shadows = new ShadowShards(world, tuning.collector());
        random = new SeededRandom(seed);
        net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(latencyNs));
        cluster = new Cluster(world, net, random.split(), tuning, shadows, SHARDS);
        assertTrue(world.runUntil(() -> cluster.openShards().length == SHARDS, 10 * SECOND));
        Driftwood maker = connect(net.addHost("maker", Link.Role.PROGRAM).start(random.split()));
        await(maker.scope().async().transact(tx -> {
            Ref[] cells = IntStream.range(0, cellCount)
                    .mapToObj(i ->
                            tx.create(Place.onShard(1 + i % SHARDS), Draft.of().longs(0)))
                    .toArray(Ref[]::new);
            Ref made = tx.create(Place.onShard(1), Draft.of().refs(cells));
            tx.setRoot("cells", made);
            return completedFuture(made);
        }));
        program = new Program("program", cellCount);
    }

    private Driftwood connect(SimulatedProcess process) {
        Options options = Options.seeds(cluster.seeds()).deadline(Duration.ofSeconds(2));
        var embedded = Driftwood.embed(options, process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return await(embedded.connected());
    }

    final class Program {
        final SimulatedProcess process;
        final Driftwood client;
        final List<Ref> cells;

        Program(String name, int cellCount) {
            process = net.addHost(name, Link.Role.PROGRAM).start(random.split());
            client = connect(process);
            AsyncScope held = client.scope().async();
            View all = await(held.getRoot("cells").thenCompose(held::read));
            cells = IntStream.range(0, cellCount).mapToObj(all::getRef).toList();
        }

        /** Reads the cells, and adds one to each if it writes. */
        CompletableFuture<Void> visit(Transaction tx, List<Ref> some, boolean writes) {
            return CompletableFuture.allOf(some.stream()
                    .map(cell -> tx.readAsync(cell, ReadPath.NONE).thenAccept(view -> {
                        if (writes) tx.setLong(cell, 0, view.getLong(0) + 1);
                    }))
                    .toArray(CompletableFuture[]::new));
        }

        /** A transaction on cells that are chosen once, as a real caller's are. */
        CompletableFuture<Void> transact(AsyncScope heap, int count, boolean writes) {
            List<Ref> some = Stream.generate(() -> random.pick(cells))
                    .distinct()
                    .limit(count)
                    .toList();
            return heap.transact(tx -> visit(tx, some, writes));
        }
    }

    /** Calls of one kind, and how they fared. */
    final class Calls {
        private final Program caller;
        private final Function<AsyncScope, CompletableFuture<?>> call;
        private final List<Long> tookMs = new ArrayList<>();
        int refused;
        int unknown;

        Calls(Function<AsyncScope, CompletableFuture<?>> call) {
            this(program, call);
        }

        Calls(Program caller, Function<AsyncScope, CompletableFuture<?>> call) {
            this.caller = caller;
            this.call = call;
        }

        /** So many callers, each of which rests between one call and its next. */
        Calls by(int callers, long restNs) {
            for (int i = 0; i < callers; i++) begin(() -> world.after(restNs, () -> by(1, restNs)));
            return this;
        }

        void once() {
            begin(() -> {});
        }

        Calls atRate(double perSecond) {
            once();
            if (!isOver) world.after((long) (random.nextExponential() * SECOND / perSecond), () -> atRate(perSecond));
            return this;
        }

        private void begin(Runnable then) {
            if (isOver) return;
            running++;
            long startNs = world.nowNs();
            Scope scope = caller.client.scope();
            var _ = call.apply(scope.async()).whenComplete((_, failure) -> {
                running--;
                scope.close();
                if (failure == null) tookMs.add((world.nowNs() - startNs) / MS);
                else if (failure instanceof RefusedException || failure.getCause() instanceof RefusedException)
                    refused++;
                else if (failure instanceof OutcomeUnknownException
                        || failure.getCause() instanceof OutcomeUnknownException) unknown++;
                else world.crashed(failure);
                then.run();
            });
        }

        int done() {
            return tookMs.size();
        }

        long percentileMs(int percent) {
            Collections.sort(tookMs);
            return tookMs.isEmpty() ? 0 : tookMs.get((tookMs.size() - 1) * percent / 100);
        }

        @Override
        public String toString() {
            return "%5d done, %4d refused, %d unknown; p50 %4d ms, p99 %4d, longest %4d"
                    .formatted(done(), refused, unknown, percentileMs(50), percentileMs(99), percentileMs(100));
        }
    }

    CompletableFuture<Void> sleep(long ns) {
        CompletableFuture<Void> woken = new CompletableFuture<>();
        world.after(ns, () -> woken.complete(null));
        return woken;
    }

    void runFor(int seconds) {
        world.runFor(seconds * SECOND);
        isOver = true;
        assertTrue(world.runUntil(() -> running == 0, 3 * SECOND), "a call has outlived its deadline");
    }

    <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 10 * SECOND));
        return future.join();
    }

    @Override
    public void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    boolean hasClaims() {
        return IntStream.rangeClosed(1, SHARDS)
                .anyMatch(shard -> requireNonNull(shadows.shard(shard)).hasClaims());
    }
}
