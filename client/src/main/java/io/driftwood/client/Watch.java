package io.driftwood.client;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The changing value of an object, of a map's key, or of any query.
 *
 * <pre>{@code
 * try (Watch<Shipment> watch = shipments.watch("LF-1042")) {
 *     while (true) show(watch.next());
 * }
 * }</pre>
 *
 * Each value is read by a transaction, on the thread that asks for it (W1). So it is committed and whole, and never older than the
 * one before. Values that come and go in between are skipped, and nothing piles up for a watcher that is slow.
 *
 * <p>Values are compared with {@code equals}, so a record that contains a {@code byte[]} may be given twice.
 *
 * <p>The handles in a value last until the watch gives another, or is closed. One thread at a time may ask, and any may close.
 */
public final class Watch<T extends @Nullable Object> implements AutoCloseable {
    /** A refusal may come at once, if the client is overloaded. */
    private static final long RETRY_MS = 100;

    private final Membership membership;
    private final long timeoutNs;
    private final Function<Transaction, T> query;
    private final Runnable onClose;

    private CompletableFuture<Void> worthReading = CompletableFuture.completedFuture(null);
    private @Nullable Reading<T> latest;

    /** Who holds the handles of the value that was given last. Once a later reading has repeated that, only those handles keep it. */
    private WeakReference<HandleOwner> given = new WeakReference<>(null);

    private boolean closed;

    /** After a read that must be tried again: when it is worth that, though nothing has told of a change. */
    private @Nullable Long retryAtNs;

    /**
     * @param hash as it was read. The caller may change the value that it is given, until that equals the next
     * @param owner holds the value's handles
     */
    private record Reading<T extends @Nullable Object>(T value, int hash, HandleOwner owner) {
        Reading(T value, HandleOwner owner) {
            this(value, Arrays.deepHashCode(new @Nullable Object[] {value}), owner);
        }

        /** After an expiry the same value is given again, since its handles are new. */
        boolean repeats(Reading<T> earlier) {
            return owner.engine == earlier.owner.engine
                    && hash == earlier.hash
                    && Objects.deepEquals(value, earlier.value);
        }
    }

    private record Run<T extends @Nullable Object>(Reading<T> reading, Transaction tx) {}

    Watch(Membership membership, long timeoutNs, Function<Transaction, T> query, Runnable onClose) {
        this.membership = membership;
        this.timeoutNs = timeoutNs;
        this.query = query;
        this.onClose = onClose;
    }

    /**
     * The present value, the first time. After that, waits for one that does not equal the last, through any outage.
     *
     * @throws ClosedException if the watch, its map or the client is closed, before or meanwhile
     * @throws ExpiredException if the program has expired, and the query needs a handle from before that
     */
    public T next() throws InterruptedException {
        try {
            return next(Duration.ofDays(100 * 365));
        } catch (TimeoutException e) {
            throw new AssertionError(e);
        }
    }

    /** The same, with a limit on the wait. A read that has begun by then still has the client's deadline. */
    public T next(Duration timeout) throws InterruptedException, TimeoutException {
        membership.current().engine().checkMayBlock();
        long endNs = System.nanoTime() + Options.nanos(timeout);
        do {
            awaitReason(endNs - System.nanoTime());
            Run<T> run = read(endNs - System.nanoTime());
            if (run != null && accept(run.reading, run.tx)) return run.reading.value;
        } while (System.nanoTime() - endNs < 0);
        throw new TimeoutException("no change was seen in " + timeout);
    }

    private void awaitReason(long waitNs) throws InterruptedException, TimeoutException {
        if (Thread.interrupted()) throw new InterruptedException();
        long untilRetryNs = retryAtNs == null ? Long.MAX_VALUE : retryAtNs - System.nanoTime();
        try {
            whileOpen().get(Math.min(waitNs, untilRetryNs), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            if (waitNs < untilRetryNs) throw e;
        } catch (ExecutionException | CancellationException e) {
            // If the program has ended, the read will say why.
            var unused = whileOpen();
        } catch (RejectedExecutionException poolHasNoSpareThread) {
            Thread.sleep(RETRY_MS);
        }
    }

    private synchronized CompletableFuture<Void> whileOpen() {
        if (closed) throw new ClosedException("the watch has been closed", false);
        return worthReading;
    }

    /** Null if it must be tried again later. */
    private @Nullable Run<T> read(long waitNs) {
        Membership.Joined program = membership.usable(Math.min(timeoutNs, waitNs));
        HandleOwner owner = HandleOwner.scoped(program.engine());
        try {
            return new Scope(owner, timeoutNs).transact(tx -> {
                tx.work.forbidChanges();
                return new Run<>(new Reading<>(query.apply(tx), owner), tx);
            });
        } catch (RuntimeException | Error e) {
            owner.close();
            boolean passes =
                    e instanceof RefusedException || (e instanceof ExpiredException && membership.goesOnAfter(program));
            if (!passes) throw e;
            waitFor(new CompletableFuture<>());
            retryAtNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RETRY_MS);
            return null;
        }
    }

    private synchronized void waitFor(CompletableFuture<Void> reason) {
        worthReading = reason;
        if (closed) reason.cancel(false);
    }

    /** Returns whether the reading is news. */
    private synchronized boolean accept(Reading<T> reading, Transaction tx) {
        boolean isNews = false;
        try {
            isNews = !closed && (latest == null || !reading.repeats(latest));
            waitFor(tx.untilChanged());
        } finally {
            // An attempt holds all that it has read, and so all that comes to hang from that.
            if (!isNews || !ResultHandles.mayBeIn(reading.value)) reading.owner.close();
        }
        retryAtNs = null;
        if (isNews) {
            letGoOfGiven();
            given = new WeakReference<>(reading.owner);
            latest = reading;
        } else {
            var unused = whileOpen();
            if (latest != null && !latest.owner.isClosed() && latest.owner.engine.releasesDropped()) {
                latest.owner.keepAllUntilDropped();
                latest = reading;
            }
        }
        return isNews;
    }

    private void letGoOfGiven() {
        HandleOwner owner = given.get();
        if (owner != null) owner.close();
    }

    /** It never waits. */
    @Override
    public synchronized void close() {
        closed = true;
        worthReading.cancel(false);
        letGoOfGiven();
        onClose.run();
    }
}
