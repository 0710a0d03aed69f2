package io.driftwood.client;

import io.driftwood.client.internal.channels.HeldMessage;
import io.driftwood.client.internal.channels.HeldMessages;
import io.driftwood.client.internal.channels.LeaseTerms;
import io.driftwood.client.internal.channels.Receive;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.threads.Waiter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call that waits on a channel. It only leases, so it can be given up at any moment, and its outcome is never unknown (T2). */
abstract class ReceiveCall<R> implements Receive {
    final CallFuture<R> promise = new CallFuture<>();
    final HandleOwner owner;
    final Engine engine;
    final HeldMessages held;

    private ReceiveCall(HandleOwner owner) {
        this.owner = owner;
        this.engine = owner.engine;
        this.held = engine.program.heldMessages();
    }

    /** @param timeoutNs how long the shard may take to answer, after the wait */
    final CallFuture<R> start(Ref channel, LeaseTerms terms, long waitNs, long timeoutNs) {
        engine.checkOwns(channel);
        long untilNs = engine.deadline(waitNs);
        engine.start(
                () -> {
                    if (engine.isReleased(channel.owner)) failed(HandleOwner.CLOSED);
                    else engine.program.receive(terms, owner.rootSet, untilNs, timeoutNs, this);
                },
                promise);
        return promise;
    }

    /** An interrupt cancels the call. If a message has come first, that is returned, and the interrupt is kept for later. */
    static <R> R await(Engine engine, CompletableFuture<R> call) throws InterruptedException {
        Waiter.awaitAlone(call, () -> call.cancel(false));
        if (call.isCancelled() && Thread.interrupted()) throw new InterruptedException();
        return engine.await(call);
    }

    /** For a transaction's body, which cannot throw an interrupt. It gets nothing, and its thread stays interrupted. */
    static <T> Optional<T> awaitKeepingInterrupt(Engine engine, Supplier<CompletableFuture<Optional<T>>> call) {
        if (Thread.currentThread().isInterrupted()) return Optional.empty();
        try {
            return await(engine, call.get());
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    @Override
    public final void failed(CallFailure failure) {
        promise.failed(new CallFailure(failure.kind(), failure.message()));
    }

    @Override
    public final boolean hasGivenUp() {
        // A message's handles would be void.
        if (owner.isClosed()) promise.failed(HandleOwner.CLOSED);
        return promise.hasGivenUp();
    }

    /** It leaves the leases to its caller, and they last no longer than its scope. */
    static final class Leasing<R> extends ReceiveCall<R> {
        private final Function<List<HeldMessage>, R> result;

        Leasing(HandleOwner owner, Function<List<HeldMessage>, R> result) {
            super(owner);
            this.result = result;
        }

        @Override
        public void take(List<HeldMessage> messages) {
            // An acknowledgement names the channel, and may be tried even after the lease has been released.
            if (!messages.isEmpty())
                engine.program.hold(owner.rootSet, messages.get(0).terms().channel());
            for (HeldMessage message : messages) held.keep(message, owner.rootSet, why -> false);
            promise.whenDone((value, failure) -> {
                if (failure != null) engine.post(() -> messages.forEach(held::letGo));
            });
            promise.done(result.apply(messages));
        }
    }

    /**
     * A plain receive. A cancel can win the race for its future until the last moment, so only the way in which that has
     * completed decides whether the message is acknowledged or released.
     */
    static final class Acknowledging<T> extends ReceiveCall<Optional<T>> implements HeldMessages.Recipient {
        private final Function<Message, CompletableFuture<T>> readRest;

        /** What its caller was given, if that has the message in it: its result, or an {@link UnreadableMessageException}. */
        private volatile @Nullable Object offered;

        /** Set by whichever comes first: the offer, or the loop's ending of the call. That one only settles the future at first. */
        private final AtomicBoolean isDecided = new AtomicBoolean();

        private boolean hasLoopDecided;

        Acknowledging(HandleOwner owner, Function<Message, CompletableFuture<T>> readRest) {
            super(owner);
            this.readRest = readRest;
        }

        @Override
        public void take(List<HeldMessage> messages) {
            if (messages.isEmpty()) {
                promise.done(Optional.empty());
                return;
            }
            HeldMessage leased = messages.get(0);
            held.keep(leased, owner.rootSet, this);
            promise.whenDone((value, failure) -> engine.post(() -> held.letGo(leased)));
            // The function is the application's, so it runs as any other callback does.
            CallFuture<Message> arrived = new CallFuture<>();
            arrived.whenDone((message, never) -> {
                var unused = read(message).handle((value, failure) -> offer(message, value, failure));
            });
            arrived.done(new Message(owner, leased));
        }

        private CompletableFuture<T> read(Message message) {
            try {
                return readRest.apply(message).thenApply(Objects::requireNonNull);
            } catch (RuntimeException | Error e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        private boolean offer(Message message, T value, @Nullable Throwable wrapped) {
            Throwable failure = wrapped instanceof CompletionException ? wrapped.getCause() : wrapped;
            if (owner.isClosed()) return promise.completeExceptionally(CallFuture.exception(HandleOwner.CLOSED));
            if (failure instanceof DriftwoodException ofACall && ofACall.saysNothingOfTheData())
                return promise.completeExceptionally(ofACall);
            if (wrapped == null) {
                Optional<T> result = Optional.of(value);
                offered = result;
                return isDecided.compareAndSet(false, true) && promise.complete(result);
            }
            var unreadable = new UnreadableMessageException(message, failure);
            offered = unreadable;
            return isDecided.compareAndSet(false, true) && promise.completeExceptionally(unreadable);
        }

        @Override
        public boolean endAndTellIfReceived(CallFailure why) {
            hasLoopDecided |= isDecided.compareAndSet(false, true);
            if (hasLoopDecided) {
                failed(why);
                return false;
            }
            // The offer's very next step completes it, with none of the application's code in between.
            while (!promise.isDone()) Thread.onSpinWait();
            // A caller can also complete the future itself, as a timeout does.
            return promise.handle((value, failure) -> offered != null && (value == offered || failure == offered))
                    .join();
        }
    }
}
