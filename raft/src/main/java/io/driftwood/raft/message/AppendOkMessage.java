package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** The follower's log matches up to an index, and is on its disk (R1). A flyweight. */
public final class AppendOkMessage implements RaftMessageBody {
    public static final int BEHIND_SINCE_PROTOCOL = 12;

    private boolean isLosingGround;
    private long matchIndex;
    private boolean isReady;
    private boolean isWilling;
    private long stateLimitBytes;

    public AppendOkMessage set(long matchIndex, boolean isReady, boolean isWilling, long stateLimitBytes) {
        this.matchIndex = matchIndex;
        this.isReady = isReady;
        this.isWilling = isWilling;
        this.stateLimitBytes = stateLimitBytes;
        return this;
    }

    public AppendOkMessage losingGround(boolean is) {
        isLosingGround = is;
        return this;
    }

    public AppendOkMessage read(Reader in) {
        return set(in.i64(), in.bool(), in.bool(), in.i64());
    }

    @Override
    public RaftMessageType type() {
        return isLosingGround ? RaftMessageType.APPEND_OK_BEHIND : RaftMessageType.APPEND_OK;
    }

    @Override
    public void write(Writer out) {
        out.i64(matchIndex).bool(isReady).bool(isWilling).i64(stateLimitBytes);
    }

    public long matchIndex() {
        return matchIndex;
    }

    /** Whether its state machine is far enough along for it to count as caught up (R14). */
    public boolean isReady() {
        return isReady;
    }

    /** Whether it would take over: it could serve now, it is not stopping, and its disk works. */
    public boolean isWilling() {
        return isWilling;
    }

    /** How large its disk lets the state machine grow. */
    public long stateLimitBytes() {
        return stateLimitBytes;
    }
}
