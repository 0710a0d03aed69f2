package io.driftwood.wire.message;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * In a step of a founding, one shard tells another which of that one's objects have migrated to it (T7). The answer is a {@link
 * ProbeAckMessage}, with the ids that do not lead to these copies afterwards.
 *
 * @param copies one for each id
 */
public record RelinkMessage(int source, int step, long token, long[] ids, long[] copies) implements MessageBody {
    public static RelinkMessage read(Reader in) {
        var message = new RelinkMessage(in.u16(), in.i32(), in.i64(), in.longs(), in.longs());
        if (message.ids.length != message.copies.length) throw new MalformedException("an id must have one copy");
        return message;
    }

    @Override
    public MessageType type() {
        return MessageType.RELINK;
    }

    @Override
    public void write(Writer out) {
        out.u16(source).i32(step).i64(token).longs(ids).longs(copies);
    }
}
