package io.driftwood.client;

import static io.driftwood.client.Stage.failure;
import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.image;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.outcome;
import static io.driftwood.client.Stage.result;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Stage.Sent;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** How an attempt ends when its body, or what it has read, is wrong. */
class TransactionFailuresTest {
    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();
    private final AsyncScope async = scope.async();
    private final Ref a = stage.lend(scope, id(1, 1));
    private final Ref b = stage.lend(scope, id(2, 1));

    private CompletableFuture<Boolean> once(Consumer<Transaction> body) {
        return async.transactOnce(tx -> {
            body.accept(tx);
            return completedFuture(true);
        });
    }

    /** Reads a and b, which come in two replies, and then goes on. */
    private CompletableFuture<Void> afterReadingBoth(Consumer<Transaction> rest) {
        var attempt = async.transactOnce(
                tx -> CompletableFuture.allOf(tx.readAsync(a, ReadPath.NONE), tx.readAsync(b, ReadPath.NONE))
                        .thenRun(() -> rest.accept(tx)));
        for (Sent read : stage.take(MessageType.READ)) stage.reply(read, ok(image()));
        return attempt;
    }

    private void answerWrite(int shard, Writer outcome) {
        Sent write = stage.one(MessageType.WRITE);
        assertEquals(shard, write.group());
        stage.reply(write, outcome);
    }

    @Test
    void aBodyThatHasSpentItsDeadlineIsToldSo() {
        CompletableFuture<Void> thinking = new CompletableFuture<>();
        var attempt = stage.heap
                .scope(Duration.ofSeconds(1))
                .async()
                .transact(tx -> thinking.thenCompose(done -> tx.readAsync(a, ReadPath.NONE)));
        stage.pass(995);
        thinking.complete(null);
        stage.pass(100);
        String why = String.valueOf(failure(RefusedException.class, attempt).getMessage());
        assertTrue(why.contains("used up its own deadline"), why);
    }

    /** Promise 5. */
    @Test
    void aScopeOfManyTransactionsIsLetGoOverSeveralTurns() {
        List<Ref> copies = new ArrayList<>();
        HandleOwner many = HandleOwner.scoped(a.owner.engine);
        for (int i = 0; i < 10_000; i++) {
            HandleOwner attempt = many.forAttempt();
            copies.add(attempt.copy(a.owner, a.id()));
            many.adopt(attempt);
        }
        stage.turn();
        many.close();
        assertTrue(copies.stream().allMatch(copy -> copy.owner.isClosed()));
        stage.turn();
        assertTrue(copies.stream().anyMatch(copy -> !copy.owner.rootSet.isReleased()));
        stage.pass(1);
        assertTrue(copies.stream().allMatch(copy -> copy.owner.rootSet.isReleased()));
    }

    private static Writer error(Outcome outcome) {
        return new Writer().code(outcome).bytes(new Writer().string("no").toArray());
    }

    /** X9. The lock may be stuck, and a claim on the other object would hold up its users for as long. */
    @Test
    void aWriteThatWaitsClaimsOnlyWhatItFoundLocked() {
        Ref compared = stage.lend(scope, id(1, 2));
        var unused = scope.batch().expectLong(compared, 0, 0).setLong(a, 0, 1).commitAsync();
        for (int tries = 0; tries < 2; tries++) {
            answerWrite(1, outcome(Outcome.LOCKED, 0, a.id()));
            stage.pass(2);
        }
        answerWrite(1, outcome(Outcome.LOCKED, 0, a.id()));
        Reader claim = Reader.of(stage.one(MessageType.WRITE).requests().get(0));
        assertEquals(Op.CLAIM, Op.read(claim));
        claim.skip(2 * Long.BYTES + Short.BYTES);
        assertEquals(1, claim.i32());
        assertEquals(a.id(), claim.i64());
    }

    /** The participant refuses the write before the home has said that a, which led the body to make it, is stale. */
    @Test
    void x8AShardsErrorCountsOnlyIfTheBodySawOneInstant() {
        Consumer<Transaction> writes = tx -> {
            tx.setBytes(a, 0, new byte[1]);
            tx.setLong(b, 5, 1);
        };
        for (Outcome error : List.of(Outcome.BAD_ARGUMENT, Outcome.WRONG_TYPE)) {
            var doomed = afterReadingBoth(writes);
            answerWrite(2, error(error));
            answerWrite(2, outcome(Outcome.CONFLICT));
            failure(ConflictException.class, doomed);
        }
        var sound = afterReadingBoth(writes);
        answerWrite(2, error(Outcome.BAD_ARGUMENT));
        answerWrite(2, ok());
        answerWrite(1, ok());
        failure(BadArgumentException.class, sound);
    }

    @Test
    void x8OnlyReadingsAreValidatedAfterAnException() {
        var attempt = once(tx -> {
            tx.expectType(a, 7);
            throw new IllegalStateException();
        });
        stage.none(MessageType.READ);
        failure(IllegalStateException.class, attempt);
    }

