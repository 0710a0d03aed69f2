package io.driftwood.torture.record;

/** How a call ended, as its caller saw it. */
public enum CallOutcome {
    /** It was about to be sent. If no later line replaces this one, the program died, and the outcome is unknown. */
    PENDING,
    DONE,
    /** Promised never to take effect. */
    REFUSED,
    UNKNOWN,
    /** The program's lease had ended. A write may have taken effect before that. */
    EXPIRED,
    /** A reference that the program held named no object. Always a violation. */
    FREED,
    /** The answer failed its own checksum. Always a violation. */
    WRONG,
    /** Any error that the promises don't allow for. Always a violation. */
    ERROR;

    /** Whether the caller can't tell if it took effect. It then may, at any time after its start. */
    public boolean isOpen() {
        return this != DONE && this != REFUSED;
    }
}
