package io.driftwood.client.internal.transactions;

/**
 * X11: guesses whether the next transaction will send a commit that validates its reads. If it does, they need no term check. If it
 * doesn't, the check has to be made afterwards, which takes a round trip of its own.
 *
 * <p>Any thread may use it, with no lock. A lost update only makes a worse guess.
 */
public final class CommitForecast {
    private static final int CONVINCING_RUN = 4;

    private int validatedInARow;

    public boolean expectsValidation() {
        return validatedInARow >= CONVINCING_RUN;
    }

    /** For each attempt that has read something mutable. */
    public void ended(boolean validates) {
        if (!validates) validatedInARow = 0;
        else if (!expectsValidation()) validatedInARow++;
    }
}
