package io.driftwood.wire;

/**
 * Where the global mark stands.
 *
 * @param cycle the number of the latest cycle to begin
 * @param phase IDLE, BARRIER_ON, ROOTS, TRACE, MARK or SWEEP
 * @param boundary who is absent, if cycles are partial
 * @param lastCycleMs how long the latest cycle to finish took
 */
public record CycleStatus(
        long cycle,
        String phase,
        long phaseMs,
        int[] waitingForShards,
        int[] waitingForPrograms,
        OutageBoundary boundary,
        long lastCycleMs) {
    public void write(Writer out) {
        out.i64(cycle).string(phase).i64(phaseMs).ints(waitingForShards).ints(waitingForPrograms);
        boundary.write(out);
        out.i64(lastCycleMs);
    }

    public static CycleStatus read(Reader in) {
        return new CycleStatus(
                in.i64(), in.string(), in.i64(), in.ints(), in.ints(), OutageBoundary.read(in), in.i64());
    }
}
