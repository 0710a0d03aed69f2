package io.driftwood.heap;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class KeyFinderTest {
    private final Heap heap = new Heap(1);
    private final KeyFinder finder = new KeyFinder(heap);
    private final int slot = Refs.slot(heap.create());

    @AfterEach
    void close() {
        heap.close();
    }

    @Test
    void itAgreesWithASearchOfACopyForKeysThatShareLongBeginnings() {
        var random = new SplittableRandom(1);
        Writer fences = new Writer().i64(ObjectLayout.header(0, 0, 1, 2)).i64(0);
        byte[] table = fences.i32(1).i32(2).u8(0).u8(0xFF).toArray();
        for (int entries = 0; entries < TableLayout.MAX_ENTRIES; ) {
            heap.replace(slot, table, 0, table.length);
            int length = random.nextInt(30);
            // What follows a key in its request must not count, and the request may end with the key.
            byte[] request = new byte[3 + length + random.nextInt(10)];
            for (int i = 0; i < request.length; i++)
                if (random.nextInt(12) == 0) request[i] = (byte) (85 * random.nextInt(4));
            int entry = TableLayout.search(table, request, 3, length);
            assertEquals(entry, finder.find(slot, request, 3, length), () -> Arrays.toString(request));
            if (entry >= 0) assertTrue(finder.isBlob(slot, entry + 1, request, 3, length));
            if (entry >= 0 || entry == TableLayout.NOT_COVERED) continue;
            Writer next = new Writer();
            TableLayout.writeWith(table, ~entry, request, 3, length, Refs.NULL, next);
            assertEquals(table.length + TableLayout.entryBytes(length), next.length());
            table = next.toArray();
            entries++;
        }
    }

    @Test
    void nothingOutsideAnObjectIsCompared() {
        assertThrows(HeapAccessException.class, () -> finder.find(slot, new byte[1], 0, 1));
        assertThrows(HeapAccessException.class, () -> finder.isBlob(slot, 0, new byte[1], 0, 1));
    }
}
