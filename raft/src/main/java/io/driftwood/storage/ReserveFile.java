package io.driftwood.storage;

import java.nio.ByteBuffer;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A file of zeros, which holds room that something else on the file system could otherwise take (S9). Each run of writes ends with a sync, or a power cut would free that room. */
public final class ReserveFile {
    public static final String FILE = "reserve";

    /** Each time that it is asked to grow, so that it takes little of the disk's time. */
    private static final int PAGES_AT_A_TIME = 16;

    /** And so many bytes for each that the state has gained, so that a fast load does not outrun it. */
    private static final int BYTES_PER_STATE_BYTE = 3;

    private final MeteredDisk disk;
    private final int pageBytes;
    private @Nullable ByteBuffer zeros;

    /** By offset, the lengths of the parts whose room something else took first. */
    private final TreeMap<Long, Integer> holes = new TreeMap<>();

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
        disk.write(Disk.IoQueue.BULK, FILE, offset, zeros, pages == 1, (@Nullable String failure) -> {
            if (failure != null) shrinkBy(bytes() - offset);
            grow(failure == null && bytes() > offset ? pages - 1 : 0);
        });
    }

    /** In whole pages. */
    void shrinkBy(long bytes) {
        if (bytes > 0) cutTo(Math.max(0, bytes() - bytes) / pageBytes * pageBytes);
    }

    /** Frees no more than it must. */
    void release(long bytes) {
        long length = bytes() - bytes;
        for (var hole : holes.descendingMap().entrySet())
            if (hole.getKey() + hole.getValue() > length) length -= hole.getValue();
        if (bytes > 0) cutTo(Math.max(0, length) & -disk.blockBytes());
    }

    private void cutTo(long length) {
        if (length >= bytes()) return;
        holes.tailMap(length).clear();
        holes.replaceAll((offset, bytes) -> (int) Math.min(bytes, length - offset));
        disk.free(FILE, length, _ -> disk.mark(FILE, MeteredDisk.Use.SPARE));
    }

    /** How much of its length holds no room. */
    long holeBytes() {
        return holes.values().stream().mapToLong(bytes -> bytes).sum();
    }

    /** For when there is room to grow again. */
    void cutOffHoles() {
        if (!holes.isEmpty()) cutTo(holes.firstKey());
    }

    /** Takes over up to so much of another file's room beyond a length, and frees the rest. Each page is written straight after it is freed, so no more is ever free. */
    void absorb(String file, long keptBytes, long mostBytes, Disk.Completion completion) {
        long length = Math.min(disk.bytes(file), keptBytes + Math.ceilDiv(mostBytes, pageBytes) * pageBytes);
        while (true) {
            int bytes = Math.clamp(length - keptBytes, 0, pageBytes);
            length -= bytes;
            boolean isLast = length <= keptBytes;
            disk.free(file, isLast ? keptBytes : length, isLast ? completion : _ -> {});
            append(bytes & -disk.blockBytes(), length - keptBytes < disk.blockBytes());
            if (isLast) return;
        }
    }

    private void append(int bytes, boolean sync) {
        if (bytes == 0) return;
        if (zeros == null) zeros = disk.allocate(pageBytes);
        long offset = bytes() & -disk.blockBytes();
        disk.mark(FILE, MeteredDisk.Use.SPARE);
        disk.write(Disk.IoQueue.BULK, FILE, offset, zeros.slice(0, bytes), sync, (@Nullable String failure) -> {
            if (failure != null && offset < bytes()) holes.put(offset, (int) Math.min(bytes, bytes() - offset));
        });
    }
}
