package com.example.freight;

import io.driftwood.client.ExpiredException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.UnreadableMessageException;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.stereotype.Service;

/**
 * A queue of jobs: the scans that terminals have handed in without waiting for them to be recorded. Every instance works on it. A job
 * leaves the queue in the very transaction that does it, so none is lost or done twice, whichever instance is killed. One that
 * cannot be done is moved to a second channel, for an operator to look at, since it would otherwise hold up all the rest.
 */
@Service
class ScanInbox implements AutoCloseable {
    static final String ROOT = "scan-inbox";
    static final String SET_ASIDE = "scans-set-aside";

    private static final Logger LOG = LoggerFactory.getLogger(ScanInbox.class);
    private static final int CAPACITY = 100_000;
    private static final Duration WAIT = Duration.ofSeconds(10);
    private static final Duration PAUSE = Duration.ofMillis(200);

    record Job(UUID shipment, Scan scan) {
        Job {
            if (shipment == null || scan == null) throw new IllegalArgumentException("it needs a shipment and a scan");
        }
    }

    private final Schema schema;
    private final Shipments shipments;
    private final Thread worker;

    // Only the worker uses these: the job that it has begun, and the latest that it could not do.
    private Job begun;
    private Job failed;

    ScanInbox(Schema schema, Shipments shipments) {
        this.schema = schema;
        this.shipments = shipments;
        try (TypedScope scope = schema.scope()) {
            // Only the first instance's channel is kept.
            for (String name : List.of(ROOT, SET_ASIDE))
                scope.raw().compareAndSetRoot(name, null, scope.raw().openChannel(Place.anywhere(), CAPACITY));
        }
        worker = Thread.startVirtualThread(this::work);
    }

    void add(Job job) {
        try (TypedScope scope = schema.scope()) {
            scope.send(scope.raw().getRoot(ROOT), job);
        }
    }

    private void work() {
        while (!Thread.currentThread().isInterrupted()) {
            begun = null;
            try (TypedScope scope = schema.scope()) {
                Ref inbox = scope.raw().getRoot(ROOT);
                scope.transact(tx -> doNext(tx, inbox)).ifPresent(LOG::warn);
                failed = null;
            } catch (RefusedException | OutcomeUnknownException | ExpiredException outage) {
                // Unless it has been done, the job is still in the queue.
                LockSupport.parkNanos(PAUSE.toNanos());
            } catch (RuntimeException e) {
                // It may be the commit that has failed, so this cannot be caught inside the transaction.
                LOG.error("a scan could not be recorded", e);
                failed = begun;
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    /** Returns a warning, if there is one to log once the transaction has committed. */
    private Optional<String> doNext(TypedTransaction tx, Ref inbox) {
        try {
            begun = tx.receive(inbox, Job.class, WAIT).orElse(null);
        } catch (UnreadableMessageException e) {
            tx.raw().send(tx.raw().getRoot(SET_ASIDE), e.taken().asDraft());
            return Optional.of("set aside a job that cannot be read: " + e.getCause());
        }
        if (begun == null) return Optional.empty();
        if (begun.equals(failed)) {
            tx.send(tx.raw().getRoot(SET_ASIDE), begun);
            return Optional.of("set aside a scan of " + begun.shipment());
        }
        if (shipments.record(tx, begun.shipment(), begun.scan())) return Optional.empty();
        return Optional.of("dropped a scan of " + begun.shipment() + ", which is not booked");
    }

    @Override
    public void close() throws InterruptedException {
        worker.interrupt();
        worker.join();
    }
}
