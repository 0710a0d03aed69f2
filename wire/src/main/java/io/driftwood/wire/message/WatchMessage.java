package io.driftwood.wire.message;

import io.driftwood.wire.Condition;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/** Asks for one WAKE for each wait, as soon as one of its conditions does not hold. A leader may forget, so ask now and then (W3). */
public record WatchMessage(List<Wait> waits) implements MessageBody {
    /** Once a frame has this much, no more waits are added to it. */
    public static final int FULL_BYTES = Limit.WATCH_BYTES.max();

    private static final int MAX_BYTES = 3 * FULL_BYTES;

    /** @param token the program's name for the wait. It never gives the same one to other conditions */
    public record Wait(long token, List<Condition> conditions) {
        public int sizeBytes() {
            return Long.BYTES
                    + Integer.BYTES
                    + conditions.stream().mapToInt(Condition::sizeBytes).sum();
        }
    }

    /** T2: for a message. The token is the channel's reference. */
    public static WatchMessage ofChannel(long channel) {
        return new WatchMessage(List.of(new Wait(channel, List.of(Condition.empty(channel)))));
    }

    public static WatchMessage read(Reader in) {
        if (in.remaining() > MAX_BYTES) throw new MalformedException("a WATCH of " + in.remaining() + " bytes");
        return new WatchMessage(in.list(each -> new Wait(each.i64(), each.list(Condition::read))));
    }

    @Override
    public MessageType type() {
        return MessageType.WATCH;
    }

    @Override
    public void write(Writer out) {
        out.list(waits, (wait, to) -> to.i64(wait.token).list(wait.conditions, Condition::write));
    }
}
