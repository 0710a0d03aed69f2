package io.driftwood.shard;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;

/**
 * A step of a migration is in the sender's log (T4). It goes into the source's log as it came.
 *
 * @param copy what SAVE made, or null if the destination is full
 */
record MoveAckMessage(int sender, long id, Move.Stage stage, long copy) implements MessageBody {
    static MoveAckMessage read(Reader in) {
        return new MoveAckMessage(in.u16(), in.i64(), Move.Stage.read(in), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.MOVE_ACK;
    }

    @Override
    public void write(Writer out) {
        out.u16(sender).i64(id).code(stage).i64(copy);
    }
}
