package io.driftwood.simulator;

import io.driftwood.simulator.world.InvariantViolation;
import java.util.HashMap;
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
        Map<String, Long> counts) {

    /** The two runs as one. This one must have passed. */
    SeedResult followedBy(SeedResult next) {
        Map<String, Long> both = new HashMap<>(counts);
        next.counts.forEach((event, times) -> both.merge(event, times, Long::sum));
        return new SeedResult(
                seed, next.violation, 31 * hash + next.hash, events + next.events, virtualNs + next.virtualNs, both);
    }
}
