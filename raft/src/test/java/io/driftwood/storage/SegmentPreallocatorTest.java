package io.driftwood.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SegmentPreallocatorTest {
    private static final int SEGMENT_BYTES = 1 << 20;
    private static final int ENTRY_BYTES = 32 << 10;
    private static final int ENTRIES = 4 * SEGMENT_BYTES / ENTRY_BYTES;
    private static final StorageSettings SETTINGS = new StorageSettings(SEGMENT_BYTES, 2, SEGMENT_BYTES, 64 << 10);
    private static final long BUSY_GAP_NS = 500_000;
    private static final long QUIET_GAP_NS = 10_000_000;

    private final SteppedLoop loop = new SteppedLoop(0);
    private final MemoryDisk disk = new MemoryDisk(loop);

    @Test
    void aBusyLogWritesNoZeros() {
        disk.preallocates = true;
        fillFourSegments(BUSY_GAP_NS);
        assertEquals(0, disk.zeroedBytes);
        assertTrue(disk.list().stream()
                        .filter(file -> disk.size(file) == SEGMENT_BYTES + SETTINGS.pageBytes())
                        .count()
                >= 3);
    }

    @Test
    void aQuietLogStillDoes() {
        disk.preallocates = true;
        fillFourSegments(QUIET_GAP_NS);
        assertTrue(disk.zeroedBytes >= 3 * SEGMENT_BYTES);
    }

    @Test
    void soDoesABusyOneOnADiskThatCannotPreallocate() {
        fillFourSegments(BUSY_GAP_NS);
        assertTrue(disk.zeroedBytes >= 2 * SEGMENT_BYTES);
    }

    private void fillFourSegments(long gapNs) {
        Storage storage = Storage.open(disk, loop, SETTINGS);
        for (int index = 1; index <= ENTRIES; index++) {
            storage.group(1).append(index, 1, 0, new Packed().plain(new byte[ENTRY_BYTES], 0, ENTRY_BYTES));
            loop.run(gapNs, storage::flush);
        }
        loop.run(QUIET_GAP_NS, storage::flush);
        var next = new SteppedLoop(1);
        assertEquals(
                ENTRIES, Storage.open(disk.copy(next), next, SETTINGS).group(1).lastIndex());
    }
}
