package io.driftwood.freight.service;

/** The service has decided against a change, and has changed nothing. */
public final class DeclinedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DeclinedException(String why) {
        super(why);
    }
}
