package io.driftwood.simulator;

import io.driftwood.simulator.world.InvariantViolation;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one seed's run went.
 *
 * @param hash of every frame delivered, and when
 * @param counts how often each notable thing happened
 */
public record SeedResult(
        long seed,
        @Nullable InvariantViolation violation,
        long hash,
        long events,
        long virtualNs,
        Map<String, Long> counts) {}
