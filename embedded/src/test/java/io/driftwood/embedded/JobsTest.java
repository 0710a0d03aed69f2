package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.LeaseEndedException;
import io.driftwood.client.LeasedMessage;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.UnreadableMessageException;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Work through channels, with records and blocking calls, as docs/coding/messages.md shows it. */
@WithDriftwood
@Timeout(120)
class JobsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    record Account(long balance) {
        static final Field<Account, Long> BALANCE = Field.of(Account::balance);
    }

    record Payment(List<Handle<Account>> payees, long amount) {}

    record Paid(long amount) {}

    private final Schema ownSchema;
    private final TypedScope scope;
    private final TypedScope hasty;
    private final Ref payments;
    private final Ref receipts;
    private final Handle<Account> account;

    JobsTest(Driftwood heap) {
        ownSchema = Schema.declare(heap, Payment.class, Paid.class);
        scope = ownSchema.in(heap.scope(PATIENCE));
        hasty = ownSchema.in(heap.scope(Duration.ofSeconds(5)));
        payments = scope.raw().openChannel(Place.onShard(1), 1000);
        receipts = scope.raw().openChannel(Place.onShard(2), 1000);
        account = scope.allocate(Place.onShard(3), Account.class, new Account(0));
    }

    @AfterEach
    void close() {
        hasty.close();
        scope.close();
    }

    private void sendPayments(int count) {
        for (int amount = 1; amount <= count; amount++) scope.send(payments, new Payment(List.of(account), amount));
    }

    private boolean payOne() {
        return scope.transact(tx -> {
            Optional<Payment> next = tx.receive(payments, Payment.class, Duration.ZERO);
            next.ifPresent(payment -> {
                for (Handle<Account> payee : payment.payees())
                    tx.set(payee, Account.BALANCE, tx.get(payee).balance() + payment.amount());
                tx.send(receipts, new Paid(payment.amount()));
            });
            return next.isPresent();
        });
    }

    @Test
    void workersThatConflictPayEachPaymentOnce() throws Exception {
        sendPayments(100);
        try (var workers = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> all = new ArrayList<>();
            for (int i = 0; i < 4; i++)
                all.add(workers.submit(() -> {
                    while (payOne()) {}
                }));
            for (Future<?> worker : all) worker.get();
        }
        assertEquals(5050, scope.get(account).balance());
        var paid = scope.lease(receipts, Paid.class, 1000, PATIENCE, PATIENCE);
        assertEquals(100, paid.stream().map(LeasedMessage::message).distinct().count());
        assertEquals(100, paid.size());
    }

    @Test
    void anUnreadableMessageStaysUntilABodySendsItElsewhere() throws Exception {
        scope.send(payments, new Paid(7));
        assertFalse(assertThrows(UnreadableMessageException.class, this::payOne).mayHaveTakenEffect());
        scope.transact(tx -> {
            var unreadable =
                    assertThrows(UnreadableMessageException.class, () -> tx.receive(payments, Payment.class, PATIENCE));
            assertEquals(2, unreadable.taken().attempt());
            tx.raw().send(receipts, unreadable.taken().asDraft());
            return true;
        });
        assertFalse(payOne());
        assertEquals(Optional.of(new Paid(7)), scope.receive(receipts, Paid.class, PATIENCE));
    }

    @Test
    void aBodyThatOnlyCatchesTheExceptionGoesOnAndLeavesTheMessage() throws Exception {
        scope.send(payments, new Paid(7));
        sendPayments(1);
        assertFalse(catchAndCommit().mayHaveTakenEffect());
        assertTrue(payOne());
        assertEquals(Optional.of(new Paid(7)), scope.receive(payments, Paid.class, PATIENCE));
    }

    @Test
    void itsCallerMayStillTakeTheMessage() throws Exception {
        scope.send(payments, new Paid(7));
        scope.raw().send(receipts, catchAndCommit().taken().asDraft());
        assertEquals(Optional.of(new Paid(7)), scope.receive(receipts, Paid.class, PATIENCE));
        assertEquals(Optional.empty(), scope.receive(payments, Paid.class, Duration.ofSeconds(6)));
    }

    @Test
    void onceItsLeaseHasEndedItIsAtTheHeadOfItsChannelAgain() throws Exception {
        scope.send(payments, new Paid(7));
        sendPayments(1);
        assertFalse(catchAndCommit().mayHaveTakenEffect());
        while (scope.raw().read(payments).getLong(0) < 2) Thread.sleep(50);
        assertEquals(Optional.of(new Paid(7)), scope.receive(payments, Paid.class, PATIENCE));
        assertTrue(payOne());
    }

    @Test
    void anUnreadableMessageThatIsLeasedSaysThatItHasNotLeftItsChannel() throws Exception {
        scope.send(payments, new Paid(7));
        var job = scope.lease(payments, Payment.class, PATIENCE, PATIENCE).orElseThrow();
        assertFalse(assertThrows(UnreadableMessageException.class, job::message).mayHaveTakenEffect());
    }

    private UnreadableMessageException catchAndCommit() {
        return hasty.transact(tx ->
                assertThrows(UnreadableMessageException.class, () -> tx.receive(payments, Payment.class, PATIENCE)));
    }

    /** Its constructor stands for any call that decoding makes, such as the read of a list. */
    record Fickle(long number) {
        static final AtomicBoolean REFUSES = new AtomicBoolean();

        Fickle {
            if (REFUSES.getAndSet(false)) throw new RefusedException("not now");
        }
    }

    @Test
    void aReceiveThatIsRefusedHalfWayIsNeitherAcknowledgedNorOvertaken(Driftwood heap) {
        TypedScope same = Schema.declare(heap, Fickle.class).in(heap.scope(PATIENCE));
        Ref jobs = same.raw().openChannel(Place.anywhere(), 4);
        for (int number = 1; number <= 3; number++) same.send(jobs, new Fickle(number));
        same.update(tx -> {
            Fickle.REFUSES.set(true);
            assertThrows(DriftwoodException.class, () -> tx.receive(jobs, Fickle.class, PATIENCE));
        });
        same.update(tx -> {
            assertEquals(
                    1, tx.receive(jobs, Fickle.class, PATIENCE).orElseThrow().number());
            Fickle.REFUSES.set(true);
            assertThrows(RefusedException.class, () -> tx.receive(jobs, Fickle.class, PATIENCE));
            assertEquals(
                    2, tx.receive(jobs, Fickle.class, PATIENCE).orElseThrow().number());
        });
    }

    @Test
    void anUnreadableMessageCanBePassedOnAfterItsScopeHasClosed(Driftwood heap) throws Exception {
        Schema schema = Schema.declare(heap, Paid.class);
        Scope outer = heap.scope(PATIENCE);
        Ref same = outer.redeem(scope.raw().issueTicket(payments, PATIENCE));
        sendPayments(1);
        var unreadable = assertThrows(UnreadableMessageException.class, () -> {
            try (TypedScope brief = schema.in(heap.scope(PATIENCE))) {
                brief.receive(same, Paid.class, PATIENCE);
            }
        });
        outer.send(same, unreadable.taken().asDraft());
        assertTrue(payOne());
        assertFalse(payOne());
    }

    @Test
    void anInterruptEndsATransactionsWaitAndIsKept() {
        Thread.currentThread().interrupt();
        assertEquals(Optional.empty(), scope.transact(tx -> tx.receive(payments, Payment.class, Duration.ofHours(1))));
        assertTrue(Thread.interrupted());
    }

    @Test
    void aBatchIsAcknowledgedWhollyOrNotAtAll() throws Exception {
        sendPayments(3);
        var batch = scope.lease(payments, Payment.class, 10, PATIENCE, PATIENCE);
        assertEquals(new Payment(List.of(account), 3), batch.getLast().message());
        batch.get(1).release();
        var again = scope.lease(payments, Payment.class, PATIENCE, PATIENCE).orElseThrow();
        assertTrue(again.isRepeat() && !batch.getFirst().isRepeat());
        assertThrows(LeaseEndedException.class, () -> scope.acknowledge(batch));
        scope.acknowledge(List.of(batch.getFirst(), again, batch.getLast()));
        assertThrows(LeaseEndedException.class, again::acknowledge);
        assertFalse(payOne());
    }

    @Test
    void aWorkerThatOutstaysItsLeaseChangesNothing() throws Exception {
        sendPayments(1);
        var late = scope.lease(payments, Payment.class, Duration.ofMillis(50), PATIENCE)
                .orElseThrow();
        var inTime = scope.lease(payments, Payment.class, PATIENCE, PATIENCE).orElseThrow();
        assertThrows(LeaseEndedException.class, () -> payAndAcknowledge(late));
        payAndAcknowledge(inTime);
        assertEquals(1, scope.get(account).balance());
    }

    private void payAndAcknowledge(LeasedMessage<Payment> lease) {
        long amount = lease.message().amount();
        scope.transact(tx -> {
            tx.set(account, Account.BALANCE, tx.get(account).balance() + amount);
            tx.acknowledge(lease);
            return true;
        });
    }

    @Test
    void aLeasedMessageStaysUnlessTheBodyAcknowledgesIt() throws Exception {
        scope.send(payments, new Paid(7));
        try (TypedScope brief = ownSchema.scope()) {
            var async = brief.raw().async();
            assertTrue(async.lease(payments, PATIENCE, PATIENCE)
                    .thenCompose(job -> async.transact(_ -> CompletableFuture.completedFuture(job.isPresent())))
                    .join());
        }
        assertEquals(Optional.of(new Paid(7)), scope.receive(payments, Paid.class, Duration.ofSeconds(1)));
    }

    @Test
    void aMessageThatIsTakenAfterItsCommitHasFailedAndItsScopeHasClosedCanBePassedOn() {
        sendPayments(1);
        Ref stock = scope.raw().allocate(Draft.of().longs(0));
        List<UnreadableMessageException> caught = new ArrayList<>();
        try (TypedScope brief = ownSchema.scope()) {
            assertThrows(
                    OutOfBoundsException.class,
                    () -> brief.update(tx -> {
                        caught.add(assertThrows(
                                UnreadableMessageException.class, () -> tx.receive(payments, Paid.class, PATIENCE)));
                        tx.raw().add(stock, 0, 5, 0, 1);
                    }));
        }
        scope.raw().send(payments, caught.getLast().taken().asDraft());
        assertTrue(payOne());
        assertFalse(payOne());
    }

    @Test
    void aMessageWhoseExceptionHasEscapedTheBodyCanNoLongerBeTaken() {
        scope.send(payments, new Paid(7));
        assertThrows(LeaseEndedException.class, assertThrows(UnreadableMessageException.class, this::payOne)::taken);
    }
}
