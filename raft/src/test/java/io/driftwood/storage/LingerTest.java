package io.driftwood.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** On a disk with blocks of 4 KiB, whose syncs take 200 µs. */
class LingerTest {
    private static final long US = 1000;

    private final SteppedLoop loop = new SteppedLoop(0);
    private final MemoryDisk disk = new MemoryDisk(loop, 4096);
    private final Storage storage = Storage.open(disk, loop, StorageSettings.SMALL);
    private long longestNs;

    private void append(int length, Runnable then) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) 1);
        GroupLog log = storage.group(1);
        log.append(log.lastIndex() + 1, 1, 0, new Packer().pack(bytes, 0, length));
        long startNs = loop.nanoTime();
        storage.whenDurable(storage.position(), () -> {
            longestNs = Math.max(longestNs, loop.nanoTime() - startNs);
            then.run();
        });
    }

    private void stream(int length, long gapNs) {
        for (int i = 0; i < 2000; i++) {
            append(length, () -> {});
            loop.run(gapNs, storage::flush);
        }
        loop.run(2000 * US, storage::flush);
        assertEquals(storage.position(), storage.durable());
    }

    @Test
    void aSteadyStreamFillsItsBlocksAndAllOfItIsRecovered() {
        stream(300, 50 * US);
        assertTrue(storage.writtenBytes() < 1.25 * 2000 * 332, () -> storage.writtenBytes() + " bytes");
        assertTrue(longestNs <= 1400 * US, () -> longestNs + " ns");
        var next = new SteppedLoop(1);
        Storage recovered = Storage.open(disk.copy(next), next, StorageSettings.SMALL);
        assertEquals(2000, recovered.group(1).takeRecovered().size());
    }

    @Test
    void aTrickleThatWouldNotFillABlockDoesNotWait() {
        stream(100, 150 * US);
        assertTrue(longestNs <= 600 * US, () -> longestNs + " ns");
    }

    @Test
    void aLoneWriterNeverWaits() {
        writeInTurn(1000);
        loop.run(1_000_000 * US, storage::flush);
        assertEquals(1000, storage.group(1).lastIndex());
        assertTrue(longestNs <= 400 * US, () -> longestNs + " ns");
    }

    private void writeInTurn(int left) {
        if (left > 0) append(2000, () -> writeInTurn(left - 1));
    }
}
