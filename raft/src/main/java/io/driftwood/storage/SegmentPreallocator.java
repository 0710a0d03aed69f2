package io.driftwood.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Fills a file with zeros while the log has none to reuse, because a sync that grows its file takes half as long again.
 * It keeps just ahead of the log, so a quiet node writes next to nothing.
 */
final class SegmentPreallocator {
    private final Disk disk;
    private final FilePool files;
    private final int pageBytes;

    private @Nullable ByteBuffer zeros;
    private @Nullable String file;
    private int filledBytes;
    private boolean writing;
    private boolean failed;

    SegmentPreallocator(Disk disk, FilePool files, StorageSettings settings) {
        this.disk = disk;
        this.files = files;
        pageBytes = settings.pageBytes();
    }

    /** It starts when the head is a quarter full, and is done by three quarters. */
    void keepAheadOf(int headBytes, int segmentBytes) {
        if (headBytes < segmentBytes / 4) failed = false;
        if (writing || failed || (file == null && (headBytes < segmentBytes / 4 || files.hasSpare()))) return;
        boolean isLast = filledBytes >= segmentBytes;
        boolean isAhead = filledBytes > 2L * headBytes - segmentBytes / 2 && headBytes >= segmentBytes / 4;
        if (file != null && isAhead && !isLast) return;
        if (zeros == null) zeros = disk.allocate(pageBytes);
        String name = file == null ? files.take() : file;
        file = name;
        writing = true;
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
