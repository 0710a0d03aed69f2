package io.driftwood.client;

import io.driftwood.client.internal.channels.HeldMessage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * A message that is still in its channel, and that no other call is given while the lease lasts. To acknowledge it removes it.
 * It is delivered again, ahead of the others and marked as a repeat, if its time runs out, it is released, the scope that leased
 * it closes, or the program expires.
 *
 * <pre>{@code
 * for (LeasedMessage<Message> job : scope.lease(jobs, 100, Duration.ofMinutes(1), Duration.ofSeconds(5))) {
 *     if (!job.isRepeat() || !isMailed(job.message())) mail(job.message());
 *     job.acknowledge();
 * }
 * }</pre>
 */
public final class LeasedMessage<T> {
    final HandleOwner owner;
    final HeldMessage held;
    private final Acknowledger acknowledger;
    private final Function<Message, T> reader;

    /** A commit can overtake a release on the way, so the shard cannot be left to refuse it. Mapped leases share this. */
    final AtomicBoolean released;

    /** Its scope's call, and how long that may take. */
    record Acknowledger(Function<LeasedMessage<?>, CompletableFuture<Void>> call, LongSupplier timeoutNs) {}

    LeasedMessage(Acknowledger acknowledger, HandleOwner owner, HeldMessage held, Function<Message, T> reader) {
        this(acknowledger, owner, held, reader, new AtomicBoolean());
    }

    private LeasedMessage(
            Acknowledger acknowledger,
            HandleOwner owner,
            HeldMessage held,
            Function<Message, T> reader,
            AtomicBoolean released) {
        this.released = released;
        this.acknowledger = acknowledger;
        this.owner = owner;
        this.held = held;
        this.reader = reader;
    }

    /**
     * Its handles belong to the scope that leased it.
     *
     * @throws UnreadableMessageException if it cannot be made into the type that was asked for. It is still leased
     */
    public T message() {
        return reader.apply(new Message(owner, held));
    }

    /** As {@link Message#isRepeat}. */
    public boolean isRepeat() {
        return attempt() != 1;
    }

    /** As {@link Message#attempt}. */
    public int attempt() {
        return held.acknowledgement().attempt();
    }

    /**
     * Removes the message from its channel. To do so together with other changes, use {@link Transaction#acknowledge}.
     *
     * @throws LeaseEndedException if it is too late
     */
    public void acknowledge() {
        owner.engine.checkMayBlock();
        owner.engine.await(acknowledgeAsync(), acknowledger.timeoutNs.getAsLong());
    }

    public CompletableFuture<Void> acknowledgeAsync() {
        return acknowledger.call.apply(this);
    }

    /** Gives the message back, unless it has been acknowledged. It does not wait, and cannot fail. */
    public void release() {
        released.set(true);
        owner.engine.post(() -> owner.engine.program.heldMessages().letGo(held));
    }

    /** The same lease, whose {@link #message} is what the function makes of this one's, each time that it is asked for. */
    public <U> LeasedMessage<U> map(Function<T, U> function) {
        return new LeasedMessage<>(acknowledger, owner, held, reader.andThen(function), released);
    }
}
