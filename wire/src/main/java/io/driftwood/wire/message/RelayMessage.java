package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * A whole frame, for the node that receives it to pass on. A party is a node, by its id, or a program, by its id negated.
 *
 * @param loop which of a program's loops sends it or is to get it, or 0 between nodes
 * @param key that of the program which sends it, or 0 from a node
 * @param inner a view of the frame, not a copy
 */
public record RelayMessage(int from, int to, int loop, long key, Reader inner) implements MessageBody {
    /** Where the inner frame begins: after the type, the group and the fields. */
    private static final int INNER_OFFSET = 3 + 2 * Integer.BYTES + 1 + Long.BYTES;

    /** The first byte of a frame, or of the one inside it if it is to be relayed. The frame may be malformed, but not empty. */
    public static byte innermostType(Reader frame) {
        byte first = frame.array()[frame.position()];
        boolean hasInner = first == MessageType.RELAY.code() && frame.remaining() > INNER_OFFSET;
        return hasInner ? frame.array()[frame.position() + INNER_OFFSET] : first;
    }

    public static RelayMessage read(Reader in) {
        return new RelayMessage(in.i32(), in.i32(), in.u8(), in.i64(), in);
    }

    @Override
    public MessageType type() {
        return MessageType.RELAY;
    }

    @Override
    public void write(Writer out) {
        out.i32(from).i32(to).u8(loop).i64(key).raw(inner.array(), inner.position(), inner.remaining());
    }
}
