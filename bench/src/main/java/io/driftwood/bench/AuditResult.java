package io.driftwood.bench;

import io.driftwood.bench.audit.AuditFindings;

/**
 * What was found once the load had stopped.
 *
 * @param wrongReads by the planners, in every trial and every warm-up
 * @param stored once the collector had had its chance to catch up
 */
record AuditResult(long wrongReads, AuditFindings findings, long reachable, long stored) {
    boolean drained() {
        return stored == reachable;
    }

    /** A heap that does not drain to exactly what is reachable counts as one wrong answer. */
    long wrong() {
        return wrongReads + findings.wrong() + (drained() ? 0 : 1);
    }
}
