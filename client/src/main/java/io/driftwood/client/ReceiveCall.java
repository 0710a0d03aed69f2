package io.driftwood.client;

import io.driftwood.client.internal.channels.Receive;
import io.driftwood.client.internal.channels.StrandedMessage;
import io.driftwood.client.internal.channels.TakenMessage;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One receive. However it ends, a message that was taken for it reaches its caller, or is handed back to the program (T2). */
final class ReceiveCall<T> implements Receive {
    /** A refusal may come at once, if the client is overloaded. */
    private static final long RETRY_NS = 50_000_000;

    final CallFuture<Optional<T>> promise = new CallFuture<>();
    private final HandleOwner owner;
    private final Engine engine;
    private final Ref channel;
    private final Function<Message, CompletableFuture<T>> readRest;

    ReceiveCall(HandleOwner owner, Ref channel, Function<Message, CompletableFuture<T>> readRest) {
        this.owner = owner;
        this.engine = owner.engine;
        this.channel = channel;
        this.readRest = readRest;
    }

    /** On the loop. */
    void start(long untilNs, long timeoutNs) {
        engine.program.receive(channel.id, channel.owner.rootSet, owner.rootSet, untilNs, timeoutNs, this);
    }

    /** An interrupt ends the wait for a message, but not for a take that has left. If that brings one, the interrupt is kept for later. */
    Optional<T> await() throws InterruptedException {
        Waiter.awaitAlone(promise, this::callOff);
        try {
            Optional<T> result = engine.await(promise);
            if (result.isEmpty() && Thread.interrupted()) throw new InterruptedException();
            return result;
        } catch (DriftwoodException e) {
            if (!e.mayHaveTakenEffect() && Thread.interrupted()) throw new InterruptedException();
            throw e;
        }
    }

    void callOff() {
        engine.post(() -> engine.program.callOff(channel.id, this));
    }

    @Override
    public boolean done(@Nullable TakenMessage taken) {
        if (taken == null) return promise.done(Optional.empty());
        Message message = new Message(new View(owner, Refs.NULL, 0, taken.image(), 0, ReadPath.NONE));
        CompletableFuture<T> whole = read(message);
        if (whole.isDone() && !whole.isCompletedExceptionally()) return give(whole.join());
        taken.borrow(this);
        follow(whole, taken, message);
        return true;
    }

    private CompletableFuture<T> read(Message message) {
        try {
            return readRest.apply(message).thenApply(Objects::requireNonNull);
        } catch (RuntimeException | Error e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void follow(CompletableFuture<T> whole, TakenMessage taken, Message message) {
        var unused = whole.whenComplete((value, failure) -> engine.post(() -> {
            if (failure == null) taken.settle(this, give(value));
            else notRead(taken, message, failure instanceof CompletionException ? failure.getCause() : failure);
        }));
    }

    private boolean give(T value) {
        return !hasGivenUp() && promise.done(Optional.of(value));
    }

    private void notRead(TakenMessage taken, Message message, @Nullable Throwable why) {
        if (hasGivenUp()) {
            taken.settle(this, false);
        } else if (why instanceof RefusedException) {
            // A refusal would say that the message was still in the channel.
            promise.overdue("a message was taken, but the rest of it has yet to be read: " + why.getMessage());
            engine.loop.schedule(RETRY_NS, () -> follow(read(message), taken, message));
        } else {
            taken.settle(this, promise.fail(new UnreadableMessageException(message, why)));
        }
    }

    @Override
    public boolean endWith(CallFailure failure) {
        return promise.fail(CallFuture.exception(failure));
    }

    @Override
    public boolean endWith(List<StrandedMessage> messages) {
        return promise.fail(StrandedMessages.exception(engine, messages));
    }

    @Override
    public void overdue(String why) {
        promise.overdue(why);
    }

    @Override
    public boolean hasGivenUp() {
        // A message's handles would be void.
        if (owner.isClosed()) promise.failed(HandleOwner.CLOSED);
        return promise.hasGivenUp();
    }
}
