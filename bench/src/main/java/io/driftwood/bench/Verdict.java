package io.driftwood.bench;

import io.driftwood.bench.audit.Findings;

/**
 * What was found once the load had stopped.
 *
 * @param wrongReads by the planners, in every trial and every warm-up
 * @param stored once the collector had had its chance to catch up
 */
record Verdict(long wrongReads, Findings findings, long reachable, long stored) {
    boolean drained() {
        return stored == reachable;
    }

    /** A heap that does not drain to exactly what is reachable counts as one wrong answer. */
    long wrong() {
        return wrongReads + findings.wrong() + (drained() ? 0 : 1);
    }
}
