package io.driftwood.client;

import static io.driftwood.client.Stage.absent;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.PassedReplyMessage;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** I4. A read has gone to shard 1, which is far away, and whose object points to an immutable one on shard 2. */
class PassedRepliesTest {
    private static final long REMOTE = id(2, 7);

    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final CompletableFuture<View> read;
    private final Stage.Sent first;

    PassedRepliesTest() {
        lendSlowly(id(2, 1));
        read = scope.async().read(lendSlowly(id(1, 1)), ReadPath.edge(0, ReadPath.NONE.immutable()));
        first = stage.one(MessageType.READ);
    }

    private Ref lendSlowly(long id) {
        var made = scope.async().allocate(Place.onShard(Refs.shard(id)), Draft.of());
        Stage.Sent write = stage.one(MessageType.WRITE);
        stage.stall(2);
        stage.reply(write, outcome(Outcome.OK, id));
        return result(made);
    }

    private void firstShardAnswers() {
        stage.stall(2);
        stage.reply(first, ok(image(REMOTE), absent(REMOTE)));
    }

    private void secondShardAnswers(long target, Writer outcome) {
        byte[] requests = new Writer()
                .bytes(new Writer().code(Op.READ).i64(target).toArray())
                .toArray();
        stage.deliver(
                2, new PassedReplyMessage(requests).frame(new Writer(), 2).raw(outcome.array(), 0, outcome.length()));
    }

    private void assertRead() {
        assertEquals(REMOTE, requireNonNull(result(read).follow(0)).id());
    }

    @Test
    void theSecondShardIsNotAsked() {
        firstShardAnswers();
        secondShardAnswers(REMOTE, ok(image()));
        assertRead();
        stage.pass(50);
        stage.none(MessageType.IMMUTABLE_READ);
    }

    @Test
    void itsAnswerMayComeFirst() {
        secondShardAnswers(REMOTE, ok(image()));
        assertFalse(read.isDone());
        firstShardAnswers();
        assertRead();
    }

    @Test
    void withoutTheRightAnswerTheProgramAsksForItself() {
        firstShardAnswers();
        secondShardAnswers(id(2, 8), ok(image()));
        stage.none(MessageType.IMMUTABLE_READ);
        stage.pass(5);
        stage.reply(stage.one(MessageType.IMMUTABLE_READ), ok(image()));
        assertRead();
    }

    @Test
    void aWrongHintBringsAConfirmedReadAtOnce() {
        firstShardAnswers();
        secondShardAnswers(REMOTE, outcome(Outcome.UNCONFIRMED));
        stage.reply(stage.one(MessageType.READ), ok(image()));
        assertRead();
    }
}
