package io.driftwood.torture.check;

import java.util.Locale;

/** What a record shows of a promise, from best to worst. */
public enum Verdict {
    KEPT(0),
    /** It shows neither that the promise was kept nor that it was broken. That is not a pass. */
    INCONCLUSIVE(3),
    BROKEN(1);

    private final int exitStatus;

    Verdict(int exitStatus) {
        this.exitStatus = exitStatus;
    }

    public int exitStatus() {
        return exitStatus;
    }

    public Verdict worse(Verdict other) {
        return compareTo(other) >= 0 ? this : other;
    }

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
