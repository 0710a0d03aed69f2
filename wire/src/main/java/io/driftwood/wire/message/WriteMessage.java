package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Requests that may write, which follow it as a {@link RequestList}. It runs exactly once, so it is resent until it is
 * answered, and never given up. It goes into the log as it came. A flyweight.
 */
public final class WriteMessage implements MessageBody {
    /** What comes before the requests. */
    public static final int HEAD_BYTES = 24;

    private long number;
    private long resolved;
    private long previous;

    public WriteMessage set(long number, long resolved, long previous) {
        this.number = number;
        this.resolved = resolved;
        this.previous = previous;
        return this;
    }

    public WriteMessage read(Reader in) {
        return set(in.i64(), in.i64(), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.WRITE;
    }

    @Override
    public void write(Writer out) {
        out.i64(number).i64(resolved).i64(previous);
    }

    /** A program numbers its READ and WRITE frames to each shard from 1, in one series. */
    public long number() {
        return number;
    }

    /** All of the program's frames up to this one are answered or given up (R5). */
    public long resolved() {
        return resolved;
    }

    /** It runs only after the WRITE with this number, which is 0 for the first. */
    public long previous() {
        return previous;
    }
}
