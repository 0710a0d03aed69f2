package io.driftwood.shard;

import io.driftwood.heap.NativeQueue;

/** R5: how far the writes of one of a program's loops to this shard have come, and the replies that it may not have had yet. */
final class ClientSession {
    /** M2: what one takes of the Java heap, with all else that is replicated for its program. */
    static final int ROW_BYTES = 256;

    /** The number of the latest WRITE frame that has run. */
    long lastWrite;

    /** By the numbers of their frames. Only {@link ClientSessions} changes them, since it keeps their sum. */
    final NativeQueue replies = new NativeQueue();
}
