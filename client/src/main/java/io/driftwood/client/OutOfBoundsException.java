package io.driftwood.client;

import io.driftwood.client.internal.common.Obstacle;
import io.driftwood.wire.Refs;

/**
 * One of a transaction's {@link Transaction#add adds} would have left its bounds, so none of the transaction happened. That was so at
 * an instant when all that the transaction had read was so too.
 */
public final class OutOfBoundsException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    private final long object;
    private final int field;
    private final long value;

    OutOfBoundsException(Obstacle.Bounds at, String why) {
        super("long field " + at.field() + " of "
                + (Refs.isName(at.object()) ? "a new object" : Refs.format(at.object())) + ": " + why);
        object = at.object();
        field = at.field();
        value = at.value();
    }

    /** The {@link Ref#id} of the object that was added to, or 0 if the transaction was making it. If several adds fail, it is any of them. */
    public long objectId() {
        return Refs.isName(object) ? Refs.NULL : object;
    }

    Obstacle.Bounds bounds() {
        return new Obstacle.Bounds(object, field, value);
    }

    /** A full vessel is routine, and the loop's stack would say nothing. A blocking call adds its caller's. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
