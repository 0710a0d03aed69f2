package io.driftwood.client;

/** An object is not of the type that its handle promised. */
public sealed class WrongTypeException extends DriftwoodException permits UnreadableMessageException {
    private static final long serialVersionUID = 1;

    public WrongTypeException(String message) {
        super(message);
    }

    WrongTypeException(String message, boolean mayHaveTakenEffect) {
        super(message, mayHaveTakenEffect);
    }
}
