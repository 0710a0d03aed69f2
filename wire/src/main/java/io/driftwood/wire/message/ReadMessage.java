package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Requests that only read, which follow it as a {@link RequestList}: a READ or a PROVISIONAL_READ. A flyweight. */
public final class ReadMessage implements MessageBody {
    /** What comes before the requests. */
    public static final int HEAD_BYTES = 16;

    private long number;
    private long resolved;
    private boolean isProvisional;

    public ReadMessage set(long number, long resolved) {
        this.number = number;
        this.resolved = resolved;
        isProvisional = false;
        return this;
    }

    /** Lets the leader answer before it has been confirmed. It may still choose not to (R2). */
    public ReadMessage provisionalIf(boolean isProvisional) {
        this.isProvisional = isProvisional;
        return this;
    }

    public ReadMessage read(Reader in) {
        return set(in.i64(), in.i64());
    }

    @Override
    public MessageType type() {
        return isProvisional ? MessageType.PROVISIONAL_READ : MessageType.READ;
    }

    @Override
    public void write(Writer out) {
        out.i64(number).i64(resolved);
    }

    /** A program numbers its READ and WRITE frames to each shard from 1, in one series. */
    public long number() {
        return number;
    }

    /** All of the program's frames up to this one are answered or given up (R5). */
    public long resolved() {
        return resolved;
    }
}
