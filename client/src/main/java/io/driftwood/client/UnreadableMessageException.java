package io.driftwood.client;

import org.jspecify.annotations.Nullable;

/**
 * A message could not be made into the type that was asked for. A newer program may have sent it. It is in this exception: to
 * pass it on, send its {@link Message#asDraft draft}. A plain receive has acknowledged it. A lease has not, and a transaction
 * does only if its body catches this and commits.
 */
public final class UnreadableMessageException extends WrongTypeException {
    private static final long serialVersionUID = 1;

    private final transient Message taken;

    public UnreadableMessageException(Message taken, @Nullable Throwable cause) {
        this(taken, cause, true);
    }

    /** @param hasLeftChannel whether the call that throws this has acknowledged the message */
    public UnreadableMessageException(Message taken, @Nullable Throwable cause, boolean hasLeftChannel) {
        super("a message was received, and cannot be read: " + cause, hasLeftChannel);
        this.taken = taken;
        initCause(cause);
    }

    /** Its references belong to the scope that received it. */
    public Message taken() {
        return taken;
    }
}
