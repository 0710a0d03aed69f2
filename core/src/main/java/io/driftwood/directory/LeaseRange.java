package io.driftwood.directory;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * How long a program may be silent (T3). It is always safe for the minimum, and always expired after the maximum. In
 * between it is kept for as long as the heap has room to wait for it.
 */
public record LeaseRange(long minMs, long maxMs) {
    private static final long NEVER_MS = -1;

    public static final LeaseRange NEVER = exactly(NEVER_MS);
    public static final LeaseRange DEFAULT = new LeaseRange(30_000, 600_000);

    public LeaseRange {
        boolean never = minMs == NEVER_MS && maxMs == NEVER_MS;
        if (!never && minMs <= 0) throw new IllegalArgumentException("a lease must be positive, or never");
        if (maxMs < minMs) throw new IllegalArgumentException("a lease's range must give the shorter time first");
    }

    /** As a program asks for it, with -1 for "never". Nothing shortens it. */
    public static LeaseRange exactly(long ms) {
        return new LeaseRange(ms, ms);
    }

    public boolean mayEndAfter(long silentMs) {
        return minMs != NEVER_MS && silentMs > minMs;
    }

    public boolean mustEndAfter(long silentMs) {
        return maxMs != NEVER_MS && silentMs > maxMs;
    }

    void write(Writer out) {
        out.i64(minMs).i64(maxMs);
    }

    static LeaseRange read(Reader in) {
        return new LeaseRange(in.i64(), in.i64());
    }
}
