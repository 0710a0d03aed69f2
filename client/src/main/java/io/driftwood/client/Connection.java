package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.threads.Waiter;
import io.driftwood.platform.Link;
import io.driftwood.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An engine and the loop that runs it: our own thread and sockets, or the loop of whoever embeds the client. */
final class Connection {
    private static final Logger LOG = LoggerFactory.getLogger("io.driftwood.client.Driftwood");
    private static final long BRIEF_NS = 200_000_000;

    final Engine engine;
    private final @Nullable EventLoop ownLoop;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    /** Completes once its program has closed, which is just before its loop stops. */
    final CompletableFuture<Void> left = new CompletableFuture<>();

    Connection(Engine engine, @Nullable EventLoop ownLoop) {
        this.engine = engine;
        this.ownLoop = ownLoop;
    }

    static Connection open(Options options, Link.Role role) {
        EventLoop loop = EventLoop.forClient("driftwood-" + options.name, role, options.credentials);
        Engine engine = new Engine(options, loop, loop, loop::wake, loop);
        loop.onRefused(engine.program::turnedAwayBy).onUnresolved(engine.program::unresolved);
        if (options.addresses != null) loop.rememberIn(options.addresses);
        loop.pollWhile(engine.waiters::isWorthPolling);
        loop.spaceTurns(() -> engine.program.isBusy() ? options.lingerNs : 0).start(() -> engine);
        Connection connection = new Connection(engine, loop);
        var unused = loop.stopped().whenComplete((nothing, thrown) -> connection.stopped(thrown));
        return connection;
    }

    private void stopped(@Nullable Throwable thrown) {
        if (thrown != null) {
            LOG.error("the client's loop has failed", thrown);
            engine.program.close(
                    new CallFailure(CallFailure.Kind.BROKEN, "the client's loop has failed: " + thrown), () -> {});
            engine.stop();
            left.complete(null);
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
        engine.post(() -> engine.program.closeInOrder(Engine.STOPPED, this::leave));
        return closed.copy();
    }

    private void leave() {
        engine.stop();
        left.complete(null);
        if (ownLoop == null) closed.complete(null);
        else ownLoop.close();
    }

    /** Completes once the loop has done all that was asked of it before, or its program has closed. */
    CompletableFuture<?> nextTurn() {
        CompletableFuture<Boolean> turn = left.thenApply(nothing -> true);
        engine.post(() -> turn.complete(true));
        return turn;
    }

    void close() {
        CompletableFuture<Void> done = closeAsync();
        if (ownLoop != null && !engine.isOnLoop()) awaitEnd(done);
    }

    /** After a join that has failed. If the cluster may have let it in, it stays for longer than this, in order to leave. */
    void awaitEndBriefly() {
        if (Waiter.awaitAlone(closed, BRIEF_NS)) awaitEnd(closed);
    }

    /** Waits for a close, and then for the loop's thread, which is what has announced it. */
    void awaitEnd(CompletableFuture<?> close) {
        Waiter.awaitAlone(close, () -> {});
        if (ownLoop != null) ownLoop.awaitThread();
    }
}
