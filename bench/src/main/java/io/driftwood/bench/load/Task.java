package io.driftwood.bench.load;

/** What a fleet does in one shift. */
public record Task(Kind kind, double ratePerS, int warmUpS) {
    public enum Kind {
        REPLANS,
        /** As if the workload scattered. The plans that are not replanned stay where they were loaded. */
        SCATTERED_REPLANS,
        /** Moves of the {@link io.driftwood.bench.audit.ShellGame}, which are tallied as replans that won. */
        SHELL_GAME
    }

    public static Task replans(double ratePerS, int warmUpS) {
        return new Task(Kind.REPLANS, ratePerS, warmUpS);
    }
}
