package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.threads.Waiter;
import io.driftwood.platform.Link;
import io.driftwood.routing.RoutingMeter;
import io.driftwood.transport.LoopThread;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A program's engines and the loops that run them: our own threads and sockets, or the loops of whoever embeds the client. */
final class Connection {
    private static final Logger LOG = LoggerFactory.getLogger("io.driftwood.client.Driftwood");
    private static final long BRIEF_NS = 200_000_000;

    /** The first. */
    final Engine engine;

    private final @Nullable OwnLoops ownLoops;
    private final CompletableFuture<Void> closed;
    /** Completes once its program has closed, which is just before its loop stops. */
    final CompletableFuture<Void> left = new CompletableFuture<>();

    /** A loop has failed, so the cluster may still take its program for alive. */
    volatile boolean isOwedAFarewell;

    /** On somebody else's loop. */
    Connection(Engine engine) {
        this.engine = engine;
        ownLoops = null;
        closed = new CompletableFuture<>();
    }

    private Connection(Options options, Link.Role role) {
        ownLoops = new OwnLoops(options, role, this::failed);
        engine = ownLoops.first;
        closed = ownLoops.stopped;
    }

    static Connection open(Options options, Link.Role role) {
        return new Connection(options, role);
    }

    /** A program can't report what a dead loop held, so it ends with any of them. To its application that is an expiry. */
    private void failed(Engine broken, Throwable thrown) {
        isOwedAFarewell = true;
        Engine first = broken.first;
        String what = "the client's loop has failed: " + thrown;
        boolean hasJoined = broken.program.id() != 0;
        CallFailure why = hasJoined
                ? new CallFailure(CallFailure.Kind.LOOP_FAILED, "the program's handles are void, since " + what)
                : new CallFailure(CallFailure.Kind.BROKEN, what);
        if (hasJoined) first.expired(why);
        boolean isOrderly = broken.abort(why);
        if (broken == first) {
            stopOthers(first, other -> other.abort(why));
            left.complete(null);
        } else if (isOrderly) {
            first.post(() -> first.program.close(why, this::leave));
        } else {
            first.post(() -> {
                throw new IllegalStateException("another of its loops has failed", thrown);
            });
        }
        LoopThread.callBack(() -> LOG.error("the client's loop has failed", thrown));
    }

    /** The thread of its last loop runs the task once that has stopped, or else this one does. It may run more than once. */
    void afterItsLoops(Runnable task) {
        if (ownLoops == null) return;
        ownLoops.afterwards = task;
        if (closed.isDone()) task.run();
    }

    /** Once the program has joined, it may have more loops. */
    void joined() {
        if (ownLoops != null) engine.post(ownLoops::followLoad);
    }

    boolean hasOwnLoop() {
        return ownLoops != null;
    }

    long requestsSent() {
        long sent = 0;
        for (Engine each : engine.all.members()) sent += each.program.requestsSent();
        return sent;
    }

    RouteStats routeStats() {
        List<RoutingMeter> loops = new ArrayList<>();
        for (Engine each : engine.all.members()) loops.add(each.program.router.meter());
        return RouteStats.of(loops);
    }

    long packetsSent() {
        return ownLoops == null ? 0 : ownLoops.packetsSent();
    }

    CompletableFuture<Void> closeAsync() {
        engine.post(this::closeInOrder);
        return closed.copy();
    }

    /** T2: a redeem that is under way may have a ticket to put back. */
    private void closeInOrder() {
        for (CompletableFuture<Void> redeem : engine.redeems.values()) {
            Runnable goOn = engine.program.holdUpClose();
            var unused = redeem.thenRun(() -> engine.post(goOn));
        }
        engine.program.closeInOrder(engine.whyStopped(), this::leave);
    }

    private void leave() {
        stopOthers(engine, Engine::stop); // Each has been told to end before this.
        engine.stop();
        left.complete(null);
        if (ownLoops == null) closed.complete(null);
        else ownLoops.stop(engine);
    }

    private void stopOthers(Engine first, Consumer<Engine> stop) {
        for (Engine other : first.all.members()) {
            if (other == first) continue;
            other.post(() -> {
                stop.accept(other);
                if (ownLoops != null) ownLoops.stop(other);
            });
        }
    }

    /** Completes once the loop has done all that was asked of it before, or its program has closed. */
    CompletableFuture<?> nextTurn() {
        CompletableFuture<Boolean> turn = left.thenApply(nothing -> true);
        engine.post(() -> turn.complete(true));
        return turn;
    }

    void close() {
        CompletableFuture<Void> done = closeAsync();
        if (ownLoops != null && !engine.isOnAnyLoop()) awaitEnd(done);
    }

    /** After a join that has failed. If the cluster may have let it in, it stays for longer than this, in order to leave. */
    void awaitEndBriefly() {
        if (Waiter.awaitAlone(closed, BRIEF_NS)) awaitEnd(closed);
    }

    /** Waits for a close, and then for the loops' threads, the last of which has announced it. */
    void awaitEnd(CompletableFuture<?> close) {
        Waiter.awaitAlone(close, () -> {});
        if (ownLoops != null) ownLoops.awaitThreads();
    }
}
