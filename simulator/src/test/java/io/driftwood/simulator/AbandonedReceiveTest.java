package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.wire.MessageType;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Promise 4: the client holds no channel, and no message, for a receive that is gone. */
class AbandonedReceiveTest extends ThreeNodeCase {
    private final Driftwood heap = connectOnceOpen(Duration.ofMinutes(2));

    AbandonedReceiveTest() {
        super(Tuning.PRODUCTION, MS);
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
}
