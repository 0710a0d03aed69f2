package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.result;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.wire.Bottleneck;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ReplyHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A1 and A5: what a program sends, given what a shard's replies say. */
class CreditWindowTest {
    private static final int VALUE_BYTES = 1000;

    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref object = stage.lend(scope, id(1, 1));

    @Test
    void withNoCreditOneRequestGoesAtATime() {
        grant(0);
        for (int i = 0; i < 3; i++) {
            var unused = write();
        }
        for (int i = 0; i < 3; i++) {
            Stage.Sent sent = stage.one(MessageType.WRITE);
            assertEquals(1, sent.requests().size());
            answer(sent, 0);
        }
    }

    @Test
    void asManyGoAsThereIsCreditFor() {
        grant(3 * VALUE_BYTES);
        for (int i = 0; i < 10; i++) {
            var unused = write();
        }
        Stage.Sent first = stage.one(MessageType.WRITE);
        assertEquals(3, first.requests().size());
        answer(first, 100 * VALUE_BYTES);
        assertEquals(7, stage.one(MessageType.WRITE).requests().size());
    }

    @Test
    void aWriteThatNeverHadCreditIsRefusedAndNotUnknown() {
        grant(0);
        var sent = write();
        var held = write();
        stage.pass(6000);
        failure(OutcomeUnknownException.class, sent);
        failure(RefusedException.class, held);
    }

    @Test
    void readsNeedNoneOfTheWritesCredit() {
        grant(0);
        var unused = List.of(write(), write());
        var read = scope.async().getLong(object, 0);
        stage.reply(stage.one(MessageType.READ), Stage.outcome(Outcome.OK, 6));
        assertEquals(6, result(read));
    }

    /** Commits at other shards would wait behind this one's queue. */
    @Test
    void norDoesARefillOfBlanks() {
        Ref elsewhere = stage.lend(scope, id(2, 1));
        grant(0);
        var unused = List.of(write(), write());
        stage.one(MessageType.WRITE);
        var linked = scope.async().transactOnce(tx -> {
            tx.setRef(elsewhere, 0, tx.create(Place.onShard(1), Draft.of()));
            return CompletableFuture.completedFuture(true);
        });
        List<byte[]> passed = stage.one(MessageType.WRITE).requests();
        assertEquals(List.of(true), passed.stream().map(Stage::isLease).toList());
        assertFalse(linked.isDone());
    }

    /** A3. The calls that came due meanwhile are made all at once, behind one that seems to have waited for long. */
    @Test
    void aProgramThatHasStoodStillIsNotOverloaded() {
        grant(0);
        var unused = List.of(write(), write(), write());
        stage.pass(100);
        stage.stall(1500);
        answer(stage.one(MessageType.WRITE), 0);
        stage.pause(0);
        List<CompletableFuture<Void>> due = new ArrayList<>();
        for (int i = 0; i < 10; i++, stage.pass(10)) due.add(write());
        assertEquals(0, due.stream().filter(CompletableFuture::isDone).count());
    }

    @Test
    void aWriteThatTheLeaderHasIsNotSentAgain() {
        var unused = write();
        stage.lastTaken = stage.one(MessageType.WRITE).number();
        stage.pass(4000);
        stage.none(MessageType.WRITE);
    }

    @Test
    void aWriteWhoseReplyWasLostIs() {
        var unused = write();
        stage.lastTaken = stage.one(MessageType.WRITE).number();
        stage.pass(1000);
        stage.lastRun = stage.lastTaken;
        stage.pass(100);
        assertEquals(stage.lastRun, stage.one(MessageType.WRITE).number());
    }

    @Test
    void aTransactionsMessageThatWaitsForCreditIsNotPassedByALaterSend() {
        Ref channel = stage.lend(scope, id(1, 2));
        Stage.Sent inFlight = runOutOfCreditWithBlanksFor(channel);
        var unused = List.of(sendBy(channel, tx -> {}), scope.async().send(channel, new byte[1]));
        stage.none(MessageType.WRITE);

        answer(inFlight, Stage.CREDIT_BYTES);
        assertEquals(List.of("COMMIT", "batch"), kindsSent());
    }

    @Test
    void norByALaterDecisionThatSends() {
        Ref channel = stage.lend(scope, id(1, 2));
        Ref elsewhere = stage.lend(scope, id(2, 1));
        Stage.Sent inFlight = runOutOfCreditWithBlanksFor(channel);
        var unused = List.of(sendBy(channel, tx -> {}), sendBy(channel, tx -> tx.setLong(elsewhere, 0, 1)));
        stage.reply(stage.one(MessageType.WRITE), Stage.ok());
        stage.none(MessageType.WRITE);

        answer(inFlight, Stage.CREDIT_BYTES);
        assertEquals(List.of("COMMIT", "DECIDE"), kindsSent());
    }

    private Stage.Sent runOutOfCreditWithBlanksFor(Ref channel) {
        var first = sendBy(channel, tx -> {});
        stage.grantBlanks();
        answer(stage.one(MessageType.WRITE), 0);
        result(first);
        var unused = write();
        return stage.one(MessageType.WRITE);
    }

    private CompletableFuture<Boolean> sendBy(Ref channel, Consumer<Transaction> rest) {
        return scope.async().transactOnce(tx -> {
            tx.send(channel, Draft.of());
            rest.accept(tx);
            return CompletableFuture.completedFuture(true);
        });
    }

    private List<String> kindsSent() {
        return stage.take(MessageType.WRITE).stream()
                .flatMap(frame -> frame.requests().stream())
                .filter(request -> !Stage.isLease(request))
                .map(request -> Objects.toString(RequestKind.read(Reader.of(request)), "batch"))
                .toList();
    }

    private CompletableFuture<Void> write() {
        return scope.async().setBytes(object, 0, new byte[VALUE_BYTES]);
    }

    private void grant(int creditBytes) {
        var unused = write();
        answer(stage.one(MessageType.WRITE), creditBytes);
    }

    private void answer(Stage.Sent sent, int creditBytes) {
        Writer reply = frame(MessageType.REPLY, 1).i64(sent.number());
        sent.requests().forEach(request -> reply.code(Outcome.OK).i32(0));
        new ReplyHeader()
                .set(Stage.TERM, Milestone.NONE)
                .granting(creditBytes, Bottleneck.NONE)
                .stamp(reply);
        stage.deliver(1, reply);
    }
}
