package io.driftwood.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A file of zeros, which holds room that something else on the file system could otherwise take (S9). */
final class ReserveFile {
    private static final String FILE = "reserve";

    /** Each time that it is asked to grow, so that it takes little of the disk's time. */
    private static final int PAGES_AT_A_TIME = 16;

    /** And so many bytes for each that the state has gained, so that a fast load does not outrun it. */
    private static final int BYTES_PER_STATE_BYTE = 3;

    private final MeteredDisk disk;
    private final int pageBytes;
    private @Nullable ByteBuffer zeros;
    private long urgentBytes;
    private boolean writing;

    ReserveFile(MeteredDisk disk, int pageBytes) {
        this.disk = disk;
        this.pageBytes = pageBytes;
        disk.mark(FILE, MeteredDisk.Use.SPARE);
    }

    long bytes() {
        return disk.bytes(FILE);
    }

    /** @param stateGrowthBytes since the last call */
    void growBy(long bytes, long stateGrowthBytes) {
        urgentBytes = Math.clamp(urgentBytes + BYTES_PER_STATE_BYTE * stateGrowthBytes, 0, Math.max(0, bytes));
        if (writing) return;
        long pages = Math.min(PAGES_AT_A_TIME + urgentBytes / pageBytes, bytes / pageBytes);
        urgentBytes = 0;
        grow(pages);
    }

    private void grow(long pages) {
        writing = pages > 0;
        if (!writing) return;
        if (zeros == null) zeros = disk.allocate(pageBytes);
        long offset = bytes() / pageBytes * pageBytes;
        disk.mark(FILE, MeteredDisk.Use.SPARE);
        // If it has been cut meanwhile, the room is wanted.
        disk.write(Disk.IoQueue.BULK, FILE, offset, zeros, false, (@Nullable String failure) -> {
            if (failure != null) shrinkBy(bytes() - offset);
            grow(failure == null && bytes() > offset ? pages - 1 : 0);
        });
    }

    /** False if there was nothing to give up. */
    boolean shrinkBy(long bytes) {
        if (bytes() == 0 || bytes <= 0) return false;
        disk.shrink(
                FILE,
                Math.max(0, bytes() - bytes) / pageBytes * pageBytes,
                _ -> disk.mark(FILE, MeteredDisk.Use.SPARE));
        return true;
    }
}
