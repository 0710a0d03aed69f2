package io.driftwood.convert;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.platform.Loop;
import io.driftwood.shard.Shard;
import io.driftwood.simulator.Simulation;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.faults.FaultInjector;
import io.driftwood.simulator.faults.FaultKind;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.Disk;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Runs on the release's own simulator: {@code DIRECTORY SEED...}. For each seed it cuts all power in the middle of a storm, and
 * saves the disks. Then it lets the release itself start on those, without the programs, and saves a census of what that serves.
 */
final class PowerCuts {
    /** Those after which the release goes on by itself. No disk loses what it has synced. */
    private static final Set<FaultKind> FAULTS = EnumSet.range(FaultKind.DELAY, FaultKind.POWER_CUT);

    static {
        FAULTS.addAll(EnumSet.range(FaultKind.JOIN, FaultKind.ZOMBIE));
    }

    final World world = new World(null);
    private final SeededRandom random;
    private final Simulation simulation;
    final Cluster cluster;
    final Workload workload;
    private final FaultInjector injector;
    private final ShadowShards shadows;
    final SimulatedNetwork net;

    PowerCuts(long seed) throws ReflectiveOperationException {
        random = new SeededRandom(seed);
        var constructor = Simulation.class.getDeclaredConstructors()[0];
        constructor.setAccessible(true);
        simulation = (Simulation) constructor.newInstance(world, random.split(), FAULTS, Simulation.Detail.NONE);
        cluster = part("cluster", Cluster.class);
        workload = part("workload", Workload.class);
        injector = part("injector", FaultInjector.class);
        shadows = part("shadows", ShadowShards.class);
        net = part("net", SimulatedNetwork.class);
    }

    private <T> T part(String name, Class<T> type) throws ReflectiveOperationException {
        var field = Simulation.class.getDeclaredField(name);
        field.setAccessible(true);
        return type.cast(field.get(simulation));
    }

    public static void main(String[] arguments) throws Exception {
        for (int i = 1; i < arguments.length; i++)
            new PowerCuts(Long.parseLong(arguments[i])).run(Path.of(arguments[0], arguments[i]));
    }

    private void run(Path directory) throws Exception {
        await("the cluster forms", () -> cluster.map().rootShard() != 0);
        if (random.chance(30)) forceARecovery();
        var taker = new VirtualClient("taker", world, net, cluster.seeds());
        Ref channel = taker.await(taker.calls.openChannel(Place.anywhere(), 3));
        taker.await(taker.calls.setRoot("owed", channel));
        for (int number = 0; number < 3; number++)
            taker.await(taker.calls.send(channel, Draft.of(VirtualClient.OWED).longs(number)));
        boolean takesEarly = random.chance(50);
        if (takesEarly) takeAndHearNothing(taker, channel);

        injector.begin();
        world.runFor(random.spread(300 * World.MS, 2000 * World.MS));
        if (!takesEarly) takeAndHearNothing(taker, channel);
        if (random.chance(75)) world.runUntil(this::mayHaveADecisionOnItsWay, 2 * World.SECOND);

        cutPower(directory, taker);

        injector.heal();
        cluster.machines().forEach(Machine::start);
        await("the release recovers", () -> injector.isRepaired() && shadows.haveNoTransactions());
        Files.write(directory.resolve("census"), new VirtualClient("census", world, net, cluster.seeds()).census());
        cluster.close();
        shadows.close();
    }

    void cutPower(Path directory, VirtualClient client) throws Exception {
        workload.stop();
        workload.programs().forEach(program -> program.die(true));
        client.process.kill(true);
        for (Machine machine : cluster.machines()) machine.crash(true);
        for (Machine machine : cluster.machines()) save(machine, client.process, directory.resolve("disks/" + machine));
    }

    /** A node goes for good while others restart. The shards that are forced on then give out generations of a later epoch. */
    private void forceARecovery() throws ReflectiveOperationException {
        world.runFor(300 * World.MS);
        var scene = Simulation.class.getDeclaredMethod("loseMajority");
        scene.setAccessible(true);
        scene.invoke(simulation);
    }

    private boolean mayHaveADecisionOnItsWay() {
        List<Shard> shards = IntStream.of(cluster.openShards())
                .mapToObj(shadows::shard)
                .filter(Objects::nonNull)
                .toList();
        return shards.stream().anyMatch(shard -> shard.preparedTransactions() > 0)
                && shards.stream().anyMatch(shard -> shard.undeliveredBytes() > 0);
    }

    /** If the take arrives, the only copy of its message is then in a recorded reply. */
    private void takeAndHearNothing(VirtualClient taker, Ref channel) {
        taker.calls.receive(channel, Duration.ofMinutes(1));
        world.runFor(150 * World.US);
        taker.process.pause();
        world.runFor(20 * World.MS);
    }

    private void save(Machine machine, Loop anyLoop, Path directory) throws Exception {
        Files.createDirectories(directory);
        Disk disk = machine.disk().copy().mount(anyLoop);
        for (String file : disk.list()) {
            ByteBuffer bytes = disk.allocate((int) disk.size(file));
            disk.readNow(file, 0, bytes);
            Files.write(directory.resolve(file), bytes.array());
            // The power went at one moment, however long it takes to save the disks.
            Files.setLastModifiedTime(directory.resolve(file), FileTime.fromMillis(0));
        }
    }

    void await(String what, BooleanSupplier goal) {
        for (long endNs = world.nowNs() + VirtualClient.PATIENCE_NS; !goal.getAsBoolean(); world.runFor(20 * World.MS))
            if (world.nowNs() > endNs || world.violation() != null)
                throw new AssertionError("waited in vain until " + what + ": " + world.violation());
    }
}
