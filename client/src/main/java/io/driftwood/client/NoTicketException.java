package io.driftwood.client;

/** The ticket was redeemed already, or its life has ended. */
public final class NoTicketException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public NoTicketException(String message) {
        super(message);
    }
}
