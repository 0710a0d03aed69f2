package io.driftwood.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds up a client's loop, as a pause of its process would. No callback can do that, since the loop would go on without it. */
public final class HeldLoop {
    private static final long HOUR_NS = TimeUnit.HOURS.toNanos(1);

    private HeldLoop() {}

    /** Has one of the client's loops throw, as a bug of its own would. */
    public static void fail(Driftwood heap, int loop) {
        heap.engine().all.members().get(loop).post(() -> {
            throw new IllegalStateException("the test has broken this loop");
        });
    }

    /** The client does nothing that it is asked from now on, and hears nothing, until the action has run on a thread of its own. */
    public static CompletableFuture<Void> during(Driftwood heap, Runnable action) {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> ended = begun.thenRunAsync(action, Thread::startVirtualThread);
        heap.engine().post(() -> {
            begun.complete(null);
            ended.exceptionally(_ -> null).join();
        });
        return ended;
    }

    public static CompletableFuture<Void> callThatThrows(Driftwood heap, Error error) {
        CallFuture<Void> call = new CallFuture<>();
        heap.engine()
                .start(
                        () -> {
                            throw error;
                        },
                        call);
        return call;
    }

    public static CompletableFuture<Void> callWhoseCompletionThrows(Driftwood heap, Error error) {
        CallFuture<Void> call = new CallFuture<>() {
            @Override
            public boolean complete(@Nullable Void nothing) {
                throw error;
            }
        };
        heap.engine().start(() -> call.done(null), call);
        return call;
    }

    /** A blocking call that ends in the same turn as so many others before it, each of which has the callback. */
    public static void callBehind(Driftwood heap, int others, Runnable callback, boolean hasASecondStep) {
        CallFuture<Boolean> own = startBehind(heap, others, callback, heap.engine()::checkMayBlock);
        heap.engine().await(hasASecondStep ? own.thenQuietly(same -> same) : own, HOUR_NS);
    }

    /** The same for a caller of another loop than the first, which has the channels. */
    public static void callBehindOnFirstLoop(Driftwood heap, int others, Runnable callback) {
        Engine other = heap.engine().all.members().get(1);
        other.await(startBehind(heap, others, callback, other::checkMayBlock), HOUR_NS);
    }

    public static CompletableFuture<Boolean> futureBehind(Driftwood heap, int others, Runnable callback) {
        return startBehind(heap, others, callback, () -> {});
    }

    private static CallFuture<Boolean> startBehind(Driftwood heap, int others, Runnable callback, Runnable beginOwn) {
        List<CallFuture<Boolean>> calls =
                Stream.generate(CallFuture<Boolean>::new).limit(others).toList();
        calls.forEach(other -> other.whenDone((_, _) -> callback.run()));
        beginOwn.run();
        CallFuture<Boolean> own = new CallFuture<>();
        heap.engine()
                .start(
                        () -> {
                            calls.forEach(other -> other.done(true));
                            own.done(true);
                        },
                        own);
        return own;
    }

    /** Waits as a receive does, for an end that has been lost. */
    public static void receiveInVain(Driftwood heap) throws InterruptedException {
        ReceiveCall.await(
                heap.engine(),
                new CompletableFuture<>(),
                0,
                heap.scope().deadline().toNanos());
    }

    /** A transaction whose body has ended, and whose next step has been lost. */
    public static void transactInVain(Scope scope) {
        scope.transact(tx -> tx.work.deferred(HeldLoop.class, () -> (Deferred) CompletableFuture::new));
    }

    /** The same, with no thread that waits for it. */
    public static CompletableFuture<?> transactAsyncInVain(Scope scope) {
        return scope.async()
                .transact(tx -> CompletableFuture.completedFuture(
                        tx.work.deferred(HeldLoop.class, () -> (Deferred) CompletableFuture::new)));
    }

    /** Has the first loop throw so long after it has sent so many more requests, or after the future has ended. */
    public static void failAfter(Driftwood heap, int requests, long delayNs, CompletableFuture<?> atLatest) {
        Engine engine = heap.engine();
        engine.post(() -> {
            long total = engine.program.requestsSent() + requests;
            failWhen(engine, () -> engine.program.requestsSent() >= total || atLatest.isDone(), delayNs);
        });
    }

    private static void failWhen(Engine engine, BooleanSupplier isDue, long delayNs) {
        if (!isDue.getAsBoolean()) engine.loop.schedule(1000, () -> failWhen(engine, isDue, delayNs));
        else
            engine.loop.schedule(delayNs, () -> {
                throw new StackOverflowError("the test has broken this loop");
            });
    }
}
