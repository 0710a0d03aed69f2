package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.wire.MalformedException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A call's future. After "unknown", the real outcome goes to a second one, which the exception carries (R6). */
final class CallFuture<T extends @Nullable Object> extends CompletableFuture<T> implements Caller<T> {
    private CompletableFuture<T> waiting = this;

    @Override
    public boolean done(@Nullable T value) {
        return waiting.complete(value);
    }

    @Override
    public void failed(CallFailure failure) {
        waiting.completeExceptionally(exception(failure));
    }

    /** False if the caller had given up. */
    boolean fail(DriftwoodException failure) {
        return waiting.completeExceptionally(failure);
    }

    @Override
    public void overdue(String why) {
        if (waiting != this || isDone()) return;
        CompletableFuture<T> outcome = new CompletableFuture<>();
        // Another thread may cancel at this very moment, and then nobody would have the second future.
        if (completeExceptionally(new OutcomeUnknownException(why, outcome))) waiting = outcome;
    }

    @Override
    public boolean hasGivenUp() {
        return waiting.isDone();
    }

    /** As {@link #thenApply}, but a failure gains no stack trace, which would cost more than all the rest of a refusal. */
    <U extends @Nullable Object> CompletableFuture<U> thenQuietly(Function<T, U> next) {
        return handle((value, failure) -> {
            if (failure != null) throw new Wrapped(failure);
            return next.apply(value);
        });
    }

    private static final class Wrapped extends CompletionException {
        private static final long serialVersionUID = 1;

        Wrapped(Throwable cause) {
            super(cause.getMessage(), cause);
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    /** Not {@code whenComplete}, which would wrap each failure, stack trace and all, for a future that nobody reads. */
    void whenDone(BiConsumer<T, @Nullable Throwable> action) {
        var unused = handle((value, failure) -> {
            action.accept(value, failure);
            return true;
        });
    }

    /** A caller whose result is converted on its way to this promise. */
    <S> Caller<S> after(Function<S, T> convert) {
        return new Caller<>() {
            @Override
            public boolean done(@Nullable S value) {
                try {
                    return CallFuture.this.done(convert.apply(value));
                } catch (MalformedException e) {
                    failed(new CallFailure(CallFailure.Kind.BROKEN, "a node gave a bad answer: " + e.getMessage()));
                    return false;
                }
            }

            @Override
            public void failed(CallFailure failure) {
                CallFuture.this.failed(failure);
            }

            @Override
            public void overdue(String why) {
                CallFuture.this.overdue(why);
            }

            @Override
            public boolean hasGivenUp() {
                return CallFuture.this.hasGivenUp();
            }
        };
    }

    static DriftwoodException exception(CallFailure failure) {
        String why = failure.message();
        return switch (failure.kind()) {
            case REFUSED -> new RefusedException(why);
            case OVERLOADED -> new OverloadedException(why);
            case HEAP_FULL -> new HeapFullException(why);
            case CHANNEL_FULL -> new ChannelFullException(why);
            case CONFLICT -> new ConflictException(why);
            case BAD_ARGUMENT -> new BadArgumentException(why);
            case WRONG_TYPE -> new WrongTypeException(why);
            case FREED -> new FreedException(why);
            case LOST -> new LostException(why);
            case NO_TICKET -> new NoTicketException(why);
            case LEASE_ENDED -> new LeaseEndedException(why);
            case EXPIRED -> new ExpiredException(why, failure.mayHaveRun());
            case CLOSED -> new ClosedException(why, failure.mayHaveRun());
            case BROKEN -> new DriftwoodException(why, failure.mayHaveRun());
        };
    }
}
