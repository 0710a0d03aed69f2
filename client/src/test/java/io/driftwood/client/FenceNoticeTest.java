package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.frame;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.wire.MessageType;
import org.junit.jupiter.api.Test;

/** T5: a program asks nothing of a shard that may still take writes from those that had expired when it joined. */
class FenceNoticeTest {
    private static final byte[] FENCE = {1, 2, 3};

    private final Stage stage = new Stage(FENCE);
    private final AsyncScope scope = stage.heap.scope().async();

    @Test
    void requestsWaitUntilTheirOwnShardHasTheFence() {
        var unused = scope.getRoot("a");
        assertArrayEquals(FENCE, stage.one(MessageType.FENCE).in().bytes());
        stage.pass(1000);
        assertFalse(stage.take(MessageType.FENCE).isEmpty(), "it is sent until it is answered");
        stage.none(MessageType.READ);

        stage.deliver(1, frame(MessageType.FENCE_ACK, 1));
        stage.one(MessageType.READ);
        var made = scope.allocate(Place.onShard(2), Draft.of());
        assertEquals(2, stage.one(MessageType.FENCE).group());
        stage.none(MessageType.WRITE);
        assertFalse(made.isDone());
    }

    @Test
    void aWriteThatWaitsTooLongForThatIsRefused() {
        var made = scope.allocate(Place.onShard(2), Draft.of());
        stage.pass(5100);
        failure(RefusedException.class, made);
    }
}