    @Test
    void aPlainCallRefusesAnObjectThatIsNotCommitted() {
        var attempt = once(tx -> {
            Ref made = tx.create(Draft.of());
            assertThrows(BadArgumentException.class, () -> async.setRoot("orders", made));
            assertThrows(BadArgumentException.class, () -> async.replaceRoot("orders", made));
            assertThrows(BadArgumentException.class, () -> async.compareAndSetRoot("orders", a, made));
            assertThrows(BadArgumentException.class, () -> async.migrate(a, Place.near(made)));
            throw new IllegalStateException();
        });
        failure(IllegalStateException.class, attempt);
        stage.none(MessageType.WRITE);
    }

    @Test
    void aPlaceNearANewObjectOutlivesItsTransaction() {
        List<Place> places = new ArrayList<>();
        var first = once(tx -> {
            tx.create(Place.onShard(2), Draft.of());
            places.add(Place.near(tx.create(Place.onShard(2), Draft.of())));
        });
        stage.grantBlanks();
        answerWrite(2, ok());
        result(first);
        var second = once(tx -> tx.create(places.get(0), Draft.of()));
        answerWrite(2, ok());
        result(second);
    }

    /** As one written in Kotlin may. */
    @Test
    void aBodyThatThrowsACheckedExceptionLetsGoOfItsHandles() {
        List<Ref> made = new ArrayList<>();
        var attempt = once(tx -> {
            made.add(tx.create(Draft.of()));
            TransactionFailuresTest.<RuntimeException>sneak(new IOException());
        });
        failure(IOException.class, attempt);
        assertFalse(made.get(0).isHeld());
    }

    private static <E extends Throwable> void sneak(Throwable thrown) throws E {
        throw (E) thrown;
    }

    @Test
    void aBodyThatThrowsAnEmptyWrapperDoesNotCommit() {
        var attempt = once(tx -> {
            tx.setLong(a, 0, 1);
            throw new CompletionException("half done", null);
        });
        stage.none(MessageType.WRITE);
        assertThrows(CompletionException.class, () -> result(attempt));
    }

    @Test
    void r6ABodyThatOutlastsTheDeadlineIsRefusedAndNotLeftUnknown() {
        var attempt = once(tx -> {
            tx.setLong(a, 0, 1);
            stage.stall(6000);
        });
        stage.pass(20);
        failure(RefusedException.class, attempt);
        stage.none(MessageType.WRITE);
    }

    @Test
    void anAbortFollowsAnUnansweredPrepareAtOnceAndOnlyOnce() {
        var attempt = once(tx -> {
            tx.setLong(a, 0, 1);
            tx.setLong(b, 0, 1);
        });
        Sent prepare = stage.one(MessageType.WRITE);
        stage.pass(6000);
        failure(RefusedException.class, attempt);
        Sent abort = stage.last(MessageType.WRITE);
        assertEquals(prepare.group(), abort.group());
        assertEquals(RequestKind.ABORT.code(), abort.requests().get(0)[0]);
        stage.reply(prepare, ok());
        stage.none(MessageType.WRITE);
    }

    @Test
    void oneThatIsTooLargeTakesNoBlanks() {
        Draft large = Draft.of().bytes(new byte[1 << 20]);
        var attempt = once(tx -> {
            tx.setLong(a, 0, 1);
            for (int i = 0; i < 4; i++) tx.create(Place.onShard(2), large);
        });
        stage.none(MessageType.WRITE);
        failure(BadArgumentException.class, attempt);
    }

    @Test
    void aBodyThatNeverEndsIsRefusedAndHoldsNothing() {
        List<Ref> kept = new ArrayList<>();
        var attempt = async.transact(tx -> {
            kept.add(tx.keep(a));
            return new CompletableFuture<Void>();
        });
        stage.pass(4999);
        assertFalse(attempt.isDone());
        stage.pass(201);
        failure(RefusedException.class, attempt);
        assertTrue(kept.get(0).owner.rootSet.isReleased());
    }

    @Test
    void anErrorInTheStepsAfterTheBodyLeavesTheTransactionItsTrueOutcome() {
        for (boolean writes : List.of(false, true)) {
            var attempt = async.transact(tx -> {
                tx.deferred(null, Overflowing.class, Overflowing::new);
                if (writes) tx.setLong(a, 0, 1);
                return completedFuture(true);
            });
            if (writes) answerWrite(1, ok());
            assertTrue(result(attempt));
        }
    }

    private static final class Overflowing implements Deferred {
        @Override
        public CompletableFuture<Void> flush() {
            return completedFuture(null);
        }

        @Override
        public void committed() {
            throw new StackOverflowError();
        }
    }

    @Test
    void x8AFieldThatWasMissingOnlyForAWhileIsAConflict() {
        var attempt = afterReadingBoth(tx -> {
            tx.setBytes(a, 0, new byte[1]);
            tx.setBytes(b, 0, new byte[1]);
        });
        byte[] why = new Writer().string(b + " has no byte field 0: it has 0").toArray();
        answerWrite(2, new Writer().code(Outcome.BAD_ARGUMENT).bytes(why));
        stage.reply(stage.one(MessageType.READ), ok(image()));
        failure(ConflictException.class, attempt);
    }
}
