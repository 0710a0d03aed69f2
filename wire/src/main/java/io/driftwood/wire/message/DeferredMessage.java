package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * A whole frame from one node to another, on either of its two hops. At each it waits for others to share its packet (N9).
 *
 * @param isRelayed whether this is its second hop
 * @param inner a view of the frame, not a copy
 */
public record DeferredMessage(int from, int to, boolean isRelayed, Reader inner) implements MessageBody {
    public static DeferredMessage read(Reader in) {
        return new DeferredMessage(in.i32(), in.i32(), in.bool(), in);
    }

    @Override
    public MessageType type() {
        return MessageType.DEFERRED;
    }

    @Override
    public void write(Writer out) {
        out.i32(from).i32(to).bool(isRelayed).raw(inner.array(), inner.position(), inner.remaining());
    }
}
