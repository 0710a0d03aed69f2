package io.driftwood.client;

import io.driftwood.client.internal.channels.HeldMessage;
import io.driftwood.client.internal.channels.HeldMessages;
import io.driftwood.client.internal.channels.LeaseTerms;
import io.driftwood.client.internal.channels.Receive;
import io.driftwood.client.internal.common.CallFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One call that waits on a channel. It only leases, so it can be given up at any moment, and its outcome is never unknown (T2). */
abstract class ReceiveCall<R> implements Receive {
    final CallFuture<R> promise = new CallFuture<>();
    final HandleOwner owner;
    final Engine engine;
    final HeldMessages held;

    ReceiveCall(HandleOwner owner) {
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
    static <R> R await(Engine engine, CompletableFuture<R> call, long waitNs, long timeoutNs)
            throws InterruptedException {
        return new BlockedCall<>(engine, call, BlockedCall.Effect.LEASES, engine.countdown(waitNs + timeoutNs))
                .awaitInterruptibly();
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
                if (failure != null) engine.post(() -> messages.forEach(held::letGoUnseen));
            });
            promise.done(result.apply(messages));
        }
    }
}
