package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.frame;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.BarriersMessage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** X11: a transaction that is expected to write reads with no term check. Node 1 leads, and names the members 22 and 33. */
class UncheckedReadsTest {
    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final Ref object = stage.lend(scope, id(1, 1));

    private void write(Transaction tx) {
        tx.setLong(object, 0, 1);
    }

    @BeforeEach
    void showThatTransactionsWrite() {
        for (int i = 0; i < 4; i++) {
            var done = afterReading(this::write);
            assertTrue(answerTermChecks());
            if (i == 0) stage.reply(stage.one(MessageType.READ), ok(image()));
            else answerProvisionally(ok(image()));
            stage.reply(stage.one(MessageType.WRITE), ok());
            result(done);
        }
    }

    private CompletableFuture<Void> afterReading(Consumer<Transaction> rest) {
        return scope.async().transact(tx -> tx.readAsync(object, ReadPath.NONE).thenRun(() -> rest.accept(tx)));
    }

    /** False if there were none. */
    private boolean answerTermChecks() {
        var checks = stage.take(MessageType.TERM_CHECK);
        for (Sent check : checks)
            stage.deliver(
                    check.node(),
                    frame(MessageType.TERM_CHECK_REPLY, 1)
                            .i64(check.number())
                            .i64(11L * check.node())
                            .i64(Stage.TERM));
        return !checks.isEmpty();
    }

    private void answerProvisionally(Writer outcome) {
        long number = stage.one(MessageType.PROVISIONAL_READ).number();
        Writer reply = frame(MessageType.PROVISIONAL_REPLY, 1)
                .longs(new long[] {22, 33})
                .i64(number);
        stage.deliver(1, reply.raw(outcome.array(), 0, outcome.length()));
    }

    private void answerInALaterTerm() {
        Writer reply = frame(MessageType.REPLY, 1)
                .i64(stage.one(MessageType.PROVISIONAL_READ).number());
        // The term follows the frame's type and group.
        Bytes.putI64(reply.array(), 3, Stage.TERM + 1);
        stage.deliver(1, reply.raw(ok().array(), 0, ok().length()));
    }

    @Test
    void oneThatWritesAsksNoFollower() {
        commitWithNoTermCheck();
    }

    private void commitWithNoTermCheck() {
        var done = afterReading(this::write);
        answerProvisionally(ok(image()));
        stage.reply(stage.one(MessageType.WRITE), ok());
        result(done);
        stage.none(MessageType.TERM_CHECK);
    }

    @Test
    void theTermIsCheckedOnceAfterEachReportBeforeAnyReferenceIsTaken() {
        askForReport(1);
        expectOneTermCheck();
    }

    @Test
    void theTermThatTheCoordinatorNamesNeedsNoCheckUntilTheNextReport() {
        nameTerm(1, Stage.TERM);
        askForReport(1);
        commitWithNoTermCheck();
        askForReport(2);
        expectOneTermCheck();
    }

    @Test
    void aLeaderOfAnEarlierTermThanThatIsChecked() {
        nameTerm(1, Stage.TERM + 1);
        askForReport(1);
        expectOneTermCheck();
    }

    private void nameTerm(long cycle, long term) {
        stage.deliver(1, new BarriersMessage(cycle, new int[] {1}, new long[] {term}).frame(new Writer(), 0));
    }

    private void askForReport(long cycle) {
        Writer roots = frame(MessageType.ROOTS, 0).i64(cycle);
        OutageBoundary.NONE.write(roots);
        stage.deliver(1, roots.ints(new int[] {1, 2, 3}));
    }

    private void expectOneTermCheck() {
        var unused = afterReading(this::write);
        answerProvisionally(ok(image(id(2, 1))));
        stage.none(MessageType.WRITE);
        assertTrue(answerTermChecks());
        stage.reply(stage.one(MessageType.WRITE), ok());
        commitWithNoTermCheck();
    }

    @Test
    void oneThatOnlyReadsAfterAllConfirmsItsLeaderAfterwardsAndTheNextChecksAtOnce() {
        var done = afterReading(tx -> {});
        answerProvisionally(ok(image()));
        assertFalse(done.isDone());
        answerProvisionally(ok());
        assertFalse(done.isDone());
        assertTrue(answerTermChecks());
        result(done);
        var unused = afterReading(this::write);
        assertTrue(answerTermChecks());
    }

    @Test
    void anExceptionThatADeposedLeadersAnswerLedToNeverReachesTheCaller() {
        var done = scope.async()
                .transactOnce(tx -> tx.readAsync(object, ReadPath.NONE).thenRun(() -> {
                    throw new IllegalStateException();
                }));
        answerProvisionally(ok(image()));
        answerInALaterTerm();
        assertFalse(done.isDone());
        stage.reply(stage.one(MessageType.PROVISIONAL_READ), outcome(Outcome.CONFLICT));
        failure(ConflictException.class, done);
    }

    @Test
    void aRefusalIsBelievedOnlyOnceItIsConfirmed() {
        var done = afterReading(this::write);
        answerProvisionally(outcome(Outcome.FREED, object.id()));
        answerProvisionally(outcome(Outcome.FREED, object.id()));
        assertFalse(done.isDone());
        assertTrue(answerTermChecks());
        failure(FreedException.class, done);
    }

    @Test
    void aSecondAttemptChecksTheTerm() {
        var unused = afterReading(this::write);
        answerProvisionally(ok(image()));
        stage.reply(stage.one(MessageType.WRITE), outcome(Outcome.CONFLICT));
        stage.pass(1);
        assertTrue(answerTermChecks());
    }

    @Test
    void aPlainReadInTheSameFrameIsStillConfirmed() {
        var unused = afterReading(this::write);
        var plain = scope.async().getLong(object, 0);
        Writer second = outcome(Outcome.OK, 7);
        answerProvisionally(ok(image()).raw(second.array(), 0, second.length()));
        assertFalse(plain.isDone());
        assertTrue(answerTermChecks());
        assertEquals(7, result(plain));
    }

    @Test
    void aReadThatOutlastsItsTransactionIsConfirmedToo() {
        var read = result(scope.async()
                        .transactOnce(tx -> completedFuture(List.of(tx.readAsync(object, ReadPath.NONE)))))
                .get(0);
        answerProvisionally(ok(image()));
        assertFalse(read.isDone());
        answerInALaterTerm();
        failure(RefusedException.class, read);
    }
}
