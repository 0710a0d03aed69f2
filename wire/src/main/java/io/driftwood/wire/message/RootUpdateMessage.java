package io.driftwood.wire.message;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Which of a shard's objects a program still holds, and which it has sent to other shards (L2): {@code sequence:i64
 * resolved:i64 exportAll:bool held:i64[] sent:i64[]}. A busy program sends long ones often, so the lists are read where
 * they lie, and only while the frame is lent.
 */
public final class RootUpdateMessage {
    private long sequence;
    private long resolved;
    private boolean exportAll;
    private byte[] frame = {};
    private int heldAt;
    private int heldCount;
    private int sentAt;
    private int sentCount;

    public static MessageBody of(long sequence, long resolved, boolean exportAll, long[] held, long[] sent) {
        return new MessageBody() {
            @Override
            public MessageType type() {
                return MessageType.ROOT_UPDATE;
            }

            @Override
            public void write(Writer out) {
                out.i64(sequence).i64(resolved).bool(exportAll).longs(held).longs(sent);
            }
        };
    }

    public static RootUpdateMessage read(Reader in) {
        var update = new RootUpdateMessage();
        update.sequence = in.i64();
        update.resolved = in.i64();
        update.exportAll = in.bool();
        update.frame = in.array();
        update.heldCount = in.count(Long.BYTES);
        update.heldAt = in.skip(update.heldCount * Long.BYTES);
        update.sentCount = in.count(Long.BYTES);
        update.sentAt = in.skip(update.sentCount * Long.BYTES);
        return update;
    }

    public long sequence() {
        return sequence;
    }

    /** The latest frame whose reply it takes into account. */
    public long resolved() {
        return resolved;
    }

    /** Stands in for lists that are too long: all that the program was lent becomes exported. */
    public boolean exportAll() {
        return exportAll;
    }

    public int heldCount() {
        return heldCount;
    }

    public long held(int index) {
        return Bytes.i64(frame, heldAt + index * Long.BYTES);
    }

    public int sentCount() {
        return sentCount;
    }

    /** These are repeated, as {@link #exportAll} is, until they are acknowledged. */
    public long sent(int index) {
        return Bytes.i64(frame, sentAt + index * Long.BYTES);
    }
}
