package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.result;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.message.WatchMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** W3: a leader may forget, so the program keeps telling whoever leads. */
class WaitsTest {
    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Transaction read = read(stage.lend(scope, id(1, 1)));

    @Test
    void aWaitIsRepeatedEverySecondUntilItIsWoken() {
        CompletableFuture<Void> changed = read.untilChanged();
        Sent first = stage.one(MessageType.WATCH);
        stage.pass(1100);
        assertArrayEquals(first.body(), stage.one(MessageType.WATCH).body());
        assertFalse(changed.isDone());
        long token = WatchMessage.read(first.in()).waits().get(0).token();
        stage.deliver(1, frame(MessageType.WAKE, 1).i64(token));
        result(changed);
        stage.pass(5000);
        stage.none(MessageType.WATCH);
    }

    @Test
    void aProgramThatOnlyWaitsFindsANewLeader() {
        var unused = read.untilChanged();
        assertEquals(1, stage.one(MessageType.WATCH).node());
        stage.down.add(1);
        stage.leaders[1] = 2;
        stage.pass(800);
        assertEquals(2, stage.last(MessageType.WATCH).node());
    }

    @Test
    void oneThatIsCancelledIsNotRepeated() {
        CompletableFuture<Void> changed = read.untilChanged();
        stage.one(MessageType.WATCH);
        changed.cancel(false);
        stage.pass(5000);
        stage.none(MessageType.WATCH);
    }

    @Test
    void anExpiryEndsIt() {
        CompletableFuture<Void> changed = read.untilChanged();
        stage.one(MessageType.WATCH);
        stage.deliver(1, frame(MessageType.EXPIRED, 1).i32(Stage.PROGRAM));
        failure(ExpiredException.class, changed);
    }

    @Test
    void waitsShareFramesAndThosePastTheLimitArePolled() {
        List<CompletableFuture<Void>> all = new ArrayList<>();
        for (int i = 0; i <= 65_536; i++) {
            all.add(read.untilChanged());
            if (i % 4096 == 0) stage.turn();
        }
        List<Sent> frames = stage.take(MessageType.WATCH);
        assertTrue(frames.size() < 100);
        assertEquals(
                65_536,
                frames.stream()
                        .mapToInt(sent -> WatchMessage.read(sent.in()).waits().size())
                        .sum());
        stage.pass(1100);
        assertEquals(
                List.of(all.get(65_536)),
                all.stream().filter(CompletableFuture::isDone).toList());
    }

    private Transaction read(Ref object) {
        var committed =
                scope.async().transact(tx -> tx.readAsync(object, ReadPath.NONE).thenApply(view -> tx));
        List<Sent> reads = new ArrayList<>(stage.take(MessageType.READ));
        reads.addAll(stage.take(MessageType.PROVISIONAL_READ));
        stage.reply(reads.get(0), ok(image()));
        return result(committed);
    }
}
