package io.driftwood.collector;

import io.driftwood.wire.Reader;

/** Where a shard is in its latest cycle. */
public enum Phase {
    /** G1: the barrier is on, and nothing is scanned. */
    ARMED,
    /** G3: the leader is marking. */
    TRACING,
    /** G6: the verdict has come, and part of the garbage has been freed. */
    SWEEPING,
    /** The cycle ran to its end here. Also the phase before the first cycle. */
    SWEPT,
    /** G6, G7: this shard lost its marks or outgrew {@code owed}, and frees nothing more in this cycle. */
    GAVE_UP;

    private static final Phase[] ALL = values();

    boolean isMarking() {
        return this == ARMED || this == TRACING;
    }

    public boolean isOver() {
        return this == SWEPT || this == GAVE_UP;
    }

    static Phase read(Reader in) {
        return in.oneOf(ALL);
    }
}
