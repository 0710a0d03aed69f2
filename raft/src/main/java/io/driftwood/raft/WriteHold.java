package io.driftwood.raft;

import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.pacing.TurnClock;
import org.jspecify.annotations.Nullable;

/** K1. A leader's short pause after a cut, in which the other groups log theirs. The clock only ends it, and proves nothing. */
final class WriteHold {
    private final TurnClock clock;
    private long token;
    private @Nullable LogPosition cut;
    private long endsNs;
    private boolean isHolding;
    private boolean hasWrittenSince;

    WriteHold(TurnClock clock) {
        this.clock = clock;
    }

    /** The cut that was logged for this token, if it is the latest. */
    @Nullable
    LogPosition cutFor(long asked) {
        return asked == token ? cut : null;
    }

    void begin(long next, LogPosition position, long forNs) {
        token = next;
        cut = position;
        endsNs = clock.nowNs() + forNs;
        isHolding = true;
        hasWrittenSince = false;
    }

    boolean isHolding() {
        return isHolding;
    }

    void wrote() {
        hasWrittenSince = true;
    }

    /** Returns whether it has just run out, so that what has waited can be proposed. */
    boolean endIfDue() {
        if (!isHolding || !clock.reached(endsNs)) return false;
        isHolding = false;
        return true;
    }

    /** Returns whether this leader has proposed nothing since that cut. */
    boolean release(long asked) {
        if (cutFor(asked) == null) return false;
        isHolding = false;
        return !hasWrittenSince;
    }
}
