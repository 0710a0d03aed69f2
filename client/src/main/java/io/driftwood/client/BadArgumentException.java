package io.driftwood.client;

/** The call makes no sense, such as a field that the object lacks. It had no effect, and would fail again. */
public final class BadArgumentException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public BadArgumentException(String message) {
        super(message);
    }
}
