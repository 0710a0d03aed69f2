package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.platform.Link;
import io.driftwood.salvage.OperatorsWord;
import io.driftwood.salvage.Salvage;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedNodes;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Five nodes, with a counter on every shard. One member of a shard falls behind, and then the other two are cut off from the rest,
 * with writes that only they have. They are not dead, and a program on their side goes on writing.
 */
final class SalvageScene implements AutoCloseable {
    static final String NAME = "second";

    final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 5);
    private final SimulatedOperator operator = new SimulatedOperator(cluster, net, random.split());
    private final SimulatedHost farSide = net.addHost("far", Link.Role.PROGRAM);
    private final Map<Integer, Ref> counters = new TreeMap<>();
    private final AsyncScope old;
    private final Runnable heal;
    private int programs;

    final int shard;
    final List<Machine> absent;
    final List<Machine> left;
    final long formerId;

    SalvageScene() {
        await(cluster::isAtRest);
        old = connect(farSide, cluster.machines());
        for (int id : cluster.openShards()) {
            counters.put(id, await(old.allocate(Place.onShard(id), Draft.of().longs(1))));
            await(old.setRoot("counter " + id, requireNonNull(counters.get(id))));
        }
        world.runFor(SECOND);
        formerId = cluster.map().cluster();
        shard = cluster.map().rootShard();
        List<Machine> members = cluster.membersOf(shard);
        absent = members.subList(0, 2);
        left = cluster.machines().stream()
                .filter(machine -> !absent.contains(machine))
                .toList();
        members.getLast().crash(false);
        for (Ref counter : counters.values()) await(old.setLong(counter, 0, 2));
        List<SimulatedHost> far = Stream.concat(absent.stream().map(Machine::host), Stream.of(farSide))
                .toList();
        heal = net.drop(frame -> far.contains(frame.from()) != far.contains(frame.to()));

        members.getLast().start();
        shadows.stopComparing();
        world.runFor(2 * SECOND);
    }

    Salvage command() {
        return command(Integer.MAX_VALUE, absent);
    }

    /** @param orders how many it sends before it is killed */
    Salvage command(int orders, List<Machine> without) {
        return command(nodes(orders), without);
    }

    Salvage.Nodes nodes(int orders) {
        return new SimulatedNodes(world, operator, orders);
    }

    Salvage command(Salvage.Nodes nodes, List<Machine> without) {
        return command(nodes, OperatorsWord.gone(Set.copyOf(addresses(without))));
    }

    Salvage command(Salvage.Nodes nodes, OperatorsWord word) {
        List<Machine> seeds = cluster.machines().stream()
                .filter(machine -> !absent.contains(machine))
                .toList();
        return new Salvage(nodes, addresses(seeds), word, random, _ -> {});
    }

    Set<Integer> losses() {
        return requireNonNull(command().preview(NAME)).losses().keySet();
    }

    /** Whether the command was interrupted, rather than finished, within so many orders. */
    boolean interruptAfter(int orders, Set<Integer> accepted) {
        try {
            command(orders, absent).run(NAME, accepted);
            return false;
        } catch (SimulatedNodes.Interruption _) {
            return true;
        }
    }

    void cutThePower() {
        for (Machine machine : left) machine.crash(true);
        left.forEach(Machine::start);
    }

    void heal() {
        heal.run();
    }

    /** A write to the shard by the program that is on the absent nodes' side. */
    CompletableFuture<Void> writeOnTheFarSide(long value) {
        return old.setLong(requireNonNull(counters.get(shard)), 0, value);
    }

    /** By shard, as a new program reads them. Each is then written, to show that its shard takes writes. */
    Map<Integer, Long> counters(List<Machine> seeds) {
        AsyncScope scope = connect(net.addHost("near" + ++programs, Link.Role.PROGRAM), seeds);
        Map<Integer, Long> values = new TreeMap<>();
        for (int id : counters.keySet()) {
            Ref counter = requireNonNull(await(scope.getRoot("counter " + id)));
            values.put(id, await(scope.getAndAdd(counter, 0, 0)));
        }
        return values;
    }

    /** No shard has lost a write unless the operator was told that it might, and none has lost one from before it fell behind. */
    void assertLostOnly(Set<Integer> accepted, List<Machine> seeds) {
        await(() ->
                cluster.map().cluster() != formerId && !cluster.map().ancestry().isFounding());
        Map<Integer, Long> values = counters(seeds);
        assertEquals(1, values.get(shard));
        values.forEach(
                (id, value) -> assertTrue(value == 2 || (value == 1 && accepted.contains(id)), values::toString));
        for (int id : accepted) assertTrue(cluster.map().ancestry().mayHaveLostWrites(id), "shard " + id);
    }

    static Set<Long> clusters(List<Machine> machines) {
        return machines.stream()
                .map(machine -> requireNonNull(machine.node()).map().cluster())
                .collect(Collectors.toSet());
    }

    static List<String> addresses(List<Machine> machines) {
        return machines.stream().map(machine -> machine.host().address()).toList();
    }

    private AsyncScope connect(SimulatedHost host, List<Machine> seeds) {
        SimulatedProcess process = host.start(random.split());
        Options options =
                Options.seeds(addresses(seeds)).deadline(Duration.ofSeconds(10)).lease(Duration.ofHours(1));
        var embedded = Driftwood.embed(options, process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return await(embedded.connected()).scope().async();
    }

    <T> T await(CompletableFuture<T> future) {
        await(future::isDone);
        return future.join();
    }

    void await(BooleanSupplier goal) {
        for (int look = 0; look < 6000 && !goal.getAsBoolean() && world.violation() == null; look++)
            world.runFor(10 * MS);
        assertTrue(goal.getAsBoolean(), () -> world.violation() + cluster.describe());
    }

    @Override
    public void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }
}
