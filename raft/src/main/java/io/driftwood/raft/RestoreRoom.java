package io.driftwood.raft;

import java.util.concurrent.atomic.AtomicLong;

/** The memory into which all of a node's loops load their members, each by its {@link RestoreLimit}. Any loop may use it. */
public final class RestoreRoom {
    private final AtomicLong freeBytes;

    public RestoreRoom(long bytes) {
        freeBytes = new AtomicLong(bytes);
    }

    /** It is negative if members have had to be loaded that don't fit. */
    long freeBytes() {
        return freeBytes.get();
    }

    /** Takes so much, or gives it back if that is negative, unless another loop has changed what was free. */
    boolean take(long bytes, long expectedFreeBytes) {
        return freeBytes.compareAndSet(expectedFreeBytes, expectedFreeBytes - bytes);
    }
}
