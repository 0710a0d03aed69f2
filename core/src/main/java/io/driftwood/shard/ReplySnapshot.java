package io.driftwood.shard;

import io.driftwood.heap.NativeQueue;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;

/** The replies that a shard kept at one instant, on their way into a checkpoint. They are shared, not copied. */
final class ReplySnapshot {
    private record Replies(long session, NativeQueue queue) {}

    private final ArrayDeque<Replies> left = new ArrayDeque<>();

    void add(long session, NativeQueue share) {
        left.add(new Replies(session, share));
    }

    boolean isEmpty() {
        return left.isEmpty();
    }

    /** Appends at least one {@code session:i64 number:i64 length:i32 reply}, and as many more as fit. */
    void write(Writer out, int targetBytes) {
        long end = (long) out.length() + targetBytes;
        do {
            Replies next = left.getFirst();
            long number = next.queue.firstKey();
            next.queue.copy(number, out.i64(next.session).i64(number).i32(next.queue.firstLength()));
            next.queue.dropThrough(number);
            if (next.queue.isEmpty()) left.remove();
        } while (!left.isEmpty() && out.length() + left.getFirst().queue.firstLength() < end);
    }

    void abandon() {
        while (!left.isEmpty()) left.remove().queue.clear();
    }
}
