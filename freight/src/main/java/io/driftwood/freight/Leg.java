package io.driftwood.freight;

import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;

/** One stage of a route, which ends at a terminal. */
@Immutable
public record Leg(
        Handle<Route> route,
        Handle<Terminal> terminal,
        long plan,
        int stage,
        int terminalNumber,
        long departs,
        long arrives,
        long checksum) {
    long expectedChecksum(long seed) {
        return Checksum.of(seed, plan, stage, terminalNumber, departs, arrives, 0);
    }
}
