package io.driftwood.client;

/**
 * A {@link LeasedMessage} could not be acknowledged, because its time had run out, or it had been released or acknowledged
 * already. The call or the transaction had no effect. Unless it was acknowledged before, the message is delivered again.
 */
public final class LeaseEndedException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public LeaseEndedException(String message) {
        super(message);
    }
}
