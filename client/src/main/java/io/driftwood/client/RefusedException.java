package io.driftwood.client;

/** The call had no effect and never will, so it can be tried again. Usually its shard was out of reach (R6). */
public class RefusedException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    private final boolean hasLostRace;

    public RefusedException(String message) {
        this(message, false);
    }

    RefusedException(String message, boolean hasLostRace) {
        super(message);
        this.hasLostRace = hasLostRace;
    }

    /** For collections: whether it is of a transaction that met a rival, and had no time for another attempt. */
    public final boolean hasLostRace() {
        return hasLostRace;
    }
}
