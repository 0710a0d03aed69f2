package io.driftwood.spring;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Scope;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Whether this program can use the cluster now. It reads a root, which takes a live lease and a majority of the roots' shard,
 * and costs the same in a cluster of any size.
 */
record HealthProbe(String status, Map<String, Object> details) {
    /** Longer than an election, so that the loss of one node is not an outage. */
    private static final Duration DEADLINE = Duration.ofSeconds(3);

    static HealthProbe of(Driftwood heap) {
        Map<String, Object> details = new LinkedHashMap<>();
        details.put("program", heap.programId());
        details.put("nodes", heap.nodes().size());
        try (Scope scope = heap.scope(DEADLINE)) {
            scope.getRoot("driftwood.health");
            return new HealthProbe("UP", details);
        } catch (DriftwoodException e) {
            details.put("error", e.toString());
            return new HealthProbe("DOWN", details);
        }
    }
}
