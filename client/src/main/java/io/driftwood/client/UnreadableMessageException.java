package io.driftwood.client;

import org.jspecify.annotations.Nullable;

/**
 * A message was taken, and could not be made into the type that was asked for. A newer program may have sent it. It has
 * left its channel, and is in this exception: to pass it on, send its {@link Message#asDraft draft}.
 */
public final class UnreadableMessageException extends WrongTypeException {
    private static final long serialVersionUID = 1;

    private final transient Message taken;

    public UnreadableMessageException(Message taken, @Nullable Throwable cause) {
        super("a message was taken, and cannot be read: " + cause, true);
        this.taken = taken;
        initCause(cause);
    }

    /** Its references belong to the scope that received it. */
    public Message taken() {
        return taken;
    }
}
