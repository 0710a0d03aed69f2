package io.driftwood.shard;

import io.driftwood.heap.Snapshot;
import io.driftwood.replication.StateMachine;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;

/**
 * A shard at one instant. The head (sessions, pins, the cycle's state) is small and is copied at once. The objects are
 * copied as the checkpoint is written, or just before they change.
 */
final class ShardCheckpoint implements StateMachine.Checkpoint {
    private enum Chunk {
        PART_OF_HEAD,
        END_OF_HEAD,
        SLOTS
    }

    private final ArrayDeque<byte[]> pieces;
    private Reader head;
    private final Snapshot slots;

    ShardCheckpoint(ShardState state) {
        pieces = new ArrayDeque<>(state.head());
        head = Reader.of(pieces.remove());
        slots = state.heap.beginSnapshot();
    }

    @Override
    public boolean writeChunk(Writer out, int targetBytes) {
        // The last slot may be as large as an object can be, and the chunk must still fit.
        int target = Math.clamp(targetBytes, 1, 1 << 20);
        if (!head.hasMore()) return slots.write(out.code(Chunk.SLOTS), target);
        int length = Math.min(target, head.remaining());
        int at = head.skip(length);
        byte[] piece = head.array();
        if (!head.hasMore() && !pieces.isEmpty()) head = Reader.of(pieces.remove());
        out.code(head.hasMore() ? Chunk.PART_OF_HEAD : Chunk.END_OF_HEAD).raw(piece, at, length);
        return true;
    }

    @Override
    public int backlogBytes() {
        return slots.backlogBytes();
    }

    @Override
    public void abandon() {
        slots.abandon();
    }

    /** Loads the chunks of a checkpoint into an empty shard. */
    static final class Loader {
        private final ShardState state;
        private Writer head = new Writer();

        Loader(ShardState state) {
            this.state = state;
        }

        void load(Reader chunk) {
            Chunk kind = chunk.oneOf(Chunk.values());
            if (kind == Chunk.SLOTS) {
                while (chunk.hasMore()) state.heap.readSlot(chunk);
                return;
            }
            head.raw(chunk.array(), chunk.position(), chunk.remaining());
            if (kind == Chunk.PART_OF_HEAD) return;
            state.readHead(new Reader().wrap(head.array(), 0, head.length()));
            head = new Writer();
        }
    }
}
