package io.driftwood.client;

/**
 * Something was not as a transaction {@link Transaction#expectLong expected}, so none of the transaction happened. That was so at an
 * instant when all that the transaction had read was so too.
 */
public final class ExpectationException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    private final long object;

    ExpectationException(Ref object, Object part) {
        super(part + " of " + object + " was not as the transaction expected");
        this.object = object.id();
    }

    /** The {@link Ref#id} of the object or the map. If several expectations fail, it is that of any of them. */
    public long objectId() {
        return object;
    }

    /** A mismatch is routine, and the loop's stack would say nothing. A blocking call adds its caller's. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
