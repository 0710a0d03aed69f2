package io.driftwood.client;

import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ReplyHeader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R2: when a program believes a provisional reply. Node 1 leads in term 5, and names the members 22 and 33. */
class ClientReadQuorumTest {
    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref object = stage.lend(scope, id(1, 1));
    private CompletableFuture<Long> read;
    private long number;

    @BeforeEach
    void haveAProvisionalReply() {
        var first = scope.async().getLong(object, 0);
        Stage.Sent confirmed = stage.one(MessageType.READ);
        answerTermCheck(confirmed.number(), 22, 5);
        stage.deliver(
                3,
                frame(MessageType.TERM_CHECK_REPLY, 1)
                        .i64(confirmed.number())
                        .i64(33)
                        .i64(5));
        stage.take(MessageType.TERM_CHECK);
        stage.reply(confirmed, outcome(Outcome.OK, 6));
        assertEquals(6, result(first));

        read = scope.async().getLong(object, 0);
        number = stage.one(MessageType.PROVISIONAL_READ).number();
        Writer value = outcome(Outcome.OK, 7);
        Writer reply = frame(MessageType.PROVISIONAL_REPLY, 1)
                .longs(new long[] {22, 33})
                .i64(number);
        stage.deliver(1, reply.raw(value.array(), 0, value.length()));
        assertFalse(read.isDone(), "the term check for the first read is too early");
    }

    private void answerTermCheck(long frame, long incarnation, long term) {
        stage.deliver(
                2,
                frame(MessageType.TERM_CHECK_REPLY, 1)
                        .i64(frame)
                        .i64(incarnation)
                        .i64(term));
    }

    @Test
    void aNamedMemberInTheSameTermConfirmsIt() {
        answerTermCheck(number, 22, 5);
        assertEquals(7, result(read));
    }

    @Test
    void theOtherFollowerIsAskedWhenTheFirstStandsStill() {
        assertEquals(2, stage.one(MessageType.TERM_CHECK).node());
        stage.pass(1);
        Stage.Sent second = stage.one(MessageType.TERM_CHECK);
        assertEquals(List.of(3, number), List.of(second.node(), second.number()));
        stage.deliver(
                3, frame(MessageType.TERM_CHECK_REPLY, 1).i64(number).i64(33).i64(5));
        assertEquals(7, result(read));
    }

    @Test
    void theOtherIsNotTroubledWhenTheFirstAnswers() {
        stage.one(MessageType.TERM_CHECK);
        answerTermCheck(number, 22, 5);
        stage.pass(1);
        assertEquals(List.of(), stage.take(MessageType.TERM_CHECK));
    }

    @Test
    void aLaterTermDoesNot() {
        answerTermCheck(number, 22, 6);
        assertFalse(read.isDone());
    }

    @Test
    void aMemberThatTheLeaderDidNotNameDoesNotAndTheLeaderIsAskedInstead() {
        stage.reply(askedToConfirm(), outcome(Outcome.OK));
        assertEquals(7, result(read));
    }

    @Test
    void aLeaderOfALaterTermDoesNotAndTheReadIsSentAgain() {
        Stage.Sent asked = askedToConfirm();
        Writer reply =
                frame(MessageType.REPLY, 1).i64(asked.number()).code(Outcome.OK).i32(0);
        new ReplyHeader().set(Stage.TERM + 1, Milestone.NONE).stamp(reply);
        stage.deliver(1, reply);
        assertFalse(read.isDone());
        assertEquals(number, stage.one(MessageType.READ).number());
    }

    private Stage.Sent askedToConfirm() {
        answerTermCheck(number, 23, 4);
        assertFalse(read.isDone());
        stage.pass(20);
        return stage.one(MessageType.READ);
    }
}
