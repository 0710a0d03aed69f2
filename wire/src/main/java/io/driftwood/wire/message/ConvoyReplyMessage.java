package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * To a program, from the last shard of a {@link ConvoyMessage}: the whole frames that the shards would have sent it one by one (I5).
 *
 * @param firstNode the node that the program asked
 * @param firstReply that node's PROVISIONAL_REPLY
 * @param passedReplies a PASSED_REPLY from each later shard
 */
public record ConvoyReplyMessage(int firstNode, byte[] firstReply, List<byte[]> passedReplies) implements MessageBody {
    public static ConvoyReplyMessage read(Reader in) {
        return new ConvoyReplyMessage(in.i32(), in.bytes(), in.list(Reader::bytes));
    }

    @Override
    public MessageType type() {
        return MessageType.CONVOY_REPLY;
    }

    @Override
    public void write(Writer out) {
        out.i32(firstNode).bytes(firstReply).list(passedReplies, (reply, to) -> to.bytes(reply));
    }
}
