package io.driftwood.storage;

import io.driftwood.platform.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * S10. Reads back, slowly and again and again, all that a restart would need. A running node has it in memory too, so a
 * file that is damaged or gone can be replaced, where a restart could only set the copy aside.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    /** A file that can't be read so many times running is replaced too. It may be sound (S6), but that loses nothing. */
    private static final int MAX_FAILURES = 10;

    /** At a step every 80 ms, that is 3 MB/s. */
    private static final int STEP_BYTES = 256 << 10;

    private final Disk disk;
    private final Loop loop;
    private final int pageBytes;
    private final Supplier<List<FileCheck>> allFiles;
    private final ArrayDeque<FileCheck> left = new ArrayDeque<>();
    private final Disk.Completion onRead = this::read;
    private ByteBuffer piece;
    private long busyNs;
    private int allowedBytes;
    private int failures;
    private @Nullable String latestFailure;
    private boolean isReading;

    Scrubber(Disk disk, Loop loop, int pageBytes, Supplier<List<FileCheck>> allFiles) {
        this.disk = disk;
        this.loop = loop;
        this.pageBytes = pageBytes;
        this.allFiles = allFiles;
        piece = disk.allocate(disk.blockBytes());
        busyNs = loop.nanoTime();
    }

    /** Reads a little further, unless it is still at that, or resting between two passes. */
    void step(long restNs) {
        if (isReading) return;
        if (left.isEmpty() && loop.nanoTime() - busyNs < restNs) return;
        if (left.isEmpty()) left.addAll(allFiles.get());
        allowedBytes = STEP_BYTES;
        readNext();
    }

    private void readNext() {
        busyNs = loop.nanoTime();
        while (!left.isEmpty() && !left.getFirst().isWanted()) finishFile();
        if (left.isEmpty() || allowedBytes <= 0) return;
        FileCheck check = left.getFirst();
        int bytes = FileFormat.roundUp(Math.max(pageBytes, check.minBytes()), disk.blockBytes());
        if (piece.capacity() < bytes) piece = disk.allocate(Math.max(bytes, 2 * piece.capacity()));
        allowedBytes -= bytes;
        isReading = true;
        disk.read(check.file(), check.offset(), piece.limit(bytes), onRead);
    }

    /** Why its latest read failed, or null if that succeeded. */
    @Nullable
    String latestFailure() {
        return latestFailure;
    }

    private void read(@Nullable String failure) {
        latestFailure = failure;
        isReading = false;
        FileCheck check = left.getFirst();
        // The file may have been given up, and written over, during the read.
        if (check.isWanted()) judge(check, failure);
        if (failure == null) readNext();
    }

    private void judge(FileCheck check, @Nullable String failure) {
        failures = failure == null ? 0 : failures + 1;
        String fault = failure == null ? check.take(piece) : failures == MAX_FAILURES ? failure : null;
        if (fault == null) return;
        LOG.error("A file is damaged, gone or unreadable, and is being replaced: {}", fault);
        finishFile();
        check.mend(fault);
    }

    private void finishFile() {
        left.removeFirst();
        failures = 0;
    }
}
