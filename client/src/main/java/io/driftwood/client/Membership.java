package io.driftwood.client;

import io.driftwood.client.internal.threads.ExitHook;
import io.driftwood.client.internal.threads.Waiter;
import io.driftwood.platform.Link;
import io.driftwood.transport.LoopThread;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which program a client is to its cluster. When that one expires (T3), or its loop fails, it joins as another. The new one shares nothing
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

    private @Nullable Thread seeker;
    private @Nullable Connection joining;

    private volatile boolean closed;
    private boolean hasExpired;

    /** When it is settled that no other program will follow the current one. */
    private final CompletableFuture<Void> ending = new CompletableFuture<>();
    /** When the farewell that the last program was owed has been said, or given up. */
    private final CompletableFuture<Void> seenOff = new CompletableFuture<>();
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
        CallFuture<Void> joined = new CallFuture<>();
        joined.whenDone((nothing, failure) -> {
            if (failure != null) {
                adopted.completeExceptionally(failure);
                return;
            }
            adopt(first, 0);
            adopted.complete(null);
            first.afterItsLoops(() -> seekSuccessor(first));
        });
        join(first, joined);
        return adopted;
    }

    private void join(Connection connection, CallFuture<Void> joined) {
        Engine engine = connection.engine;
        long timeoutNs = Options.nanos(options.connectTimeout);
        engine.start(() -> engine.program.join(options.name, options.leaseMs, timeoutNs, joined), joined);
    }

    private synchronized void adopt(Connection connection, int rejoins) {
        Engine engine = connection.engine;
        engine.isClientClosed = () -> closed;
        Joined joined = joinedAs(connection, rejoins, options);
        // Posted, so that it comes after all that goes with this join. The program may have expired in the same turn.
        if (options.rejoins && connection.hasOwnLoop())
            engine.post(() -> engine.whenExpired(() -> expired(connection)));
        connection.joined();
        current = joined; // Last, so that a failure above leaves the search going.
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
    private synchronized void expired(Connection connection) {
        if (hasExpired || connection != current.connection) return;
        hasExpired = true;
        if (closed) return;
        int id = current.id;
        LoopThread.callBack(() -> LOG.warn("program {} has expired, and its handles are void. Joining again", id));
        rejoined = new CompletableFuture<>();
        var unused = current.connection.closeAsync();
    }

    private synchronized void programClosed() {
        // A loop that failed as it joined has told nobody.
        if (options.rejoins
                && current.id != 0
                && current.connection.hasOwnLoop()
                && current.engine().hasExpired()) expired(current.connection);
        isSeeking = true;
        if (!hasExpired || closed) end();
    }

    /** On the old program's last thread, which is kept because the process may be unable to start another. */
    private void seekSuccessor(Connection old) {
        while (isToSeek(old)) {
            try {
                if (old.isOwedAFarewell) leaveFor(old);
                tryToRejoin().join();
            } catch (RuntimeException | Error e) {
                if (!isToSeek(old)) break;
                closeJoining();
                Throwable why = e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
                LOG.warn("could not join again, and will go on trying: {}", why.getMessage());
                Waiter.awaitAlone(ending, REJOIN_PAUSE_NS);
            }
        }
        if (ending.isDone() && current.connection == old) seeOff(old);
    }

    /** T5: a program that connects after the close counts on this, as a successor would. */
    private void seeOff(Connection last) {
        try {
            if (last.isOwedAFarewell) leaveFor(last);
        } catch (RuntimeException | Error e) {
            LOG.warn("program {} could not leave, so its writes may take effect until it expires", current.id, e);
        } finally {
            seenOff.complete(null);
        }
    }

    private synchronized boolean isToSeek(Connection old) {
        if (!isSeeking || current.connection != old) return false;
        if (seeker == null) seeker = Thread.currentThread();
        return seeker == Thread.currentThread();
    }

    private synchronized void closeJoining() {
        if (joining == null) return;
        var unused = joining.closeAsync();
    }

    private synchronized Connection openNext() {
        if (!isSeeking) throw CallFuture.exception(Engine.STOPPED);
        joining = Connection.open(toRejoin(), Link.Role.PROGRAM);
        return joining;
    }

    private Options toRejoin() {
        return options.toRejoin(current.engine().topology());
    }

    /** T5: only a program that joins after this is sure not to be overtaken by the old one's last writes. */
    private void leaveFor(Connection old) {
        StandIn.leaveFor(old.engine.program, toRejoin());
        old.isOwedAFarewell = false;
    }

    private CompletableFuture<Void> tryToRejoin() {
        Connection next = openNext();
        CompletableFuture<Void> adopted = new CompletableFuture<>();
        CallFuture<Void> joined = new CallFuture<>();
        var unused = joined.thenRun(() -> succeedWith(next, adopted))
                .handle((nothing, failure) ->
                        failure == null ? adopted.complete(null) : adopted.completeExceptionally(failure));
        join(next, joined);
        return adopted;
    }

    private void succeedWith(Connection next, CompletableFuture<Void> adopted) {
        synchronized (this) {
            if (!isSeeking) return;
            adopt(next, current.rejoins + 1);
            isSeeking = false;
            seeker = null;
            hasExpired = false;
            joining = null;
            rejoined.complete(null);
            var unused = next.left.thenRun(this::programClosed);
        }
        adopted.complete(null);
        next.afterItsLoops(() -> seekSuccessor(next));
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
        ending.complete(null);
        CompletableFuture<Void> over = last.closeAsync();
        if (current.id != 0 && current.connection.isOwedAFarewell) over = CompletableFuture.allOf(over, seenOff);
        var unused = over.thenRun(() -> {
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
        options.longWaits.rouse();
        rejoined.complete(null);
        var unused = current.connection.closeAsync();
        if (isSeeking) end();
        return gone.copy();
    }
}
