package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.platform.Grouping;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.MessageType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Convoys (I5) and deferred deliveries (N9), on nine nodes that have been told to save packets, in virtual time. */
class DearPacketsTest {
    private static final ReadPath TWO_LINKS =
            ReadPath.edge(0, ReadPath.NONE.immutable()).immutable();

    /** Far more than a commit takes, and less than one hop of a deferred frame. */
    private static final long PROMPT_NS = 15 * MS;

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(200 * US));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final List<FrameInFlight> sent = new ArrayList<>();
    private final Cluster cluster;
    private final Scope scope;
    private final Ref order;

    /** On nodes that share no group with the order's, so that no frame for them leaves early with replication's. */
    private final List<Integer> remote = new ArrayList<>();

    DearPacketsTest() {
        net.groupings(List.of(Grouping.THRIFTY));
        cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 9);
        assertTrue(world.runUntil(() -> cluster.openShards().length == 9 && cluster.isAtRest(), 60 * SECOND));
        int home = cluster.openShards()[8];
        for (int shard : cluster.openShards())
            if (!cluster.membersOf(home).contains(cluster.leaderOf(shard))) remote.add(shard);
        scope = connect("program");
        order = await(scope.async().allocate(Place.onShard(home), Draft.of(0, 1, 0, 0)));
        await(scope.async().replaceRoot("order", order));
        net.tapSends(sent::add);
        // So that blanks are leased, links are connected, and a follower is known to answer.
        replan(0);
        world.runFor(SECOND);
        for (int i = 0; i < 3; i++) readPlan(scope, order);
    }

    @AfterEach
    void close() {
        assertNull(world.violation());
        cluster.close();
        shadows.close();
    }

    @Test
    void aReadAcrossThreeShardsTakesFourFrames() {
        replanAndSettle(7);
        assertEquals(7, readPlan(scope, order));
        assertEquals(
                List.of(MessageType.PROVISIONAL_READ, MessageType.CONVOY, MessageType.CONVOY, MessageType.CONVOY_REPLY),
                sent.stream()
                        .map(FrameInFlight::type)
                        .filter(type -> type.isReply() || type.name().matches(".*READ|CONVOY.*"))
                        .toList());
    }

    @Test
    void aPlanThatItsHomePostedLongAgoIsReadThereAlone() {
        replan(7);
        world.runFor(5 * SECOND);
        sent.clear();
        assertEquals(7, readPlan(scope, order));
        assertFalse(
                wasSent(MessageType.CONVOY) || wasSent(MessageType.PASSED_READ) || wasSent(MessageType.IMMUTABLE_READ));
    }

    @Test
    void aReadIsAnsweredThoughEveryConvoyIsLost() {
        replanAndSettle(7);
        net.drop(frame -> frame.type() == MessageType.CONVOY);
        long beganNs = world.nowNs();
        assertEquals(7, readPlan(scope, order));
        assertTrue(wasSent(MessageType.CONVOY));
        assertTrue(world.nowNs() - beganNs < 200 * MS);
    }

    @Test
    void aConvoyTurnsBackAtAShardThatDoesNotKnowTheProgram() {
        replanAndSettle(7);
        Scope stranger = connect("stranger");
        Ref found = requireNonNull(await(stranger.async().getRoot("order")));
        for (int i = 0; i < 3; i++) await(stranger.async().getRef(found, 0));
        sent.clear();
        long beganNs = world.nowNs();
        assertEquals(7, readPlan(stranger, found));
        assertTrue(wasSent(MessageType.CONVOY_REPLY) && wasSent(MessageType.IMMUTABLE_READ));
        assertTrue(world.nowNs() - beganNs < 2 * PROMPT_NS);
    }

    @Test
    void aPlanThatIsOnItsWayIsReadWithoutWaitingForIt() {
        replan(7);
        for (long endNs = world.nowNs() + 300 * MS; world.nowNs() < endNs; ) {
            long beganNs = world.nowNs();
            assertEquals(7, readPlan(scope, order));
            assertTrue(world.nowNs() - beganNs < 3 * MS);
        }
    }

    @Test
    void aMutableObjectDoesNotWaitBehindDeferredOnes() {
        Runnable release = net.stall(DearPacketsTest::isDeferred);
        replan(7);
        Ref mutable = publish(Draft.of().longs(8));
        long beganNs = world.nowNs();
        assertEquals(8, await(scope.async().getLong(mutable, 0)));
        assertTrue(world.nowNs() - beganNs < PROMPT_NS);
        release.run();
    }

    @Test
    void objectsThatAreReadAtOnceByHandleStopBeingDeferred() {
        sent.clear();
        assertEquals(1, await(scope.async().getLong(publish(Draft.of().longs(1).immutable()), 0)));
        assertTrue(sent.stream().anyMatch(DearPacketsTest::isDeferred));
        world.runFor(200 * MS);
        sent.clear();
        assertEquals(2, await(scope.async().getLong(publish(Draft.of().longs(2).immutable()), 0)));
        assertFalse(sent.stream().anyMatch(DearPacketsTest::isDeferred));
    }

    @Test
    void objectsArriveThoughEveryDeferredFrameIsLost() {
        net.drop(DearPacketsTest::isDeferred);
        assertEquals(1, await(scope.async().getLong(publish(Draft.of().longs(1).immutable()), 0)));
    }

    private static boolean isDeferred(FrameInFlight frame) {
        return MessageType.of(frame.bytes()[0]) == MessageType.DEFERRED && frame.type() == MessageType.DELIVER;
    }

    private boolean wasSent(MessageType type) {
        return sent.stream().anyMatch(frame -> frame.type() == type);
    }

    private Scope connect(String name) {
        SimulatedProcess process = net.addHost(name, Link.Role.PROGRAM).start(random.split());
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        Scope opened = await(embedded.connected()).scope();
        // Its first review of its links.
        world.runFor(300 * MS);
        return opened;
    }

    private Ref publish(Draft fields) {
        return await(scope.async().transact(tx -> {
            Ref made = tx.create(Place.onShard(remote.getFirst()), fields);
            tx.setRef(order, 0, made);
            return CompletableFuture.completedFuture(made);
        }));
    }

    private void replan(long number) {
        await(scope.async().transact(tx -> {
            Ref leg = tx.create(
                    Place.onShard(remote.getLast()), Draft.of().longs(number).immutable());
            tx.setRef(
                    order,
                    0,
                    tx.create(
                            Place.onShard(remote.getFirst()),
                            Draft.of().refs(leg).immutable()));
            return CompletableFuture.completedFuture(true);
        }));
    }

    /** Its objects are not posted, so the order's shard has no copies of them (X15). */
    private void replanAndSettle(long number) {
        Draft leg = Draft.of().longs(number).immutable();
        Draft route = Draft.of()
                .refs(await(scope.async().allocate(Place.onShard(remote.getLast()), leg)))
                .immutable();
        await(scope.async().setRef(order, 0, await(scope.async().allocate(Place.onShard(remote.getFirst()), route))));
        world.runFor(500 * MS);
        sent.clear();
    }

    private long readPlan(Scope reader, Ref from) {
        View route = requireNonNull(await(reader.async().follow(from, 0, TWO_LINKS)));
        return requireNonNull(route.follow(0)).getLong(0);
    }

    private <T> T await(CompletableFuture<T> call) {
        assertTrue(world.runUntil(call::isDone, 20 * SECOND));
        return assertDoesNotThrow(() -> call.join());
    }
}
