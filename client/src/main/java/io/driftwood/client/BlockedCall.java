package io.driftwood.client;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.threads.BlockingCalls;
import io.driftwood.client.internal.threads.Waiter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's wait for a call. The loop ends every call by its deadline, but a full Java heap can lose that end on its way from one future
 * to the next. So the caller times its own wait too. See journal/bugs/transaction-hangs-after-brief-oom.md.
 *
 * <p>Time alone does not show that the end is lost, since the whole process may have been paused, or the loop starved. The real outcome says
 * more than the caller could, so that gives up only once every loop has run for a while after the deadline.
 */
final class BlockedCall<T> implements Waiter.Lookout {
    static final LongSupplier NO_DEADLINE = () -> Long.MAX_VALUE;

    /** After the deadline, first by the caller's clock and then by each loop's. */
    private static final long GRACE_NS = 750 * MS;

    private static final String LOST = "the call had no outcome by its deadline, perhaps since the Java heap was full";

    /** What is known of a call that has no outcome. */
    enum Effect {
        /** It may have written. */
        UNKNOWN,
        /** It only leases messages, which go back when its future is failed. */
        LEASES,
        /** It has changed nothing. Its future may be the program's own, so only the wait is failed. */
        NONE
    }

    private final Engine engine;
    private final CompletableFuture<T> future;
    private final Effect effect;
    private final LongSupplier timeLeftNs;
    private final @Nullable Object steps = BlockingCalls.started();

    private boolean hasLooked;

    /** How many loops have yet to run for the grace. Null until they have been asked. */
    private @Nullable AtomicInteger loopsBehind;

    BlockedCall(Engine engine, CompletableFuture<T> future, Effect effect, LongSupplier timeLeftNs) {
        this.engine = engine;
        this.future = future;
        this.effect = effect;
        this.timeLeftNs = timeLeftNs;
    }

    T await() {
        engine.letLoopRunUntil(future);
        Throwable thrown;
        try {
            thrown = engine.waiters.await(future, this);
        } finally {
            if (hasLooked) engine.longWaits.leave();
        }
        // This saves the wrapper that join would throw, and its stack trace.
        if (thrown instanceof DriftwoodException failure) throw failure.inThisThread();
        return result();
    }

    /** For a wait that may be long. An interrupt cancels the call. If its end has come first, the interrupt is kept for later. */
    T awaitInterruptibly() throws InterruptedException {
        engine.letLoopRunUntil(future);
        try {
            Waiter.awaitAlone(future, () -> future.cancel(false), this);
        } finally {
            if (hasLooked) engine.longWaits.leave();
        }
        if (future.isCancelled() && Thread.interrupted()) throw new InterruptedException();
        return result();
    }

    private T result() {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof DriftwoodException ours ? ours.inThisThread() : new CompletionException(e);
        }
    }

    @Override
    public long look() {
        hasLooked = true;
        try {
            engine.longWaits.enter();
            runStepsThatLackAThread();
            engine.longWaits.enter(); // Again, since a step that has waited too has left.
            return future.isDone() ? 0 : giveUpIfItIsTime();
        } catch (OutOfMemoryError full) {
            // The call has been made, and may yet end well. But this thread may be what holds the memory.
            if (timeLeftNs.getAsLong() <= -2 * GRACE_NS) throw full;
            return GRACE_NS;
        }
    }

    private void runStepsThatLackAThread() {
        // A step that uses a channel is on the first loop, whichever the caller's is.
        for (Engine each : engine.all.members())
            each.runThoseThatLackAThread(callback -> callback == future
                    || (steps != null && callback instanceof CallFuture<?> step && step.blockingCall == steps));
    }

    private long giveUpIfItIsTime() {
        long untilLastOutcomesNs = engine.untilLastOutcomesNs();
        if (untilLastOutcomesNs <= 0) return giveUp(engine.whyStopped());
        long untilLostNs = untilLostNs();
        if (untilLostNs > 0) return Math.min(untilLostNs, untilLastOutcomesNs);
        return giveUp(
                new CallFailure(effect == Effect.UNKNOWN ? CallFailure.Kind.BROKEN : CallFailure.Kind.REFUSED, LOST));
    }

    /** Or until a loop rouses this thread. */
    private long untilLostNs() {
        long leftNs = timeLeftNs.getAsLong();
        if (leftNs > 0) return leftNs;
        if (leftNs > -GRACE_NS) return leftNs + GRACE_NS;
        Long stoppedNs = engine.stoppedNs();
        if (stoppedNs != null) return stoppedNs + GRACE_NS - engine.deadline(0);
        if (loopsBehind == null) loopsBehind = askLoops();
        return loopsBehind.get() == 0 ? 0 : Long.MAX_VALUE;
    }

    private AtomicInteger askLoops() {
        List<Engine> loops = engine.all.members();
        AtomicInteger behind = new AtomicInteger(loops.size());
        Thread caller = Thread.currentThread();
        for (Engine each : loops)
            each.post(() -> each.loop.schedule(GRACE_NS, () -> {
                if (behind.decrementAndGet() == 0) LockSupport.unpark(caller);
            }));
        return behind;
    }

    private long giveUp(CallFailure why) {
        if (effect == Effect.NONE) throw CallFuture.exception(why.withNoEffect());
        future.completeExceptionally(CallFuture.exception(why.afterSending()));
        return 0;
    }
}
