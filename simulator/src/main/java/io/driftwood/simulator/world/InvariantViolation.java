package io.driftwood.simulator.world;

import org.jspecify.annotations.Nullable;

/** A broken promise, which ends the run. The kind has no particulars in it, so that failures can be grouped. */
public record InvariantViolation(
        String kind, String detail, long atNs, @Nullable Throwable cause) {}
