package io.driftwood.client;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.internal.channels.HeldMessage;
import io.driftwood.client.internal.channels.HeldMessages;
import io.driftwood.client.internal.channels.LeaseTerms;
import io.driftwood.client.internal.common.CallFailure;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A receive that acknowledges its message once its caller has it. A cancel can win the race for its future until the last moment, so
 * only the way in which that has completed decides whether the message is acknowledged or released.
 */
final class PlainReceive<T> extends ReceiveCall<Optional<T>> implements HeldMessages.Recipient {
    private final Function<Message, CompletableFuture<T>> readRest;
    private final long timeoutNs;

    /** Whether the future's value is what the caller gets. If not, the caller's thread has yet to take the message. */
    private boolean isLastStep = true;

    private volatile @Nullable Receipt receipt;

    /** What its caller was given, if that has the message in it: its result, or an {@link UnreadableMessageException}. */
    private volatile @Nullable Object offered;

    /** Set by whichever comes first: the offer, or the loop's ending of the call. That one only settles the future at first. */
    private final AtomicBoolean isDecided = new AtomicBoolean();

    private boolean hasLoopDecided;

    PlainReceive(HandleOwner owner, long timeoutNs, Function<Message, CompletableFuture<T>> readRest) {
        super(owner);
        this.timeoutNs = timeoutNs;
        this.readRest = readRest;
    }

    CompletableFuture<Optional<T>> start(Ref channel, long waitNs) {
        return start(channel, LeaseTerms.untimed(channel.id), waitNs, timeoutNs);
    }

    /** Blocks, and makes its result on this thread. */
    <R> Optional<R> run(Ref channel, long waitNs, Function<T, R> decode) throws InterruptedException {
        isLastStep = false;
        return await(engine, start(channel, waitNs), waitNs, timeoutNs).map(whole -> handOver(whole, decode));
    }

    private <R> R handOver(T whole, Function<T, R> decode) {
        Receipt message = requireNonNull(receipt);
        R result;
        try {
            result = requireNonNull(decode.apply(whole));
            owner.checkOpen();
        } catch (Throwable failure) {
            if (!DriftwoodException.isFailureOfACall(failure)) throw message.setAside(failure, timeoutNs);
            message.endLease();
            throw failure;
        }
        CallFailure tooLate = message.take();
        if (tooLate != null) throw CallFuture.exception(tooLate);
        return result;
    }

    @Override
    public void take(List<HeldMessage> messages) {
        if (messages.isEmpty()) {
            promise.done(Optional.empty());
            return;
        }
        HeldMessage leased = messages.get(0);
        Receipt mine = new Receipt(owner, leased);
        receipt = mine;
        held.keep(leased, owner.rootSet, this);
        promise.whenDone((value, failure) -> {
            boolean isLeftToCaller = wasOffered(failure) || (wasOffered(value) && !isLastStep);
            if (!isLeftToCaller) mine.endLease();
        });
        // The function is the application's, so it runs as any other callback does.
        CallFuture<Message> arrived = new CallFuture<>(promise);
        arrived.whenDone((message, never) -> {
            var unused = read(message)
                    .handle((value, failure) -> offer(mine, value, failure))
                    .exceptionally(promise::completeExceptionally);
        });
        arrived.done(new Message(owner, leased));
    }

    private CompletableFuture<T> read(Message message) {
        try {
            return readRest.apply(message).thenApply(Objects::requireNonNull);
        } catch (Throwable e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private boolean offer(Receipt message, T value, @Nullable Throwable wrapped) {
        Throwable failure = wrapped instanceof CompletionException ? wrapped.getCause() : wrapped;
        if (owner.isClosed()) return promise.completeExceptionally(CallFuture.exception(HandleOwner.CLOSED));
        if (DriftwoodException.isFailureOfACall(failure)) return promise.completeExceptionally(requireNonNull(failure));
        if (wrapped == null) {
            Optional<T> result = Optional.of(value);
            offered = result;
            return isDecided.compareAndSet(false, true) && promise.complete(result);
        }
        DriftwoodException unreadable = message.setAside(failure, timeoutNs);
        offered = unreadable;
        return isDecided.compareAndSet(false, true) && promise.completeExceptionally(unreadable);
    }

    /** A caller can also complete the future itself, as a timeout does. */
    private boolean wasOffered(@Nullable Object outcome) {
        return outcome != null && outcome == offered;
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
        boolean hasResult =
                promise.handle((value, failure) -> wasOffered(value)).join();
        return (hasResult && isLastStep) || requireNonNull(receipt).endAndTellIfReceived(why);
    }
}
