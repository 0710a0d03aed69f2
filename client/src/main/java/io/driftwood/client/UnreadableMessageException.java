package io.driftwood.client;

import org.jspecify.annotations.Nullable;

/**
 * A message could not be made into the type that was asked for. A newer program may have sent it. It is still in its channel, and
 * will be delivered again unless it is {@link #taken}.
 */
public final class UnreadableMessageException extends WrongTypeException {
    private static final long serialVersionUID = 1;

    private final transient Message message;
    private final transient Runnable take;

    /** For a message whose lease is its caller's to end. */
    public UnreadableMessageException(Message message, @Nullable Throwable cause) {
        this(message, cause, () -> {});
    }

    UnreadableMessageException(Message message, @Nullable Throwable cause, Runnable take) {
        super("a message cannot be read, and stays in its channel unless it is taken from this exception: " + cause);
        this.message = message;
        this.take = take;
        initCause(cause);
    }

    /**
     * Takes the message as it is, so that its {@link Message#asDraft draft} can be sent elsewhere. From then on it counts as returned
     * by the call that threw: a plain receive acknowledges it at once, a transaction by its commit, and a lease when it is told to.
     *
     * @throws LeaseEndedException if it has gone back to its channel. After a plain receive that takes the scope's deadline, and at
     *     least five seconds. In a transaction, it must be taken before the body returns
     */
    public Message taken() {
        take.run();
        return message;
    }

    static LeaseEndedException takenTooLate() {
        return new LeaseEndedException("the message had gone back to its channel before it was taken");
    }
}
