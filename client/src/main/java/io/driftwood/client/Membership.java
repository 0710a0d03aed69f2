package io.driftwood.client;

import io.driftwood.client.internal.threads.ExitHook;
import io.driftwood.client.internal.threads.Waiter;
import io.driftwood.platform.Link;
import io.driftwood.transport.LoopThread;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which program a client is to its cluster. When that one expires (T3), it joins as another. The new one shares nothing
 * with the old, not even a socket, so no late reply to the one can be taken for a reply to the other.
 */
final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Driftwood.class);
    private static final long REJOIN_PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

    final Options options;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile Joined current;
    /** Not done while a successor is being sought. */
    private volatile CompletableFuture<Void> rejoined = CompletableFuture.completedFuture(null);

    /** From when one program has closed until the next has joined, or the search is given up. */
    private boolean isSeeking;

    private @Nullable Connection joining;

    private volatile boolean closed;
    private boolean hasExpired;

    /** When the last program has closed, and no other will follow it. */
    private final CompletableFuture<Void> gone = new CompletableFuture<>();

    private final @Nullable ExitHook exitHook;

    record Joined(Connection connection, int id, int rejoins, int restartMark, Scope automatic) {
        Engine engine() {
            return connection.engine;
        }
    }

    Membership(Connection first, Options options) {
        this.options = options;
        current = joinedAs(first, 0, options);
        exitHook = first.hasOwnLoop() && options.closesAtExit
                ? new ExitHook(this::closeAsync, () -> current.connection.nextTurn())
                : null;
    }

    /** Joins as the first program. The future completes on its loop. */
    CompletableFuture<Void> join() {
        Connection first = current.connection;
        var unused = first.left.thenRun(this::programClosed);
        if (exitHook != null) exitHook.add();
        CompletableFuture<Void> adopted = new CompletableFuture<>();
        join(first).whenDone((nothing, failure) -> {
            if (failure != null) {
                adopted.completeExceptionally(failure);
                return;
            }
            adopt(first, 0);
            adopted.complete(null);
        });
        return adopted;
    }

    private CallFuture<Void> join(Connection connection) {
        Engine engine = connection.engine;
        CallFuture<Void> joined = new CallFuture<>();
        long timeoutNs = Options.nanos(options.connectTimeout);
        engine.start(() -> engine.program.join(options.name, options.leaseMs, timeoutNs, joined), joined);
        return joined;
    }

    private void adopt(Connection connection, int rejoins) {
        Engine engine = connection.engine;
        engine.isClientClosed = () -> closed;
        current = joinedAs(connection, rejoins, options);
        // Posted, so that it comes after all that goes with this join. The program may have expired in the same turn.
        if (options.rejoins && connection.hasOwnLoop()) engine.post(() -> engine.whenExpired(this::expired));
        connection.joined();
        if (connection.hasOwnLoop()) new ReplacementCheck(connection, options).start();
    }

    private static Joined joinedAs(Connection connection, int rejoins, Options options) {
        Engine engine = connection.engine;
        Scope automatic = new Scope(HandleOwner.automatic(engine), Options.nanos(options.deadline));
        return new Joined(connection, engine.program.id(), rejoins, engine.program.directoryPast(), automatic);
    }

    /** The latest to have joined, even if it has expired since. */
    Joined current() {
        return current;
    }

    /** The same, but it waits for a successor if it may, so that a caller who has just been told of the expiry can simply start again. */
    Joined usable(long timeoutNs) {
        CompletableFuture<Void> pending = rejoined;
        if (!pending.isDone() && !isOnAnyLoop()) Waiter.awaitAlone(pending, timeoutNs);
        return current;
    }

    private synchronized boolean isOnAnyLoop() {
        return current.engine().isOnAnyLoop() || (joining != null && joining.engine.isOnAnyLoop());
    }

    /** Whether another program has taken this one's place, or is being sought. */
    synchronized boolean goesOnAfter(Joined program) {
        return current != program || !rejoined.isDone();
    }

    void afterEachRejoin(Runnable listener) {
        listeners.add(listener);
    }

    /** On the old loop, before any of its calls has failed. */
    private synchronized void expired() {
        hasExpired = true;
        if (closed) return;
        int id = current.id;
        LoopThread.callBack(() -> LOG.warn("program {} has expired, and its handles are void. Joining again", id));
        rejoined = new CompletableFuture<>();
        var unused = current.connection.closeAsync();
    }

    private synchronized void programClosed() {
        isSeeking = true;
        if (hasExpired && !closed) tryToRejoin();
        else end();
    }

    private synchronized void tryToRejoin() {
        if (!isSeeking) return;
        try {
            Connection next = Connection.open(options.toRejoin(current.engine().topology()), Link.Role.PROGRAM);
            joining = next;
            join(next).whenDone((nothing, failure) -> {
                if (failure == null) succeedWith(next);
                else tryLater(next, failure);
            });
        } catch (RuntimeException e) {
            tryLater(null, e);
        }
    }

    private synchronized void tryLater(@Nullable Connection failed, Throwable why) {
        if (!isSeeking) return;
        LOG.warn("could not join again, and will go on trying: {}", why.getMessage());
        if (failed != null) {
            var unused = failed.closeAsync();
        }
        // There is no loop to time the pause, and the JDK's shared threads are the application's to fill.
        Thread pause = new Thread(this::rejoinAfterPause, "driftwood-rejoin");
        pause.setDaemon(true);
        pause.start();
    }

    private void rejoinAfterPause() {
        if (!Waiter.awaitAlone(gone, REJOIN_PAUSE_NS)) tryToRejoin();
    }

    private void succeedWith(Connection next) {
        synchronized (this) {
            if (!isSeeking) return;
            isSeeking = false;
            hasExpired = false;
            joining = null;
            var unused = next.left.thenRun(this::programClosed);
            adopt(next, current.rejoins + 1);
            rejoined.complete(null);
        }
        LOG.info("joined again, as program {}", current.id);
        for (Runnable listener : listeners) {
            try {
                listener.run();
            } catch (RuntimeException e) {
                LOG.error("a listener failed after the client had joined again", e);
            }
        }
    }

    private void end() {
        isSeeking = false;
        Connection last = joining == null ? current.connection : joining;
        var unused = last.closeAsync().thenRun(() -> {
            if (exitHook != null) exitHook.remove();
            gone.complete(null);
        });
    }

    /** Waits if it can. */
    void close() {
        CompletableFuture<Void> done = closeAsync();
        if (current.connection.hasOwnLoop() && !isOnAnyLoop()) current.connection.awaitEnd(done);
    }

    synchronized CompletableFuture<Void> closeAsync() {
        if (closed) return gone.copy();
        closed = true;
        rejoined.complete(null);
        var unused = current.connection.closeAsync();
        if (isSeeking) end();
        return gone.copy();
    }
}
