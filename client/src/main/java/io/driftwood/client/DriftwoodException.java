package io.driftwood.client;

import org.jspecify.annotations.Nullable;

/** Any failure of a call. Only one that {@link #mayHaveTakenEffect} leaves the state of the heap in doubt. */
public class DriftwoodException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean mayHaveTakenEffect;

    public DriftwoodException(String message) {
        this(message, false);
    }

    public DriftwoodException(String message, boolean mayHaveTakenEffect) {
        super(message);
        this.mayHaveTakenEffect = mayHaveTakenEffect;
    }

    /** The loop's stack would tell a blocked caller nothing, so this gives it its own. */
    final DriftwoodException inThisThread() {
        super.fillInStackTrace();
        return this;
    }

    /** True of an unknown outcome, of a call that was partly done, and of a write that was on its way when the program expired or closed. */
    public final boolean mayHaveTakenEffect() {
        return mayHaveTakenEffect;
    }

    /** Whether a call failed for want of a cluster or a program to make it, and not for anything that it read. */
    final boolean saysNothingOfTheData() {
        return this instanceof RefusedException || this instanceof ExpiredException || this instanceof ClosedException;
    }

    static boolean isFailureOfACall(@Nullable Throwable thrown) {
        return thrown instanceof DriftwoodException ours && ours.saysNothingOfTheData();
    }
}
