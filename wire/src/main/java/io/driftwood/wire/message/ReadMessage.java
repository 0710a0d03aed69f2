package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** A READ, PROVISIONAL_READ or IMMUTABLE_READ: requests that only read, which follow as a {@link RequestList}. A flyweight. */
public final class ReadMessage implements MessageBody {
    /** What comes before the requests. */
    public static final int HEAD_BYTES = 16;

    private long number;
    private long resolved;
    private MessageType type = MessageType.READ;

    public ReadMessage set(long number, long resolved) {
        this.number = number;
        this.resolved = resolved;
        type = MessageType.READ;
        return this;
    }

    /** Either of the other two lets the leader answer before it has been confirmed (R2, I2). */
    public ReadMessage as(MessageType type) {
        this.type = type;
        return this;
    }

    public ReadMessage read(Reader in) {
        return set(in.i64(), in.i64());
    }

    @Override
    public MessageType type() {
        return type;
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
