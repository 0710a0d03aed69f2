package io.driftwood.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A flat directory of files that belongs to one node. Whatever it holds when it is handed over is durable.
 *
 * <p>Buffers come from {@link #allocate}. An operation covers a buffer from 0 to its limit, and owns it until it
 * completes, though the bytes that are being written may be read meanwhile, by their indexes.
 * Offsets and limits are multiples of {@link #blockBytes}.
 */
public interface Disk {
    /** Operations in one queue run in order. Queues don't wait for each other. The log's two are given one write at a time. */
    enum IoQueue {
        LOG,
        BULK,
        READ,
        /** For the record of the log's end, which is written beside the log (S12). */
        LOG_END
    }

    /**
     * Called on the node's loop, never within the call that started the operation. That of a write in one of the log's two queues may
     * be called in the middle of a turn, by {@link io.driftwood.platform.Loop#reap}.
     */
    interface Completion {
        /** @param failure null, or why it failed, in words for an operator */
        void completed(@Nullable String failure);
    }

    /** The file system's size, and how much more of it this node could fill. */
    record Space(long totalBytes, long freeBytes) {
        /** So large that it is never reached, and so small that sums don't overflow. */
        public static final long UNLIMITED_BYTES = 1L << 56;

        public static final Space UNLIMITED = new Space(UNLIMITED_BYTES, UNLIMITED_BYTES);
    }

    /** A power of two, at least 64. A crash can damage only blocks that were written and not yet synced. */
    int blockBytes();

    /** A little-endian buffer, for a whole number of blocks. */
    ByteBuffer allocate(int bytes);

    /** The names of the files, sorted. All of them, or it throws. It blocks, so it is for recovery only. */
    List<String> list();

    /** Blocks, so it is for recovery only. */
    long size(String file);

    /**
     * Like {@link #read}, but blocks, so it is for recovery only.
     *
     * @throws StorageException if the file can't be read
     */
    void readNow(String file, long offset, ByteBuffer into);

    /**
     * Fills the buffer, in the queue for reads. Past the end of the file there are zeros, as there are in one that has been
     * deleted. To stop short of the end is a failure.
     */
    void read(String file, long offset, ByteBuffer into, Completion completion);

    /**
     * Writes the buffer, making the file if need be. With {@code sync}, success means that the file and all that was
     * written to it are durable. After a failure nothing is known of any write since the last successful sync, and a
     * later sync does not vouch for them.
     */
    void write(IoQueue queue, String file, long offset, ByteBuffer from, boolean sync, Completion completion);

    /** Gives back a file's space beyond a length, or with 0 removes it, in the bulk queue. It may not happen. */
    void shrink(String file, long bytes, Completion completion);

    /** Measures the file system, in the bulk queue. It calls back as a {@link Completion} is, with null if it can't tell. */
    void space(Consumer<@Nullable Space> callback);

    /** Blocks, so it is for recovery only. */
    Space spaceNow();
}
