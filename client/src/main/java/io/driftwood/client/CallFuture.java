package io.driftwood.client;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.Obstacle;
import io.driftwood.client.internal.routing.Way;
import io.driftwood.client.internal.threads.BlockingCalls;
import io.driftwood.transport.LoopThread;
import io.driftwood.wire.MalformedException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A call's future. After "unknown", the real outcome goes to a second one, which the exception carries (R6).
 *
 * <p>To complete a future is to run whatever the application has chained to it. So the loop only settles it, which is final, and
 * completes it {@link LoopThread#callBack later in the turn}. What is chained to it may find itself on another thread than the loop's, and
 * must post to the {@link Engine} like any caller.
 */
class CallFuture<T extends @Nullable Object> extends CompletableFuture<T> implements Caller<T>, Runnable {
    final @Nullable Object blockingCall;
    private CallFuture<T> waiting = this;

    /** A caller's thread settles only a call that the loop never got, or after it has seen that the loop has stopped. */
    private boolean isSettled;

    private @Nullable T value;
    private @Nullable DriftwoodException failure;
    private OpenCalls.@Nullable Room room;

    // Where it is among the open calls, from when the loop has taken it until it completes.
    private @Nullable Object @Nullable [] page;
    private int line;

    CallFuture() {
        blockingCall = BlockingCalls.current();
    }

    /** A further step of the same call, for the loop to make. */
    CallFuture(CallFuture<?> call) {
        blockingCall = call.blockingCall;
    }

    final boolean isListed() {
        return page != null;
    }

    final void listedAt(@Nullable Object[] page, int line) {
        this.page = page;
        this.line = line;
    }

    final void strikeOff() {
        @Nullable Object[] listedOn = page;
        if (listedOn == null) return;
        listedOn[line] = null;
        page = null;
    }

    @Override
    public boolean complete(@Nullable T value) {
        strikeOff();
        return super.complete(value);
    }

    @Override
    public final boolean completeExceptionally(Throwable failure) {
        strikeOff();
        return super.completeExceptionally(failure);
    }

    @Override
    public final boolean cancel(boolean mayInterruptIfRunning) {
        strikeOff();
        return super.cancel(mayInterruptIfRunning);
    }

    /** Before the call starts. False if its request does not fit. */
    final boolean takeRoom(OpenCalls all, long requestBytes, boolean writes, Supplier<Way> way) {
        if (!OpenCalls.counts(requestBytes, writes)) return true;
        room = all.makeRoom(requestBytes, way);
        return room != null;
    }

    final void giveBackRoom() {
        if (room != null) room.giveBack();
    }

    /** False if the caller had given up. It may yet do so, by a cancel that comes before the future has completed. */
    @Override
    public boolean done(@Nullable T value) {
        return waiting.settle(value, null);
    }

    @Override
    public void failed(CallFailure failure) {
        giveBackRoom();
        if (!hasGivenUp()) fail(exception(failure));
    }

    /** False if the caller had given up. */
    boolean fail(DriftwoodException failure) {
        return waiting.settle(null, failure);
    }

    @Override
    public void overdue(String why) {
        overdue(why, () -> {});
    }

    /** @param onAsked runs when the caller asks for the outcome */
    void overdue(String why, Runnable onAsked) {
        if (isSettled) return;
        waiting = new CallFuture<>();
        @Nullable Object[] listedOn = page;
        page = null;
        // Another thread may have cancelled, even at this very moment, and then nobody would have the second future.
        if (!settle(null, new OutcomeUnknownException("the call may yet take effect, but " + why, waiting, onAsked)))
            waiting = this;
        if (listedOn == null) return;
        listedOn[line] = waiting;
        waiting.listedAt(listedOn, line);
        if (waiting.isDone()) waiting.strikeOff();
    }

    private boolean settle(@Nullable T value, @Nullable DriftwoodException failure) {
        if (isSettled || isDone()) return false;
        isSettled = true;
        this.value = value;
        this.failure = failure;
        LoopThread.callBack(this);
        return true;
    }

    /** Completes it as it has been settled. It is its own callback, which saves an object for each call. */
    @Override
    public final void run() {
        Object before = BlockingCalls.workFor(blockingCall);
        try {
            deliver(value, failure);
        } finally {
            BlockingCalls.workFor(before);
        }
    }

    /** A subclass does here what it would otherwise chain to itself, which takes three more objects. It may be on any thread. */
    void deliver(@Nullable T value, @Nullable DriftwoodException failure) {
        if (failure == null) complete(value);
        else if (!completeExceptionally(failure)) waiting.cancel(false); // Nobody has the second future.
    }

    @Override
    public boolean hasGivenUp() {
        return waiting.isSettled || waiting.isDone();
    }

    /** On the loop: the future that its outcome is to go to. */
    final CallFuture<T> ofOutcome() {
        return waiting;
    }

    /** As {@link #thenApply}, but a failure is {@link #passedOn}. */
    <U extends @Nullable Object> CompletableFuture<U> thenQuietly(Function<T, U> next) {
        return handle((value, failure) -> {
            if (failure != null) throw passedOn(failure);
            return next.apply(value);
        });
    }

    /** A failure as a dependent future has it, but with no stack trace, which would cost more than all the rest of a refusal. */
    static CompletionException passedOn(Throwable failure) {
        return new Wrapped(failure);
    }

    /** The failure as it was before it was {@link #passedOn}. */
    static @Nullable Throwable unwrapped(@Nullable Throwable failure) {
        return failure instanceof Wrapped ? failure.getCause() : failure;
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
            case OUTRUN -> new RefusedException(why, true);
            case OVERLOADED -> new OverloadedException(why);
            case HEAP_FULL -> new HeapFullException(why);
            case CHANNEL_FULL -> new ChannelFullException(why);
            case CONFLICT -> new ConflictException(why, failure.obstacle(), failure.culprit());
            case OUT_OF_BOUNDS ->
                new OutOfBoundsException((Obstacle.Bounds) Objects.requireNonNull(failure.obstacle()), why);
            case BAD_ARGUMENT -> new BadArgumentException(why);
            case WRONG_TYPE -> new WrongTypeException(why);
            case FREED -> new FreedException(why);
            case LOST -> new LostException(why);
            case NO_TICKET -> new NoTicketException(why);
            case LEASE_ENDED -> new LeaseEndedException(why);
            case EXPIRED -> new ExpiredException(why, failure.mayHaveRun());
            case LOOP_FAILED ->
                failure.mayHaveRun() ? new DriftwoodException(why, true) : new ExpiredException(why, false);
            case CLOSED -> new ClosedException(why, failure.mayHaveRun());
            case VIEW_ENDED -> new ViewEndedException(why);
            case BROKEN -> new DriftwoodException(why, failure.mayHaveRun());
        };
    }
}
