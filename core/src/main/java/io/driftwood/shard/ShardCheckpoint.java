package io.driftwood.shard;

import io.driftwood.heap.ChunkedBuffer;
import io.driftwood.heap.HeapSnapshot;
import io.driftwood.raft.StateMachine;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * A shard at one instant. The head (sessions, pins, the cycle's state) is taken at once. The recorded replies
 * follow it. The objects are
 * copied as the checkpoint is written, or just before they change.
 */
final class ShardCheckpoint implements StateMachine.Checkpoint {
    private enum Chunk implements Coded {
        PART_OF_HEAD(0),
        END_OF_HEAD(1),
        SLOTS(2),
        REPLIES(3);

        private static final Codes<Chunk> CODES = Codes.of(Chunk.class);

        private final int code;

        Chunk(int code) {
            this.code = code;
        }

        static Chunk read(Reader in) {
            return CODES.read(in);
        }

        @Override
        public int code() {
            return code;
        }
    }

    private final ChunkedBuffer head;
    private final ReplySnapshot replies;
    private final HeapSnapshot slots;

    ShardCheckpoint(ShardState state) {
        head = state.head();
        replies = state.sessions.beginSnapshot();
        slots = state.heap.beginSnapshot();
    }

    @Override
    public boolean writeChunk(Writer out, int targetBytes) {
        // The last slot may be as large as an object can be, and the chunk must still fit.
        int target = Math.clamp(targetBytes, 1, 1 << 20);
        if (head.isEmpty() && !replies.isEmpty()) {
            replies.write(out.code(Chunk.REPLIES), target);
            return true;
        }
        if (head.isEmpty()) return slots.write(out.code(Chunk.SLOTS), target);
        int kindAt = out.length();
        head.moveTo(out.code(Chunk.PART_OF_HEAD), target);
        if (head.isEmpty()) out.array()[kindAt] = (byte) Chunk.END_OF_HEAD.code();
        return true;
    }

    @Override
    public int backlogBytes() {
        return slots.backlogBytes();
    }

    @Override
    public void abandon() {
        replies.abandon();
        slots.abandon();
    }

    /** Moves past a chunk's kind, and says whether the rest are the heap's records. */
    static boolean hasSlots(Reader chunk) {
        return Chunk.read(chunk) == Chunk.SLOTS;
    }

    /** Loads the chunks of a checkpoint into an empty shard. */
    static final class Loader {
        private final ShardState state;
        private Writer head = new Writer();

        Loader(ShardState state) {
            this.state = state;
        }

        void load(Reader chunk) {
            Chunk kind = Chunk.read(chunk);
            if (kind == Chunk.SLOTS) {
                while (chunk.hasMore()) state.heap.readRecord(chunk);
                return;
            }
            if (kind == Chunk.REPLIES) {
                while (chunk.hasMore()) state.sessions.readReply(chunk);
                return;
            }
            head.raw(chunk.array(), chunk.position(), chunk.remaining());
            if (kind == Chunk.PART_OF_HEAD) return;
            state.readHead(new Reader().wrap(head.array(), 0, head.length()));
            head = new Writer();
        }
    }
}
