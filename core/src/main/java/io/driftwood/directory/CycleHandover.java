package io.driftwood.directory;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * What a new coordinator may take over from the latest cycle (Q6, Q7).
 *
 * @param isBoundaryKept whether every present program that has gone since the outage boundary was logged has named it (Q4)
 * @param awaited the programs whose reports the cycle still lacks. None once any coordinator may send its TRACE
 */
record CycleHandover(boolean isBoundaryKept, int[] awaited) {
    static final CycleHandover NONE = new CycleHandover(false, new int[0]);

    boolean isNone() {
        return !isBoundaryKept && awaited.length == 0;
    }

    void write(Writer out) {
        out.bool(isBoundaryKept).ints(awaited);
    }

    static CycleHandover read(Reader in) {
        return new CycleHandover(in.bool(), in.ints());
    }
}
