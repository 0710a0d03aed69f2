package io.driftwood.client;

import io.driftwood.client.internal.ProgramProtocol;
import io.driftwood.client.internal.channels.ChannelTable;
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
 *
 * <p>T2: each program inherits the messages that the last left stranded. A client that is closing still joins again for their sake,
 * and gives up on those in hand only if it can hand them whole to a caller of close, or they can never go back.
 */
final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Driftwood.class);
    private static final Executor LATER = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);
    private static final Executor EACH_SECOND = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

    private final Options options;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile Joined current;
    /** Not done while a successor is being sought. */
    private volatile CompletableFuture<Void> rejoined = CompletableFuture.completedFuture(null);

    /** From when one program has closed until the next has joined, or the search is given up. A close need not end it. */
    private boolean isSeeking;

    private @Nullable Connection joining;
    /** T2: what the latest program left stranded, until it has a successor. */
    private List<StrandedMessage> orphans = List.of();

    private volatile boolean closed;
    private boolean hasExpired;
    private boolean isOutOfTime;
    private boolean hasWarned;
    private @Nullable Connection probe;

    /** When the last program has closed, and no other will follow it. */
    private final CompletableFuture<Void> gone = new CompletableFuture<>();

    private final StrandedMessages stranded = new StrandedMessages();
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
                ? new ExitHook(this::closeUnheard, () -> current.connection.nextTurn(), () -> !gone.isDone())
                : null;
    }

    /** Joins as the first program. The future completes on its loop. */
    CompletableFuture<Void> join() {
        Connection first = current.connection;
        var unused = first.left.thenAccept(this::programClosed);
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
        if (options.rejoins && connection.hasOwnLoop()) engine.onExpiry = this::expired;
        current = joinedAs(connection, rejoins, options);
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
        hasExpired = true;
        if (closed) return;
        LOG.warn("program {} has expired, and its handles are void. Joining again", current.id);
        rejoined = new CompletableFuture<>();
        var unused = current.connection.closeAsync();
    }

    private synchronized void programClosed(List<StrandedMessage> messages) {
        orphans = messages;
        isSeeking = true;
        if (wantsSuccessor()) tryToRejoin();
        else end();
    }

    private boolean wantsSuccessor() {
        return hasExpired && (!closed || (!isOutOfTime && orphans.stream().anyMatch(StrandedMessage::needsSuccessor)));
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
        LATER.execute(this::tryToRejoin);
    }

    private void succeedWith(Connection next) {
        synchronized (this) {
            if (!isSeeking) return;
            List<StrandedMessage> inherited = orphans;
            // Posted before any caller can see the successor, so that no receive overtakes them.
            next.engine.post(() -> next.engine.program.inheritMessages(inherited));
            orphans = List.of();
            isSeeking = false;
            hasExpired = false;
            joining = null;
            var unused = next.left.thenAccept(this::programClosed);
            if (closed) closeProgram(next);
            adopt(next, current.rejoins + 1);
            rejoined.complete(null);
            if (closed) return;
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
        stranded.leftWith(current.engine(), orphans);
        orphans = List.of();
        Connection last = joining == null ? current.connection : joining;
        var unused = last.closeAsync().thenRun(() -> gone.complete(null));
    }

    /** Waits if it can. */
    void close() {
        if (!current.connection.hasOwnLoop()) {
            beginClosing();
            stranded.throwOnce();
        } else if (isOnAnyLoop()) {
            var unused = closeUnheard();
        } else {
            stranded.expectCaller();
            beginClosing();
            Waiter.awaitAlone(gone.copy(), () -> {});
            stranded.throwOnce();
        }
    }

    CompletableFuture<Void> closeAsync() {
        stranded.expectCaller();
        beginClosing();
        return gone.thenRun(stranded::throwOnce);
    }

    /** For a caller that would do nothing with the messages. Waits if it can. */
    void closeUnattended() {
        CompletableFuture<Void> done = closeUnheard();
        if (current.connection.hasOwnLoop() && !isOnAnyLoop()) Waiter.awaitAlone(done, () -> {});
    }

    private CompletableFuture<Void> closeUnheard() {
        beginClosing();
        if (!current.connection.hasOwnLoop()) return gone.thenRun(stranded::reportAsUncaught);
        return gone.thenCompose(nothing -> stranded.reportAsUncaughtAside());
    }

    private synchronized void beginClosing() {
        if (closed) return;
        closed = true;
        rejoined.complete(null);
        closeProgram(current.connection);
        if (isSeeking && !wantsSuccessor()) end();
        if (!current.connection.hasOwnLoop()) return;
        if (exitHook != null) {
            var unused = gone.thenRun(exitHook::remove);
        }
        DeletedClusters.watch(current.engine().cluster(), gone, this::stopWaiting);
        var unused = gone.copy()
                .orTimeout(ChannelTable.PATIENT_CLOSE_NS, TimeUnit.NANOSECONDS)
                .whenComplete((nothing, tooLong) -> reviewLateClose());
    }

    private void closeProgram(Connection connection) {
        if (stranded.isHeard()) connection.engine.post(connection.engine.program::expectCallerOfClose);
        var unused = connection.closeAsync();
    }

    private synchronized void reviewLateClose() {
        if (gone.isDone() || isOutOfTime) return;
        // Somebody may yet call close, as from a shutdown hook, and a program that has stopped drops what is posted.
        EACH_SECOND.execute(this::reviewLateClose);
        Connection connection = current.connection;
        if (isSeeking)
            holdOutFor(orphans.stream().filter(StrandedMessage::isInHand).toList());
        else connection.engine.post(() -> countInHand(connection));
    }

    /** On that connection's loop, so that no take is answered between the count and the stop. */
    private synchronized void countInHand(Connection connection) {
        if (connection != current.connection || isSeeking || isOutOfTime || gone.isDone()) return;
        holdOutFor(connection.engine.program.messagesInHand());
        if (isOutOfTime) connection.engine.program.close(Engine.STOPPED, () -> {});
    }

    /** A handler of uncaught exceptions may only log them, and not even a caller can be given what they point to. */
    private void holdOutFor(List<StrandedMessage> inHand) {
        if (inHand.isEmpty() || (stranded.isHeard() && inHand.stream().noneMatch(StrandedMessage::pointsToObjects))) {
            stopWaiting();
            return;
        }
        if (!hasWarned)
            LOG.warn(
                    "the client can't close until it has put back messages that it took for nobody: {} in hand."
                            + " It will go on trying. To kill it may lose them",
                    inHand.size());
        hasWarned = true;
        try {
            stopIfShutOut();
        } catch (RuntimeException e) {
            LOG.debug("could not ask the nodes whose they are", e);
        }
    }

    /** It asks on connections of its own, since another cluster hangs up on the program's key before it has answered. */
    private void stopIfShutOut() {
        Topology known = current.engine().topology();
        if (probe == null) {
            Connection opened = Connection.open(options.toRejoin(known), Link.Role.PROGRAM);
            probe = opened;
            var unused = gone.thenCompose(nothing -> opened.closeAsync());
        }
        List<String> nodes = known.nodes.stream().map(Node::address).toList();
        ProgramProtocol asker = probe.engine.program;
        probe.engine.post(() -> {
            if (asker.isShutOutBy(nodes)) stopWaiting();
            else nodes.forEach(asker::askForMap);
        });
    }

    /** However many programs it has taken, a close has only so long. */
    private synchronized void stopWaiting() {
        isOutOfTime = true;
        if (isSeeking) end();
        else current.connection.stopWaiting();
    }
}
