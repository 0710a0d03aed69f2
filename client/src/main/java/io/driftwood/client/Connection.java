package io.driftwood.client;

import io.driftwood.client.internal.channels.StrandedMessage;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.platform.Link;
import io.driftwood.transport.EventLoop;
import java.lang.ref.Cleaner;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An engine and the loop that runs it: our own thread and sockets, or the loop of whoever embeds the client. */
final class Connection {
    private static final Logger LOG = LoggerFactory.getLogger(Driftwood.class);

    /** For the loop to begin closing. It may be the very thread that is waiting to exit. */
    private static final long EXIT_BEGINS_MS = 6500;

    /** A little longer than it tries to put messages back, and then to leave. */
    private static final long EXIT_MS = 33_500;

    final Engine engine;
    private final @Nullable EventLoop ownLoop;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private final AtomicReference<List<StrandedMessage>> stranded = new AtomicReference<>(List.of());
    private boolean hasLeft;

    /** Starts its thread only when a client first needs it. */
    private static final class Shared {
        static final Cleaner CLEANER = Cleaner.create();
    }

    Connection(Engine engine, @Nullable EventLoop ownLoop) {
        this.engine = engine;
        this.ownLoop = ownLoop;
    }

    static Connection open(Options options, Link.Role role) {
        EventLoop loop = EventLoop.forClient("driftwood-" + options.name, role, options.credentials);
        Engine engine = new Engine(options, loop, loop, loop::wake, role == Link.Role.PROGRAM ? Shared.CLEANER : null);
        loop.onRefused((address, reason) -> {
            // Once in, one node that turns us away is no worse than one that is down.
            if (options.cluster != 0 || engine.cluster() != 0)
                LOG.warn("{} refused the connection: {}", address, reason);
            else
                engine.program.close(new CallFailure(CallFailure.Kind.BAD_ARGUMENT, address + ": " + reason), () -> {});
        });
        loop.pollWhile(engine.waiters::isWorthPolling);
        loop.spaceTurns(() -> engine.program.isBusy() ? options.lingerNs : 0).start(() -> engine);
        Connection connection = new Connection(engine, loop);
        var unused = loop.stopped().whenComplete((nothing, thrown) -> connection.stopped(thrown));
        if (role == Link.Role.PROGRAM && options.closesAtExit) connection.closeAtExit();
        return connection;
    }

    /** A program that only vanished would hold up full cycles for the whole of its lease (T3). */
    private void closeAtExit() {
        Thread hook = new Thread(this::exit, "driftwood-exit");
        unlessExiting(() -> Runtime.getRuntime().addShutdownHook(hook));
        var unused =
                closed.thenRun(() -> unlessExiting(() -> Runtime.getRuntime().removeShutdownHook(hook)));
    }

    private void exit() {
        CompletableFuture<Void> done = closeAsync();
        CompletableFuture<Void> begun = done.copy();
        engine.post(() -> begun.complete(null));
        try {
            begun.orTimeout(EXIT_BEGINS_MS, TimeUnit.MILLISECONDS).join();
            done.orTimeout(EXIT_MS, TimeUnit.MILLISECONDS).join();
        } catch (CompletionException tooLong) {
            LOG.warn("the JVM is exiting, and the client's loop is stuck");
        }
    }

    private static void unlessExiting(Runnable changeOfHooks) {
        try {
            changeOfHooks.run();
        } catch (IllegalStateException exiting) {
            LOG.debug("the JVM is exiting already", exiting);
        }
    }

    private void stopped(@Nullable Throwable thrown) {
        if (thrown != null) {
            LOG.error("the client's loop has failed", thrown);
            engine.program.close(
                    new CallFailure(CallFailure.Kind.BROKEN, "the client's loop has failed: " + thrown), () -> {});
            engine.stop();
        }
        closed.complete(null);
    }

    boolean hasOwnLoop() {
        return ownLoop != null;
    }

    long packetsSent() {
        return ownLoop == null ? 0 : ownLoop.traffic().packetsSent();
    }

    CompletableFuture<Void> closeAsync() {
        engine.post(() -> engine.program.closeInOrder(Engine.STOPPED, this::left));
        return closed.copy();
    }

    private void left(List<StrandedMessage> messages) {
        if (!hasLeft) strand(messages);
        hasLeft = true;
        engine.stop();
        if (ownLoop == null) closed.complete(null);
        else ownLoop.close();
    }

    void strand(List<StrandedMessage> messages) {
        stranded.updateAndGet(
                earlier -> Stream.concat(earlier.stream(), messages.stream()).toList());
    }

    /** T2: once it has closed, throws the messages that it could not put back. Only the first caller gets them. */
    void handOverStranded() {
        List<StrandedMessage> messages = stranded.getAndSet(List.of());
        if (!messages.isEmpty()) throw StrandedMessages.exception(engine, messages);
    }

    void close() {
        CompletableFuture<Void> done = closeAsync();
        if (ownLoop != null && !engine.isOnLoop()) Waiter.awaitAlone(done, () -> {});
    }
}
