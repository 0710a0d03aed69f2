package io.driftwood.gc.global;

/** For the log: what one leader's tracing waited for in one mark. */
final class MarkTimes {
    int loans;
    long refusedMarks;

    private final long beganNs;
    private long notedNs;
    private boolean wasLent;
    private boolean hadGrey;
    private boolean wasOutboxFull;
    private long lentNs;
    private long greyNs;
    private long outboxFullNs;
    private long lastGreyNs;

    MarkTimes(long nowNs) {
        beganNs = nowNs;
        notedNs = nowNs;
        lastGreyNs = nowNs;
    }

    /** How things stand until the next call. */
    void note(boolean isLent, boolean hasGrey, boolean isOutboxFull, long nowNs) {
        if (wasLent) lentNs += nowNs - notedNs;
        else if (wasOutboxFull) outboxFullNs += nowNs - notedNs;
        if (hadGrey) {
            greyNs += nowNs - notedNs;
            lastGreyNs = nowNs;
        }
        notedNs = nowNs;
        wasLent = isLent;
        hadGrey = hasGrey;
        wasOutboxFull = isOutboxFull;
    }

    /** In milliseconds. */
    @Override
    public String toString() {
        return "It had grey objects for %d, last at %d. Of that, %d went in %d loans and %d in waiting for its outbox. It refused %d marks"
                .formatted(
                        greyNs / 1_000_000,
                        (lastGreyNs - beganNs) / 1_000_000,
                        lentNs / 1_000_000,
                        loans,
                        outboxFullNs / 1_000_000,
                        refusedMarks);
    }
}
