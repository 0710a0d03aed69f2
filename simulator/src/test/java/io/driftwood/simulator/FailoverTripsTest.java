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
import io.driftwood.raft.message.RaftMessageType;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.MessageType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Round trips that a failover does without. {@link PauseTest} measures their sum. */
class FailoverTripsTest {
    private static final int SHARD = 1;

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(5 * MS));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3);
    private final AsyncScope heap;
    private final List<Ref> cells = new ArrayList<>();

    FailoverTripsTest() {
        assertTrue(world.runUntil(() -> cluster.openShards().length == 3 && cluster.isAtRest(), 60 * SECOND));
        SimulatedProcess process = net.addHost("p", Link.Role.PROGRAM).start(random.split());
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        heap = await(embedded.connected()).scope().async();
        for (int shard = 1; shard <= 3; shard++)
            cells.add(await(heap.allocate(Place.onShard(shard), Draft.of().longs(0))));
        for (int round = 0; round < 20; round++) for (Ref cell : cells) await(heap.getLong(cell, 0));
    }

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    @Test
    void aNewLeaderIsFoundWithoutItsAskingAFollower() {
        net.drop(frame -> is(frame, RaftMessageType.READ_INDEX_ACK));
        pause(leaderOf(SHARD));
        // It meets the silence, so that the write is held back until the search has an answer.
        var _ = heap.getLong(cells.getFirst(), 0);
        world.runFor(150 * MS);
        assertTrue(world.runUntil(heap.setLong(cells.getFirst(), 0, 1)::isDone, SECOND));
    }

    @Test
    void oneThatIsAboutToServeTurnsNothingDown() {
        SimulatedHost old = leaderOf(SHARD).host();
        pause(leaderOf(SHARD));
        world.runFor(100 * MS);
        Runnable letCommit = net.stall(frame -> is(frame, RaftMessageType.APPEND_OK));
        List<FrameInFlight> appends = record(frame -> is(frame, RaftMessageType.APPEND) && frame.from() != old);
        var write = heap.setLong(cells.getFirst(), 0, 1);
        assertTrue(world.runUntil(() -> !appends.isEmpty(), SECOND));
        SimulatedHost elected = appends.getFirst().from();
        List<FrameInFlight> refusals = record(frame -> frame.type() == MessageType.REDIRECT
                && frame.group() == SHARD
                && frame.from() == elected
                && frame.to().toString().equals("p"));
        world.runFor(60 * MS);
        assertEquals(List.of(), refusals);

        // But one that can't commit does not keep its callers in the dark.
        world.runFor(100 * MS);
        assertTrue(refusals.size() > 0);
        letCommit.run();
        await(write);
    }

    @Test
    void aWriteGoesToTheWinnerBeforeItsVoterHasHeardFromIt() {
        SimulatedHost old = leaderOf(SHARD).host();
        pause(leaderOf(SHARD));
        var write = heap.setLong(cells.getFirst(), 0, 1);
        world.runFor(100 * MS);
        Runnable letHear = net.stall(frame -> is(frame, RaftMessageType.APPEND));
        // A member that has no leader also asks the others about one, in time.
        net.drop(frame -> is(frame, RaftMessageType.TESTIFIED_REPORT));
        List<FrameInFlight> appends = record(frame -> is(frame, RaftMessageType.APPEND) && frame.from() != old);
        List<FrameInFlight> writes = record(frame -> frame.type() == MessageType.WRITE && frame.to() != old);
        assertTrue(world.runUntil(() -> !appends.isEmpty(), SECOND));
        assertTrue(world.runUntil(() -> !writes.isEmpty(), 40 * MS));
        assertEquals(appends.getFirst().from(), writes.getFirst().to());
        letHear.run();
        await(write);
    }

    @Test
    void theEndOfAMoveIsNoticedWhileAnEarlierLookIsUnanswered() {
        Runnable letMove = net.stall(frame -> frame.type() == MessageType.MOVE);
        var move = heap.migrate(cells.getFirst(), Place.onShard(2));
        world.runFor(100 * MS);
        List<FrameInFlight> late = new ArrayList<>();
        net.stall(frame -> frame.type() == MessageType.PROVISIONAL_REPLY && late.isEmpty() && late.add(frame));
        assertTrue(world.runUntil(() -> !late.isEmpty(), SECOND));
        letMove.run();
        assertTrue(world.runUntil(move::isDone, 45 * MS));
    }

    /** The voter that is first in line lacks the last entry. */
    @Test
    void aVoterThatHasShownItsShortLogIsSentTheRestAtOnce() {
        List<FrameInFlight> asked = record(frame -> is(frame, RaftMessageType.PRE_VOTE));
        Machine leader = leaderOf(SHARD);
        // A rehearsal, in which no pre-vote arrives, shows who is first in line.
        Runnable letAsk = net.drop(frame -> is(frame, RaftMessageType.PRE_VOTE));
        pause(leader);
        assertTrue(world.runUntil(() -> !asked.isEmpty(), SECOND));
        SimulatedHost first = asked.getFirst().from();
        requireNonNull(leader.process()).resume();
        world.runFor(10 * SECOND);
        letAsk.run();
        assertEquals(leader, leaderOf(SHARD));

        net.drop(frame -> is(frame, RaftMessageType.APPEND) && frame.from() == leader.host() && frame.to() == first);
        await(heap.setLong(cells.getFirst(), 0, 1));
        pause(leader);
        List<FrameInFlight> rejections = record(frame -> is(frame, RaftMessageType.APPEND_REJECTED));
        await(heap.setLong(cells.getFirst(), 0, 2));
        assertEquals(List.of(), rejections);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aStoppedLeaderIsNotReliedOnToConfirmAnotherShardsRead(int stopped) {
        pause(leaderOf(stopped));
        await(heap.setLong(cells.get(stopped - 1), 0, 1));
        for (int other = 1; other <= 3; other++) {
            if (other == stopped) continue;
            int shard = other;
            List<FrameInFlight> again = record(frame -> frame.type() == MessageType.READ && frame.group() == shard);
            await(heap.getLong(cells.get(shard - 1), 0));
            assertEquals(List.of(), again);
        }
    }

    private static boolean is(FrameInFlight frame, RaftMessageType type) {
        return frame.type() == MessageType.REPLICATION
                && frame.group() == SHARD
                && frame.body().u8() == type.code();
    }

    private List<FrameInFlight> record(Predicate<FrameInFlight> which) {
        List<FrameInFlight> sent = new ArrayList<>();
        net.tapSends(frame -> {
            if (which.test(frame)) sent.add(frame);
        });
        return sent;
    }

    private Machine leaderOf(int shard) {
        return requireNonNull(cluster.leaderOf(shard));
    }

    private static void pause(Machine machine) {
        requireNonNull(machine.process()).pause();
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 20 * SECOND));
        return future.join();
    }
}
