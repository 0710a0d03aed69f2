package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.routing.FrameHandler;
import io.driftwood.routing.NodeRouter;
import io.driftwood.routing.ProgramRouter;
import io.driftwood.routing.Router;
import io.driftwood.routing.RoutingMeter;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.testing.Slow;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.PongMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N3, among 400 nodes on a network whose packets are scarce. Only the routers run, and each node answers whatever it is asked. */
@Slow
class RelayGroupsTest {
    private static final int NODES = 400;

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), CostModel.TUNNEL);
    private final List<NodeEntry> nodes = IntStream.rangeClosed(1, NODES)
            .mapToObj(id ->
                    new NodeEntry(id, net.addHost("n" + id, Link.Role.NODE).address(), "n" + id))
            .toList();
    private final ClusterMap map = new ClusterMap(1, 1, nodes, new int[] {1}, List.of(), 0);
    private int relayed;
    private int answered;

    @ParameterizedTest(name = "{0} frames a second")
    @ValueSource(ints = {6000, 7000, 15_000})
    void groupsAreKeptWhileDirectLinksWouldWaitInALongLine(int framesPerSecond) {
        world.allowEvents(Long.MAX_VALUE);
        nodes.forEach(this::startNode);
        startProgram(framesPerSecond);
        net.tapPackets(frames -> frames.forEach(frame -> {
            if (frame.type() == MessageType.GET_MAP && frame.bytes()[0] == MessageType.RELAY.code()) relayed++;
        }));
        assertTrue(world.runUntil(() -> relayed > framesPerSecond / 2, 5 * SECOND), "groups are taken up");
        for (int second = 0; second < 8; second++) {
            relayed = 0;
            world.runFor(SECOND);
            assertNull(world.violation());
            assertTrue(relayed > framesPerSecond / 2, relayed + " frames were relayed in second " + second);
        }
        assertTrue(answered > (world.nowNs() - 100 * MS) * framesPerSecond / SECOND, answered + " were answered");
    }

    /** As on machines whose hosts take the processor away. A route that went direct at each stall would make every line long. */
    @Test
    void routesKeepToRelaysThoughATenthOfTheNodesKeepStalling() {
        world.allowEvents(Long.MAX_VALUE);
        for (NodeEntry node : nodes) {
            SimulatedProcess process = startNode(node);
            if (random.nextInt(10) == 0) new Stalls(60 * MS, 40 * MS).afflict(process, world, random);
        }
        RoutingMeter meter = startProgram(15_000).meter();
        world.runFor(2 * SECOND);
        long changes = meter.routeChanges();
        int fewestRelayed = NODES;
        for (int sample = 0; sample < 300; sample++) {
            world.runFor(10 * MS);
            fewestRelayed = Math.min(fewestRelayed, meter.relayedRoutes());
        }
        assertNull(world.violation());
        assertTrue(fewestRelayed >= 0.85 * NODES, fewestRelayed + " were relayed");
        assertTrue(meter.routeChanges() - changes < 2 * NODES, meter.routeChanges() - changes + " changes");
    }

    /** N10. Hundreds of processes do what this one does, and the node may be silent only because it has too many packets. */
    @Test
    void aSilentNodeIsLeftToItsRelay() {
        world.allowEvents(Long.MAX_VALUE);
        List<SimulatedProcess> processes = nodes.stream().map(this::startNode).toList();
        startProgram(15_000);
        SimulatedHost silent = net.host(nodes.getLast().address());
        Writer ignored = new PongMessage(-1, 0, 0).frame(new Writer(), 0);
        // A relay that can't connect must take the node for dead. In a real cluster, marks have connected them all.
        for (SimulatedProcess process : processes.subList(0, NODES - 1))
            process.run(() -> process.link(silent.address()).send(ignored));
        world.runFor(2 * SECOND);
        Set<SimulatedHost> senders = new HashSet<>();
        silent.stallTunnel(world.nowNs(), 3 * SECOND);
        Set<SimulatedHost> quitters = new HashSet<>();
        net.tapPackets(frames -> frames.forEach(frame -> {
            if (frame.to() == silent) senders.add(frame.from());
            if (frame.type() == MessageType.UNREACHABLE) quitters.add(frame.from());
        }));
        world.runFor(3 * SECOND);
        assertNull(world.violation());
        assertEquals(Set.of(), quitters);
        assertTrue(senders.size() <= Math.sqrt(NODES), senders + " sent to it, which is more than a group");
    }

    /** N5 still holds under N10: a relay that finds its own link to be at fault does not wait out its patience. */
    @Test
    void aRelayThatIsCutFromANodeSoonSaysSo() {
        world.allowEvents(Long.MAX_VALUE);
        nodes.forEach(this::startNode);
        startProgram(15_000);
        world.runFor(2 * SECOND);
        SimulatedHost node = net.host(nodes.getLast().address());
        List<SimulatedHost> askers = new ArrayList<>();
        net.tapPackets(frames -> frames.forEach(frame -> {
            if (frame.to() == node && frame.type() == MessageType.GET_MAP) askers.add(frame.from());
        }));
        assertTrue(world.runUntil(() -> !askers.isEmpty(), SECOND));
        SimulatedHost relay = askers.getFirst();
        assertTrue(relay.address().startsWith("n"), relay + " is no relay");
        net.cut((from, to) -> from == relay && to == node);
        List<SimulatedHost> told = new ArrayList<>();
        net.tapPackets(frames -> frames.forEach(frame -> {
            if (frame.from() == relay && frame.type() == MessageType.UNREACHABLE) told.add(frame.to());
        }));
        assertTrue(world.runUntil(() -> told.contains(net.host("program:7000")), 2 * SECOND));
        assertNull(world.violation());
    }

    private SimulatedProcess startNode(NodeEntry node) {
        SimulatedProcess process = net.host(node.address()).start(random.split());
        FrameHandler echo = (_, _, from, _) -> from.send(new Writer().begin(MessageType.MAP, 0));
        var router = new NodeRouter(process, process, new MemoryBudget(), (_, _) -> true, echo);
        router.identify(node.id());
        begin(process, router, (from, frame) -> {
            MessageType type = MessageType.read(frame);
            int group = frame.u16();
            if (Router.takes(type)) router.receive(type, from, frame);
            else echo.handle(type, group, router.answering(from), frame);
        });
        return process;
    }

    private Router startProgram(int framesPerSecond) {
        SimulatedProcess process = net.addHost("program", Link.Role.PROGRAM).start(random.split());
        var router = new ProgramRouter(process, process, (_, _, _, _) -> answered++, _ -> {});
        router.identify(1, 0, 0);
        begin(process, router, router::receive);
        askForEver(process, router, SECOND / framesPerSecond);
        return router;
    }

    private void askForEver(SimulatedProcess process, Router router, long gapNs) {
        process.run(() -> router.link(random.pick(nodes).address()).send(new Writer().begin(MessageType.GET_MAP, 0)));
        world.after(gapNs, () -> askForEver(process, router, gapNs));
    }

    private void begin(SimulatedProcess process, Router router, BiConsumer<Link, Reader> receiver) {
        router.update(map);
        process.begin(new Routing(router, receiver), () -> {});
        // For a third of the time, as on a machine that has more loops than cores.
        new Stalls(15 * MS, 8 * MS).afflict(process, world, random);
    }

    private record Routing(Router router, BiConsumer<Link, Reader> receiver) implements Actor {
        @Override
        public void receive(Link from, Reader frame) {
            receiver.accept(from, frame);
        }

        @Override
        public void disconnected(Link link) {}

        @Override
        public boolean endTurn() {
            router.flush();
            return false;
        }
    }
}
