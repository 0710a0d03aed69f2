package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.MessageType;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Promise 4: the client holds no channel, and no message, for a receive that is gone. */
class AbandonedReceiveTest {
    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3);
    private final Driftwood heap = connect();

    private Driftwood connect() {
        assertTrue(world.runUntil(() -> cluster.openShards().length == 3, 10 * SECOND));
        SimulatedProcess process = net.addHost("program", Link.Role.PROGRAM).start(random.split());
        Options options = Options.seeds(cluster.seeds()).deadline(Duration.ofMinutes(2));
        var embedded = Driftwood.embed(options, process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return await(embedded.connected());
    }

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    /** A request with a channel of its own for the answer. The asker gives up, and the answer comes just afterwards. */
    @Test
    void aChannelThatNothingReachesIsGarbageThoughItsLastReceiveWasGivenUp() {
        Scope asker = heap.scope();
        Scope answerer = heap.scope();
        Ref channel = await(asker.async().openChannel(Place.onShard(1), 1));
        Ref answerersChannel = answerer.keep(channel);
        Ref answer = await(answerer.async().allocate(Place.onShard(2), Draft.of()));
        var receive = asker.async().receive(channel, Duration.ofMinutes(1));
        world.runFor(20 * MS);
        receive.cancel(false);
        asker.close();
        world.runFor(20 * MS);
        await(answerer.async().send(answerersChannel, new byte[0], answer));
        answerer.close();

        passCycles(10);
        assertFalse(shadows.contains(channel.id()), "no scope is open, and there is no root: the channel is garbage");
        assertFalse(shadows.contains(answer.id()), "and so is what was sent to it");
    }

    /** The same, but the answer is there already, and is taken as the asker gives up. */
    @Test
    void soIsOneWhoseMessageWasTakenForNobody() {
        Scope asker = heap.scope();
        Scope answerer = heap.scope();
        Ref channel = await(asker.async().openChannel(Place.onShard(1), 1));
        Ref answerersChannel = answerer.keep(channel);
        Ref answer = await(answerer.async().allocate(Place.onShard(2), Draft.of()));
        await(answerer.async().send(answerersChannel, new byte[0], answer));
        var receive = asker.async().receive(channel, Duration.ofMinutes(1));
        Runnable release = net.stall(frame -> frame.type() == MessageType.REPLY);
        world.runFor(20 * MS);
        receive.cancel(false);
        asker.close();
        release.run();
        answerer.close();

        passCycles(10);
        assertFalse(shadows.contains(channel.id()), "no scope is open, and there is no root: the channel is garbage");
        assertFalse(shadows.contains(answer.id()), "and so is what was sent to it");
    }

    private void passCycles(int count) {
        long goal = cluster.fullCycles() + count;
        assertTrue(world.runUntil(() -> cluster.fullCycles() >= goal, 100 * SECOND));
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 30 * SECOND), () -> "no outcome: " + world.violation());
        return future.join();
    }
}
