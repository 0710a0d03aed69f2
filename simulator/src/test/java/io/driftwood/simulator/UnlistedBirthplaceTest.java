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
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T7. A shard is opened, sends an object away, and is lost with the directory, before the nodes that are left have heard of it. */
class UnlistedBirthplaceTest {
    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 9);
    private final SimulatedOperator operator = new SimulatedOperator(cluster, net, random.split());

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMigrantKeepsItsIdThoughNoMapThatIsLeftListsItsBirthplace(boolean losesTheCoordinatorMeanwhile) {
        await(cluster::isAtRest);
        List<Machine> directory = cluster.membersOf(Refs.DIRECTORY);
        int destination = IntStream.of(cluster.openShards())
                .filter(id -> id != cluster.map().rootShard())
                .filter(id -> !cluster.membersOf(id).contains(cluster.leaderOf(Refs.DIRECTORY)))
                .filter(id -> 2
                                * cluster.membersOf(id).stream()
                                        .filter(directory::contains)
                                        .count()
                        < directory.size())
                .findFirst()
                .orElseThrow();
        List<Machine> left = cluster.membersOf(destination);
        List<SimulatedHost> deaf = left.stream().map(Machine::host).toList();
        int known = cluster.map().highestShard();
        Runnable heal = net.drop(frame -> deaf.contains(frame.to())
                && !deaf.contains(frame.from())
                && (frame.type() == MessageType.MEMBERSHIP
                        || frame.type() == MessageType.MAP
                        || (frame.type() == MessageType.REPLICATION && frame.group() == Refs.DIRECTORY)));
        for (int i = 0; i < 3; i++) cluster.addMachine();
        await(() -> IntStream.of(cluster.openShards()).anyMatch(id -> id > known + 1));
        int birthplace = IntStream.of(cluster.openShards()).max().orElseThrow();
        List<Machine> lost =
                cluster.machines().stream().filter(each -> !left.contains(each)).toList();

        AsyncScope before = connect("before", lost);
        Ref migrant =
                await(before.allocate(Place.onShard(birthplace), Draft.of().longs(7)));
        await(before.migrate(migrant, Place.onShard(destination)));
        Ref holder =
                await(before.allocate(Place.onShard(destination), Draft.of().refs(migrant)));
        byte[] ticket = await(before.issueTicket(holder, Duration.ofHours(1)));
        for (Machine machine : left)
            assertNull(requireNonNull(machine.node()).map().shard(birthplace));
        shadows.stopComparing();
        lost.forEach(machine -> machine.crash(true));
        // A map that is still on its way would list the birthplace.
        world.runFor(SECOND);
        heal.run();

        Set<String> without = Set.copyOf(requireNonNull(left.getFirst().node()).map().nodes().stream()
                .map(node -> node.address())
                .filter(address -> !SalvageScene.addresses(left).contains(address))
                .toList());
        var salvage = new Salvage(
                new SimulatedNodes(world, operator, Integer.MAX_VALUE),
                SalvageScene.addresses(left),
                OperatorsWord.gone(without),
                random,
                _ -> {});
        salvage.run("second", requireNonNull(salvage.preview("second")).losses().keySet());
        if (losesTheCoordinatorMeanwhile) {
            await(() -> cluster.map().ancestry().isEmptied(birthplace));
            Machine coordinator = requireNonNull(cluster.leaderOf(Refs.DIRECTORY));
            assertTrue(cluster.map().ancestry().isFounding());
            coordinator.crash(false);
            coordinator.start();
        }
        await(() ->
                cluster.map().ancestry().era() > 0 && !cluster.map().ancestry().isFounding());

        AsyncScope after = connect("after", left);
        Ref found = requireNonNull(await(after.getRef(await(after.redeem(ticket)), 0)));
        assertEquals(migrant.id(), found.id());
        assertEquals(7, await(after.getAndAdd(found, 0, 1)));
        await(after.allocate(Place.onShard(birthplace), Draft.of()));
    }

    private AsyncScope connect(String name, List<Machine> seeds) {
        SimulatedProcess process = net.addHost(name, Link.Role.PROGRAM).start(random.split());
        Options options = Options.seeds(SalvageScene.addresses(seeds)).deadline(Duration.ofSeconds(10));
        var embedded = Driftwood.embed(options, process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return await(embedded.connected()).scope().async();
    }

    private <T> T await(CompletableFuture<T> future) {
        await(future::isDone);
        return future.join();
    }

    private void await(BooleanSupplier goal) {
        assertTrue(world.runUntil(goal, 60 * SECOND), () -> world.violation() + cluster.describe());
    }
}
