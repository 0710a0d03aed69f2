package io.driftwood.storage;

import io.driftwood.platform.Loop;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Fills a file with zeros while the log has none to reuse, because a sync that grows its file takes half as long again.
 * It keeps just ahead of the log, so a quiet node writes next to nothing.
 *
 * <p>The zeros double what the log writes, and a busy log needs the disk's bandwidth more than the time that they save each sync. So it
 * only has the blocks set aside (journal/unwritten-segments.md).
 */
final class SegmentPreallocator {
    /** A log that writes a byte in less time than this is busy. That is 20 MB/s. */
    private static final long BUSY_NS_PER_BYTE = 50;

    private final Disk disk;
    private final Loop loop;
    private final FilePool files;
    private final int pageBytes;

    private @Nullable ByteBuffer zeros;
    private @Nullable String file;
    private int filledBytes;
    private boolean writing;
    private boolean failed;

    // How full the head was at the last look, and when it was begun.
    private int seenBytes;
    private long headBeganNs;

    SegmentPreallocator(Disk disk, Loop loop, FilePool files, StorageSettings settings) {
        this.loop = loop;
        headBeganNs = loop.nanoTime();
        this.disk = disk;
        this.files = files;
        pageBytes = settings.pageBytes();
    }

    /** It starts when the head is a quarter full, and is done by three quarters. */
    void keepAheadOf(int headBytes, int segmentBytes) {
        if (headBytes < seenBytes) headBeganNs = loop.nanoTime();
        seenBytes = headBytes;
        if (headBytes < segmentBytes / 4) failed = false;
        if (writing || failed || (file == null && (headBytes < segmentBytes / 4 || files.hasSpare()))) return;
        boolean isLast = filledBytes >= segmentBytes;
        boolean isAhead = filledBytes > 2L * headBytes - segmentBytes / 2 && headBytes >= segmentBytes / 4;
        if (file != null && isAhead && !isLast) return;
        String name = file == null ? files.take(FilePool.ANYONE) : file;
        file = name;
        writing = true;
        boolean isBusy = filledBytes == 0 && loop.nanoTime() - headBeganNs < BUSY_NS_PER_BYTE * headBytes;
        if (isBusy && disk.preallocate(name, segmentBytes + pageBytes, failure -> written(name, true, failure))) return;
        if (zeros == null) zeros = disk.allocate(pageBytes);
        disk.write(Disk.IoQueue.BULK, name, filledBytes, zeros, isLast, failure -> written(name, isLast, failure));
    }

    private void written(String name, boolean isLast, @Nullable String failure) {
        writing = false;
        filledBytes += pageBytes;
        failed = failure != null;
        if (!failed && !isLast) return;
        // Only now may the log have it: zeros that were still on their way would land on its entries.
        if (failed) files.remove(name);
        else files.giveBack(name, FilePool.ANYONE);
        file = null;
        filledBytes = 0;
    }
}
