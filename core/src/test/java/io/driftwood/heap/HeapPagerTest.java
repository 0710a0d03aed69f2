package io.driftwood.heap;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HeapPagerTest {
    private final Heap original = new Heap(1);

    @AfterEach
    void close() {
        original.close();
    }

    /** Each holds its own reference. */
    private long[] make(int count, int longs) {
        return LongStream.range(0, count)
                .map(_ -> {
                    long ref = original.create(SizeClasses.of(8 + 8 * longs));
                    byte[] image = image(ref, longs);
                    original.fill(Refs.slot(ref), image, 0, image.length);
                    return ref;
                })
                .toArray();
    }

    private static byte[] image(long value, int longs) {
        Writer image = new Writer().i64(ObjectLayout.header(1, 0, longs, 0));
        for (int i = 0; i < longs; i++) image.i64(value);
        return image.toArray();
    }

    @Test
    void aScanReadsTheFileOnceAndEvictionLeavesLittleButTheIndex() {
        long[] refs = make(100_000, 8);
        try (var paged = new PagedCopy(original, () -> {})) {
            for (long ref : refs) assertArrayEquals(image(ref, 8), paged.imageOf(ref));
            assertTrue(paged.bytesRead <= paged.file.length, paged.bytesRead + " bytes were read");
            assertTrue(paged.pager.evictableBytes() > paged.file.length / 2);
            paged.pager.evictAll();
            assertEquals(0, paged.pager.evictableBytes());
            assertTrue(paged.pager.residentBytes() < paged.file.length / 25, paged.pager.residentBytes() + " bytes");
        }
    }

    @Test
    void aLargeObjectIsReadWithoutTheRestOfItsWord() {
        long[] refs = make(64, 10_000);
        try (var paged = new PagedCopy(original, () -> {})) {
            assertArrayEquals(image(refs[30], 10_000), paged.imageOf(refs[30]));
            assertTrue(paged.bytesRead < 81_000, paged.bytesRead + " bytes were read");
        }
    }

    @Test
    void whatIsPinnedKeepsItsChangesWhileItsNeighboursComeAndGo() {
        long[] refs = make(10, 1);
        long blank = original.create(SizeClasses.of(16));
        try (var paged = new PagedCopy(original, () -> {})) {
            assertTrue(paged.heap.isBlank(blank));
            paged.heap.fill(Refs.slot(blank), image(7, 1), 0, 16);
            paged.pager.pinAll();
            for (int pass = 0; pass < 2; pass++) {
                for (long ref : refs) assertArrayEquals(image(ref, 1), paged.imageOf(ref));
                paged.pager.evictAll();
                assertEquals(1, paged.heap.objects());
                assertArrayEquals(image(7, 1), paged.imageOf(blank));
            }
        }
    }

    @Test
    void aByteThatChangesInTheFileIsNeverShown() {
        long[] refs = LongStream.concat(LongStream.of(make(10, 1)), LongStream.of(make(2, 100)))
                .toArray();
        int failures = 0;
        for (int at = 0, length = 1; at < length; at++) {
            try (var paged = new PagedCopy(original, () -> {})) {
                length = paged.file.length;
                paged.file[at] ^= 1;
                for (int i = 0; i < refs.length; i++)
                    assertArrayEquals(image(refs[i], i < 10 ? 1 : 100), paged.imageOf(refs[i]));
            } catch (IllegalArgumentException damaged) {
                failures++;
            }
        }
        assertTrue(failures > 1800, failures + " changes were noticed");
    }

    @Test
    void itGivesOutNoSlot() {
        make(10, 1);
        try (var paged = new PagedCopy(original, () -> {})) {
            var refusal = assertThrows(Throwable.class, paged.heap::create);
            assertTrue(String.valueOf(refusal.getMessage()).contains("V4"), refusal::toString);
        }
    }
}
