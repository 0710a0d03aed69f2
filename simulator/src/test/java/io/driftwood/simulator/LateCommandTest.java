package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.platform.Link;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.CommandStamp;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RootCommand;
import io.driftwood.wire.RootsStatus;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P2: copies of an operator's command arrive after the next command has been confirmed. */
class LateCommandTest extends ThreeNodeCase {
    private static final long HOUR_MS = 3_600_000;
    private static final Duration FAR_DEADLINE = Duration.ofSeconds(10);

    private final SimulatedProcess process =
            net.addHost("late operator", Link.Role.OPERATOR).start(new SeededRandom(2));
    private final List<byte[]> sent = new ArrayList<>();
    private final AsyncScope heap;
    private final Operator operator;

    LateCommandTest() {
        super(Tuning.PRODUCTION, MS);
        cluster.addMachine();
        heap = connectOnceAtRest().scope().async();
        var embedded = Operator.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        operator = embedded.operator();
        net.tapSends(frame -> {
            if (frame.type() == MessageType.ASK) sent.add(frame.bytes());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRootStaysProtected(boolean restarts) {
        await(heap.setRoot("orders", await(heap.allocate(Place.onShard(1), Draft.of()))));
        ask(RootCommand.protect("orders", HOUR_MS));
        List<byte[]> late = framesOf(() -> ask(RootCommand.protect("orders", 0)));
        ask(RootCommand.protect("orders", HOUR_MS));
        if (restarts) restartAll();
        deliver(late);
        assertEquals(1, ask(RootCommand.LIST).protections().size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeStaysAsItWasLastToldToBe(boolean draining) {
        List<byte[]> late = framesOf(() -> ask(draining ? AdminCommand.UNDRAIN : AdminCommand.DRAIN, "4"));
        ask(draining ? AdminCommand.DRAIN : AdminCommand.UNDRAIN, "4");
        deliver(late);
        assertEquals(draining, requireNonNull(cluster.map().node(4)).draining());
    }

    @Test
    void aMaintenanceStaysOver() {
        List<byte[]> late = framesOf(() -> ask(AdminCommand.MAINTENANCE, HOUR_MS + " node 4"));
        ask(AdminCommand.MAINTENANCE, "0 node 4");
        deliver(late);
        assertEquals(0, requireNonNull(cluster.map().node(4)).maintenanceMs());
    }

    @Test
    void commandsThatAreOpenTogetherAreAllCarriedOut() {
        IntStream.range(0, 40)
                .mapToObj(i -> operator.askAsync(AdminCommand.MAINTENANCE, HOUR_MS + " node " + (1 + i % 4)))
                .toList()
                .forEach(this::await);
        assertTrue(cluster.map().nodes().stream().allMatch(node -> node.maintenanceMs() > 0));
    }

    @Test
    void aFarOperatorIsHeardWhileANearOneListsTheRoots() {
        await(heap.setRoot("orders", await(heap.allocate(Place.onShard(1), Draft.of()))));
        SimulatedHost host = net.addHost("far operator", Link.Role.OPERATOR);
        SimulatedProcess away = host.start(new SeededRandom(3));
        var far = Operator.embed(Options.seeds(cluster.seeds()), away, away, away::wake);
        away.begin(far.actor(), () -> {});
        int shard = cluster.map().rootShard();
        String leader = requireNonNull(cluster.leaderOf(shard)).host().address();
        String protect = RootCommand.protect("orders", HOUR_MS).word();
        var call = far.operator().askNodeAsync(leader, AdminCommand.ROOTS, "" + shard, protect);
        while (!call.isDone()) {
            Runnable release = net.stall(frame -> frame.from() == host);
            world.runFor(50 * MS);
            ask(RootCommand.LIST);
            release.run();
            world.runFor(1); // Or the next stall would catch the same frames, and none would ever arrive.
        }
        assertEquals(1, ask(RootCommand.LIST).protections().size());
    }

    @Test
    void andWhileANearOneGivesCommands() {
        SimulatedHost host = net.addHost("far operator", Link.Role.OPERATOR);
        host.delayPackets(150 * MS);
        var call = operatorOn(host).askAsync(AdminCommand.MAINTENANCE, HOUR_MS + " node 4");
        while (!call.isDone()) {
            world.runFor(50 * MS);
            ask(AdminCommand.MAINTENANCE, "0 node 3");
        }
        assertTrue(requireNonNull(cluster.map().node(4)).maintenanceMs() > 0);
    }

    /** The far operator's frames are held from the moment that it is given a turn, just before its time is up. */
    @Test
    void aRootThatIsListedAsProtectedAfterAnUnprotectHasFailedStaysSo() {
        await(heap.setRoot("orders", await(heap.allocate(Place.onShard(1), Draft.of()))));
        ask(RootCommand.protect("orders", HOUR_MS));
        SimulatedHost host = net.addHost("far operator", Link.Role.OPERATOR);
        int shard = cluster.map().rootShard();
        String leader = requireNonNull(cluster.leaderOf(shard)).host().address();
        Operator far = operatorOn(host);
        await(far.askNodeAsync(leader, AdminCommand.NODE_STATUS));
        var call = far.askNodeAsync(
                leader,
                AdminCommand.ROOTS,
                "" + shard,
                RootCommand.protect("orders", 0).word());
        Predicate<FrameInFlight> stamped =
                frame -> frame.from() == host && frame.type() == MessageType.ASK && isStamped(frame.bytes());
        Runnable release = net.stall(stamped);
        world.runFor(FAR_DEADLINE.toNanos() - 50 * MS);
        ask(RootCommand.LIST);
        release.run();
        world.runFor(1);
        release = net.stall(stamped);
        assertTrue(world.runUntil(call::isCompletedExceptionally, 5 * SECOND));
        assertEquals(1, ask(RootCommand.LIST).protections().size());
        release.run();
        world.runFor(SECOND);
        assertEquals(1, ask(RootCommand.LIST).protections().size());
    }

    private static boolean isStamped(byte[] frame) {
        return !new String(frame, StandardCharsets.ISO_8859_1).contains(CommandStamp.WANTED.on("roots"));
    }

    private Operator operatorOn(SimulatedHost host) {
        SimulatedProcess away = host.start(new SeededRandom(3));
        var far = Operator.embed(Options.seeds(cluster.seeds()).deadline(FAR_DEADLINE), away, away, away::wake);
        away.begin(far.actor(), () -> {});
        return far.operator();
    }

    private void ask(AdminCommand command, String arguments) {
        await(operator.askAsync(command, arguments));
    }

    private RootsStatus ask(RootCommand command) {
        int shard = cluster.map().rootShard();
        String leader = requireNonNull(cluster.leaderOf(shard)).host().address();
        return RootsStatus.read(
                Reader.of(await(operator.askNodeAsync(leader, AdminCommand.ROOTS, "" + shard, command.word()))));
    }

    private List<byte[]> framesOf(Runnable command) {
        sent.clear();
        command.run();
        return List.copyOf(sent);
    }

    private void restartAll() {
        for (Machine machine : cluster.machines()) machine.crash(false);
        cluster.machines().forEach(Machine::start);
        world.runFor(5 * SECOND);
        assertTrue(world.runUntil(cluster::isAtRest, 30 * SECOND));
    }

    private void deliver(List<byte[]> frames) {
        process.run(() -> {
            for (Machine machine : cluster.machines())
                for (byte[] frame : frames)
                    process.link(machine.host().address()).send(frame, 0, frame.length);
        });
        world.runFor(2 * SECOND);
    }
}
