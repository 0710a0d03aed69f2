package io.driftwood.client;

import io.driftwood.client.internal.channels.StrandedMessage;
import io.driftwood.platform.Link;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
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
    private static final Executor LATER = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private final Options options;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile Joined current;
    /** Not done while a successor is being sought. */
    private volatile CompletableFuture<Void> rejoined = CompletableFuture.completedFuture(null);

    private @Nullable Connection joining;
    /** T2: what the expired program had taken for nobody, until it has a successor. */
    private List<StrandedMessage> orphans = List.of();

    private volatile boolean closed;

    record Joined(Connection connection, int id, int rejoins, Scope automatic) {
        Engine engine() {
            return connection.engine;
        }
    }

    /** On the connection's loop, once it has joined. */
    Membership(Connection first, Options options) {
        this.options = options;
        current = adopt(first, 0);
    }

    static CallFuture<Void> join(Connection connection, Options options) {
        Engine engine = connection.engine;
        CallFuture<Void> joined = new CallFuture<>();
        long timeoutNs = Options.nanos(options.connectTimeout);
        engine.start(() -> engine.program.join(options.name, options.leaseMs, timeoutNs, joined), joined);
        return joined;
    }

    private Joined adopt(Connection connection, int rejoins) {
        Engine engine = connection.engine;
        engine.isClientClosed = () -> closed;
        if (options.rejoins && connection.hasOwnLoop()) engine.onExpiry = this::expired;
        Scope automatic = new Scope(HandleOwner.automatic(engine), Options.nanos(options.deadline));
        return new Joined(connection, engine.program.id(), rejoins, automatic);
    }

    /** The latest to have joined, even if it has expired since. */
    Joined current() {
        return current;
    }

    /** The same, but it waits for a successor if it may, so that a caller who has just been told of the expiry can simply start again. */
    Joined usable(long timeoutNs) {
        CompletableFuture<Void> pending = rejoined;
        if (!pending.isDone() && !isOnAnyLoop())
            Waiter.awaitAlone(pending.copy().completeOnTimeout(null, timeoutNs, TimeUnit.NANOSECONDS), () -> {});
        return current;
    }

    private synchronized boolean isOnAnyLoop() {
        return current.engine().isOnLoop() || (joining != null && joining.engine.isOnLoop());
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
        if (closed) return;
        LOG.warn("program {} has expired, and its handles are void. Joining again", current.id);
        rejoined = new CompletableFuture<>();
        orphans = current.engine().program.bequeathMessages();
        var unused = current.connection.closeAsync();
        tryToRejoin();
    }

    private synchronized void tryToRejoin() {
        if (closed) return;
        try {
            Connection next = Connection.open(options.toRejoin(current.engine().topology()), Link.Role.PROGRAM);
            joining = next;
            join(next, options).whenDone((nothing, failure) -> {
                if (failure == null) succeedWith(next);
                else tryLater(next, failure);
            });
        } catch (RuntimeException e) {
            tryLater(null, e);
        }
    }

    private void tryLater(@Nullable Connection failed, Throwable why) {
        if (closed) return;
        LOG.warn("could not join again, and will go on trying: {}", why.getMessage());
        if (failed != null) {
            var unused = failed.closeAsync();
        }
        LATER.execute(this::tryToRejoin);
    }

    private void succeedWith(Connection next) {
        synchronized (this) {
            if (closed) return;
            next.engine.program.inheritMessages(orphans);
            orphans = List.of();
            current = adopt(next, current.rejoins + 1);
            joining = null;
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

    /** Returns the connection to wait for. */
    synchronized Connection close() {
        closed = true;
        rejoined.complete(null);
        Connection last = joining == null ? current.connection : joining;
        last.strand(orphans);
        orphans = List.of();
        return last;
    }
}
