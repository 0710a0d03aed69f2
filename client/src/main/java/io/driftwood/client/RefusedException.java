package io.driftwood.client;

/** The call had no effect and never will, so it can be tried again. Usually its shard was out of reach (R6). */
public class RefusedException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public RefusedException(String message) {
        super(message);
    }
}
