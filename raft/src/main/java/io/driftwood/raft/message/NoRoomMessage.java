package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * A follower has no room for entries, not even for those that would make its state smaller. So if the leader's state is
 * smaller, it wants a snapshot.
 *
 * @param checkpointBytes what a checkpoint of its own state would take
 */
public record NoRoomMessage(long commitIndex, long checkpointBytes) implements RaftMessageBody {
    public static NoRoomMessage read(Reader in) {
        return new NoRoomMessage(in.i64(), in.i64());
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.NO_ROOM;
    }

    @Override
    public void write(Writer out) {
        out.i64(commitIndex).i64(checkpointBytes);
    }
}
