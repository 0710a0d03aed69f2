package io.driftwood.directory.coordinator;

import io.driftwood.directory.DirectoryState;
import io.driftwood.gc.ExpiredPrograms;
import java.util.concurrent.TimeUnit;

/**
 * When a directory jumps past ids that a shard knows and it does not. Ids of a later epoch than its own may be from a rival that
 * is still running, and that will jump in its turn. So it waits ever longer before each such jump, or the two would use up every
 * id. Meanwhile that shard gives up its cycles, and frees nothing.
 */
final class ProgramSkips {
    private int skippedTo;
    private long waitNs;
    private long waitedFromNs;

    /** Returns the id to jump to, or 0 to stay. */
    int past(int highestSeen, DirectoryState state, long nowNs) {
        if (highestSeen <= Math.max(skippedTo, state.programs.highest())) return 0;
        if (DirectoryState.epochOfProgram(highestSeen)
                > state.map().directoryGroup().epoch()) {
            if (waitNs > 0 && nowNs - waitedFromNs < waitNs) return 0;
            waitedFromNs = nowNs;
            waitNs = Math.max(TimeUnit.SECONDS.toNanos(1), 4 * waitNs);
        }
        skippedTo = ExpiredPrograms.pastLostIds(highestSeen);
        return skippedTo;
    }
}
