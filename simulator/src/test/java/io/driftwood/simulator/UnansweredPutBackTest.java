package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.UnreturnedMessagesException;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.MessageType;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Promise 10, for a message that went back as its client closed, with no word of that in the 30 s of the close. */
class UnansweredPutBackTest extends ThreeNodeCase {
    private final Driftwood heap = connectOnceOpen(Duration.ofMinutes(2));

    UnansweredPutBackTest() {
        super(Tuning.PRODUCTION, MS);
    }

    @Test
    @KnownBug("may-be-back")
    void itIsInTheChannelOrHandedOverButNotBoth() {
        var scope = heap.scope().async();
        Ref channel = await(scope.openChannel(Place.onShard(1), 1));
        await(scope.setRoot("channel", channel));
        await(scope.send(channel, Draft.of().longs(1)));
        Runnable answerTake = net.stall(frame -> frame.type() == MessageType.REPLY);
        var receive = scope.receive(channel, Duration.ofMinutes(1));
        world.runFor(20 * MS);
        receive.cancel(false);
        answerTake.run();
        world.runFor(5 * MS);
        var _ = net.drop(frame -> frame.type() == MessageType.REPLY);

        var thrown = heap.closeAsync().handle((_, failure) -> failure == null ? null : failure.getCause());
        world.runUntil(thrown::isDone, 60 * SECOND);
        int handedOver = thrown.getNow(null) instanceof UnreturnedMessagesException e
                ? e.messages().size()
                : 0;
        long length = shadows.firstLong(channel.id());
        assertEquals(1, handedOver + length, handedOver + " handed over, and " + length + " in the channel");
    }
}
