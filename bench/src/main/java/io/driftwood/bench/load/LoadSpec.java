package io.driftwood.bench.load;

/**
 * What a driver does in one run.
 *
 * @param blocks whether each replan makes blocking calls, on a virtual thread of its own
 */
public record LoadSpec(Kind kind, double ratePerS, int warmUpS, Surge surge, boolean blocks) {
    /** Another rate, between two times from the start of the run. */
    public record Surge(double ratePerS, int fromS, int toS) {
        public static final Surge NONE = new Surge(0, 0, 0);
    }

    public enum Kind {
        REPLANS,
        /** As if the workload scattered. The plans that are not replanned stay where they were loaded. */
        SCATTERED_REPLANS,
        /** As if the workload had owners. Here too, the plans that are not replanned stay where they were loaded. */
        OWNED_REPLANS,
        /** Moves of the {@link io.driftwood.bench.audit.ShellGameLoad}, which are tallied as replans that won. */
        SHELL_GAME,
        /** Replans of the {@link io.driftwood.bench.audit.BookingLoad}, on orders of their own. */
        BOOKINGS
    }

    public static LoadSpec replans(double ratePerS, int warmUpS) {
        return new LoadSpec(Kind.REPLANS, ratePerS, warmUpS, Surge.NONE, false);
    }

    /** The same work at another rate, with no surge. */
    public LoadSpec at(double otherRatePerS, int otherWarmUpS) {
        return new LoadSpec(kind, otherRatePerS, otherWarmUpS, Surge.NONE, blocks);
    }

    public LoadSpec blocking() {
        return new LoadSpec(kind, ratePerS, warmUpS, surge, true);
    }
}
