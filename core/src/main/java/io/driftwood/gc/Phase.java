package io.driftwood.gc;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;

/** Where a shard is in its latest cycle. */
public enum Phase implements Coded {
    /** G1: the barrier is on, and nothing is scanned. */
    BARRIER_ON(0),
    /** G3: the leader is marking. */
    TRACING(1),
    /** G6: the result of the mark is in the log, and any leader can free the garbage. */
    SWEEPING(2),
    /** The cycle ran to its end here. Also the phase before the first cycle. */
    SWEPT(3),
    /** G7: this shard has left the cycle, as when its remote SATB queue overflows, and frees nothing more in it. */
    GAVE_UP(4);

    private static final Codes<Phase> CODES = Codes.of(Phase.class);

    private final int code;

    Phase(int code) {
        this.code = code;
    }

    public static Phase read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }

    public boolean isMarking() {
        return this == BARRIER_ON || this == TRACING;
    }

    public boolean isOver() {
        return this == SWEPT || this == GAVE_UP;
    }
}
