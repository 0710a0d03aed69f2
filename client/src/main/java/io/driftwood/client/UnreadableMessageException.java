package io.driftwood.client;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A message could not be made into the type that was asked for. A newer program may have sent it. It is still in its channel, and
 * will be delivered again unless it is {@link #taken}.
 */
public final class UnreadableMessageException extends WrongTypeException {
    private static final long serialVersionUID = 1;
    private static final String STAYS =
            "a message cannot be read, and stays in its channel unless it is taken from this exception: ";

    private final transient Supplier<Message> take;

    /** For a message that has left its channel. */
    public UnreadableMessageException(Message message, @Nullable Throwable cause) {
        this(message, cause, true);
    }

    /** @param hasLeftChannel whether the message has been acknowledged. If not, its lease is the caller's to end */
    public UnreadableMessageException(Message message, @Nullable Throwable cause, boolean hasLeftChannel) {
        this(cause, hasLeftChannel, "a message was received, and cannot be read: ", () -> message);
    }

    UnreadableMessageException(@Nullable Throwable cause, Supplier<Message> take) {
        this(cause, false, STAYS, take);
    }

    private UnreadableMessageException(
            @Nullable Throwable cause, boolean hasLeftChannel, String words, Supplier<Message> take) {
        super(words + cause, hasLeftChannel);
        this.take = take;
        initCause(cause);
    }

    /**
     * Takes the message as it is, so that its {@link Message#asDraft draft} can be sent elsewhere. From then on it counts as returned
     * by the call that threw: a plain receive acknowledges it at once, a transaction by its commit, and a lease when it is told to.
     *
     * @throws LeaseEndedException if it has gone back to its channel. After a plain receive that takes the scope's deadline, and at
     *     least five seconds. After a transaction's body has caught this and returned, it happens at the transaction's deadline.
     *     After a body has thrown, it happens at once
     */
    public Message taken() {
        return take.get();
    }

    static LeaseEndedException takenTooLate() {
        return new LeaseEndedException("the message had gone back to its channel before it was taken");
    }
}
