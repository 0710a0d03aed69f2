package io.driftwood.freight;

import io.driftwood.client.DriftwoodException;

/** The heap showed something that no planner wrote, or hid something that it had acknowledged. */
public final class WrongAnswerException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    WrongAnswerException(long order, String what) {
        super("order " + order + ": " + what);
    }

    public WrongAnswerException(String what) {
        super(what);
    }
}
