package com.example.freight;

import io.driftwood.client.ExpiredException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.stereotype.Service;

/**
 * A queue of jobs: the scans that terminals have handed in without waiting for them to be recorded. Every instance works on it. A job
 * leaves the queue in the very transaction that does it, so none is lost or done twice, whichever instance is killed.
 */
@Service
class ScanInbox implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ScanInbox.class);
    private static final String ROOT = "scan-inbox";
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

    ScanInbox(Schema schema, Shipments shipments) {
        this.schema = schema;
        this.shipments = shipments;
        try (TypedScope scope = schema.scope()) {
            // Only the first instance's channel is kept.
            scope.raw().compareAndSetRoot(ROOT, null, scope.raw().openChannel(Place.anywhere(), CAPACITY));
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
            try (TypedScope scope = schema.scope()) {
                Ref inbox = scope.raw().getRoot(ROOT);
                Optional<Job> unbooked = scope.transact(tx -> tx.receive(inbox, Job.class, WAIT)
                        .filter(job -> !shipments.record(tx, job.shipment(), job.scan())));
                unbooked.ifPresent(job -> LOG.warn("dropped a scan of {}, which is not booked", job.shipment()));
            } catch (RefusedException | OutcomeUnknownException | ExpiredException outage) {
                // Unless it has been done, the job is still in the queue.
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    @Override
    public void close() throws InterruptedException {
        worker.interrupt();
        worker.join();
    }
}
