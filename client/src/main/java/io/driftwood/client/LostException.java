package io.driftwood.client;

/**
 * The object was lost before a {@code driftwood salvage}. The call had no effect, and will fail in the same way for ever. The
 * reference never comes to name another object. It can still be compared, stored and overwritten.
 */
public final class LostException extends FreedException {
    private static final long serialVersionUID = 1;

    public LostException(String message) {
        super(message);
    }
}
