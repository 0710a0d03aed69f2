package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static org.junit.jupiter.api.Assertions.assertNull;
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
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Three nodes that are short of one thing, and programs that make plain calls to all three shards at a given rate. */
final class FloodedCluster implements AutoCloseable {
    private static final int NODES = 3;

    /** What is full, and the most calls a second that it allows, by arithmetic. */
    enum Scarcity {
        /** A request takes a node 1 ms. */
        LOOP(8, 3000),
        /** The same, with reads and writes mixed. */
        LOOP_WITH_READS(8, 3000),
        /** Each of the disks takes every write, in whole blocks, at 10 MB a second. */
        DISK(10_000, 900),
        /** Each of the links brings every write in, at 5 MB a second. */
        LINK(2000, 2500),
        /** Each of the links takes a third of the replies out. */
        LINK_WITH_READS(5000, 3000);

        final int valueBytes;
        final int callsPerSecond;

        Scarcity(int valueBytes, int callsPerSecond) {
            this.valueBytes = valueBytes;
            this.callsPerSecond = callsPerSecond;
        }
    }

    /** The calls that ended in some stretch of time. */
    static final class Ended {
        final ReplanTimes times = new ReplanTimes();
        final int[] doneByProgram;
        private long doneNs;

        Ended(int programs) {
            doneByProgram = new int[programs];
        }

        long meanMs() {
            return doneNs / times.done() / MS;
        }

        int leastDone() {
            return Arrays.stream(doneByProgram).min().orElseThrow();
        }

        @Override
        public String toString() {
            return "%d done (p50 %.0f ms, p99 %.0f), at least %d by each program; %d refused; %d failed"
                    .formatted(
                            times.done(),
                            times.doneMs(50),
                            times.doneMs(99),
                            leastDone(),
                            times.refused(),
                            times.failed());
        }
    }

    private record Program(AsyncScope heap, List<Ref> objects) {}

    private final World world = new World(null);
    private final SeededRandom random;
    private final Scarcity scarcity;
    private final ShadowShards shadows;
    private final Cluster cluster;
    private final List<Program> programs = new ArrayList<>();
    private final byte[] value;
    private Ended ended;

    FloodedCluster(Scarcity scarcity, int programCount, long seed) {
        this(scarcity, programCount, seed, MS);
    }

    /** @param requestNs what a request takes a node at first, if its loop is what is full */
    FloodedCluster(Scarcity scarcity, int programCount, long seed, long requestNs) {
        this.scarcity = scarcity;
        random = new SeededRandom(seed);
        value = new byte[scarcity.valueBytes];
        random.nextBytes(value);
        ended = new Ended(programCount);
        boolean isLoop = scarcity == Scarcity.LOOP || scarcity == Scarcity.LOOP_WITH_READS;
        CostModel costs = isLoop ? CostModel.ORDINARY.withWork(requestNs, 25 * US) : CostModel.ORDINARY;
        var net = new SimulatedNetwork(world, random.split(), costs);
        Tuning tuning = Tuning.PRODUCTION.withSync(costs.syncNs());
        shadows = new ShadowShards(world, tuning.collector());
        cluster = new Cluster(world, net, random.split(), tuning, shadows, NODES);
        world.allowEvents(Long.MAX_VALUE);
        assertTrue(world.runUntil(() -> cluster.openShards().length == NODES, 10 * SECOND));
        world.runFor(3 * SECOND);
        for (int i = 0; i < programCount; i++)
            connect(net.addHost("p" + i, Link.Role.PROGRAM).start(random.split()));
        if (scarcity == Scarcity.DISK)
            for (Machine machine : cluster.machines()) machine.disk().limitBandwidth(10_000_000);
        else if (!isLoop) for (String node : cluster.seeds()) net.host(node).limitLink(5_000_000);
    }

    private void connect(SimulatedProcess process) {
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        AsyncScope heap = await(embedded.connected()).scope().async();
        programs.add(new Program(
                heap,
                IntStream.rangeClosed(1, NODES)
                        .mapToObj(shard -> await(
                                heap.allocate(Place.onShard(shard), Draft.of().bytes(value))))
                        .toList()));
    }

    void makeRequestsCostlier(int times) {
        for (Machine machine : cluster.machines()) machine.host().makeRequestsCostlier(times);
    }

    void makeOneNodesRequestsCostlier(int times) {
        cluster.machines().getLast().host().makeRequestsCostlier(times);
    }

    /** As a Poisson process, at so many times the capacity in all. */
    Ended offer(double load, int seconds) {
        ended = new Ended(programs.size());
        for (long endNs = world.nowNs() + seconds * SECOND; world.nowNs() < endNs; ) {
            call(random.nextInt(programs.size()), world.nowNs());
            world.runFor((long) (random.nextExponential() * SECOND / (load * scarcity.callsPerSecond)));
            assertNull(world.violation());
        }
        return ended;
    }

    private void call(int caller, long startNs) {
        AsyncScope heap = programs.get(caller).heap();
        Ref object = random.pick(programs.get(caller).objects());
        boolean reads =
                scarcity == Scarcity.LINK_WITH_READS || (scarcity == Scarcity.LOOP_WITH_READS && random.nextBoolean());
        CompletableFuture<?> call = reads ? heap.getBytes(object, 0) : heap.setBytes(object, 0, value);
        var _ = call.whenComplete((_, failure) -> note(caller, world.nowNs() - startNs, failure));
    }

    private void note(int caller, long tookNs, @Nullable Throwable failure) {
        if (failure == null) {
            ended.times.done(tookNs, true);
            ended.doneByProgram[caller]++;
            ended.doneNs += tookNs;
        } else if (failure instanceof OverloadedException || failure.getCause() instanceof OverloadedException) {
            ended.times.refused(tookNs);
        } else {
            ended.times.fail();
        }
    }

    /** Of every group, as the first node knows them. */
    List<Long> terms() {
        return IntStream.rangeClosed(Refs.DIRECTORY, NODES)
                .mapToObj(group -> Objects.requireNonNull(
                                cluster.machines().getFirst().member(group))
                        .term())
                .toList();
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 10 * SECOND));
        return future.join();
    }

    @Override
    public void close() {
        cluster.close();
        shadows.close();
    }
}
