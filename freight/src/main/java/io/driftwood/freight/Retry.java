package io.driftwood.freight;

import io.driftwood.client.DriftwoodException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.RefusedException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** For work that has to get through an outage, such as loading and auditing. A replan is never retried. */
public final class Retry {
    public static final Duration LIMIT = Duration.ofMinutes(2);

    private static final long PAUSE_NS = 50_000_000;

    private Retry() {}

    /** Repeats work that does no harm if it is done twice. */
    public static <T> T get(Supplier<T> work) {
        long deadlineNs = System.nanoTime() + LIMIT.toNanos();
        while (true) {
            try {
                return work.get();
            } catch (RefusedException | PartlyDoneException | OutcomeUnknownException e) {
                if (System.nanoTime() - deadlineNs > 0) throw e;
                // A write that is still on its way could otherwise land after the repeat, and after what follows that.
                if (e instanceof OutcomeUnknownException unknown) succeeded(unknown);
                LockSupport.parkNanos(PAUSE_NS);
            }
        }
    }

    public static void run(Runnable work) {
        get(() -> {
            work.run();
            return true;
        });
    }

    /** Makes one write happen exactly once. */
    public static void once(Runnable write) {
        run(() -> {
            try {
                write.run();
            } catch (OutcomeUnknownException e) {
                if (!succeeded(e)) throw new RefusedException(e.toString());
            }
        });
    }

    /** What a call gave in the end, or nothing if it was refused after all. */
    public static Optional<Object> outcome(OutcomeUnknownException unknown) {
        return succeeded(unknown) ? Optional.ofNullable(unknown.outcome().join()) : Optional.empty();
    }

    /** What a future failed with, less the wrapping that it has gained along a chain. */
    public static RuntimeException cause(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof RuntimeException unchecked ? unchecked : new CompletionException(failure);
    }

    /** What to throw from a future's callback. It would wrap anything else, with a stack trace that an overload can't afford. */
    public static CompletionException passedOn(Throwable failure) {
        return new CompletionException(null, cause(failure)) {
            @Override
            public synchronized Throwable fillInStackTrace() {
                return this;
            }
        };
    }

    private static boolean succeeded(OutcomeUnknownException unknown) {
        try {
            unknown.outcome().get(LIMIT.toSeconds(), TimeUnit.SECONDS);
            return true;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RefusedException || e.getCause() instanceof PartlyDoneException) return false;
            throw new DriftwoodException(String.valueOf(e.getCause()), true);
        } catch (TimeoutException e) {
            throw new DriftwoodException("a write has had no answer for " + LIMIT.toSeconds() + " s", true);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new DriftwoodException("interrupted while a write had no answer", true);
        }
    }
}
