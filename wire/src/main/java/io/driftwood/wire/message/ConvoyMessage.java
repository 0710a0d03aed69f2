package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * One read on its way from shard to shard, with the replies that it has gathered (I5).
 *
 * @param budget how many more requests it may give rise to
 * @param firstShard the one that the program asked
 * @param stops the shards that are left, beginning with the one that it is sent to. With none, that shard only hands on the replies
 */
public record ConvoyMessage(long session, long budget, int firstShard, List<Stop> stops, ConvoyReplyMessage gathered)
        implements MessageBody {
    /** @param requests those of a {@link PassedReadMessage} for that shard */
    public record Stop(int shard, byte[] requests) {
        public static Stop read(Reader in) {
            return new Stop(in.u16(), in.bytes());
        }

        public void write(Writer out) {
            out.u16(shard).bytes(requests);
        }
    }

    public static ConvoyMessage read(Reader in) {
        return new ConvoyMessage(in.i64(), in.i64(), in.u16(), in.list(Stop::read), ConvoyReplyMessage.read(in));
    }

    @Override
    public MessageType type() {
        return MessageType.CONVOY;
    }

    @Override
    public void write(Writer out) {
        gathered.write(out.i64(session).i64(budget).u16(firstShard).list(stops, Stop::write));
    }
}
