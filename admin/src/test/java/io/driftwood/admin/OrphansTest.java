package io.driftwood.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.HeldPage;
import io.driftwood.wire.HeldPage.Item;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** References below 100 stand for held objects. */
class OrphansTest {
    @TempDir
    Path directory = Path.of("");

    private static Item object(long ref, long... edges) {
        return new Item(ref, 7, 10, Refs.NULL, edges);
    }

    private static Item forwarder(long ref, long target) {
        return new Item(ref, ObjectLayout.FORWARDER, 16, Refs.NULL, new long[] {target});
    }

    private List<Orphans.Top> tops(long root, Item... objects) {
        return find(Long.MAX_VALUE, new long[] {root}, List.of(objects), ref -> ref < 100, Integer.MAX_VALUE)
                .largest();
    }

    private Orphans.Found find(long heapBytes, long[] roots, List<Item> objects, LongPredicate isHeld, int most) {
        try (var scratch = new Scratch(heapBytes, directory)) {
            Orphans orphans = new Orphans(scratch);
            orphans.add(new HeldPage(HeldPage.END, roots, new long[0], objects));
            return orphans.find(isHeld, most);
        }
    }

    @Test
    void onlyTheTopOfEachOrphanedGraphIsListedWithAllThatNoRootLeadsTo() {
        assertEquals(
                List.of(new Orphans.Top(5, 7, 4, 40), new Orphans.Top(6, 7, 1, 10)),
                tops(
                        1,
                        object(1, 2),
                        object(2),
                        object(3, 100),
                        object(4, 3, 2),
                        object(5, 4, 99),
                        object(6),
                        object(100),
                        object(101, 6)));
    }

    @Test
    void aRingIsListedOnceUnlessSomethingLeadsToIt() {
        assertEquals(
                List.of(new Orphans.Top(5, 7, 3, 30), new Orphans.Top(1, 7, 2, 20)),
                tops(9, object(1, 2), object(2, 1), object(3, 4), object(4, 3), object(5, 4)));
    }

    @Test
    void aMigrantIsListedByItsIdAndNotByAPlaceThatItPassedThrough() {
        Item copy = new Item(100, 7, 10, 1, new long[0]);
        assertEquals(List.of(new Orphans.Top(1, 7, 1, 10)), tops(9, forwarder(1, 100), forwarder(2, 100), copy));
        assertEquals(List.of(), tops(1, forwarder(1, 100), forwarder(2, 100), copy));
    }

    @Test
    void norByItsCopyThoughThatComesFirstInItsRing() {
        Item copy = new Item(1, 7, 10, 3, new long[] {2});
        assertEquals(List.of(new Orphans.Top(2, 7, 2, 20)), tops(9, copy, object(2, 3), forwarder(3, 1)));
    }

    @Test
    void aMapIsListedByItsHeaderAndNotByTheIndexThatPointsBackToIt() {
        int header = ObjectLayout.FIRST_RESERVED_TYPE + 3;
        Item index = new Item(1, header + 2, 10, Refs.NULL, new long[] {2});
        Item map = new Item(2, header, 10, Refs.NULL, new long[] {1});
        assertEquals(List.of(new Orphans.Top(2, header, 2, 20)), tops(9, index, map));
        assertEquals(List.of(new Orphans.Top(1, header + 2, 1, 10)), tops(9, index));
    }

    @Test
    void aVeryLongListNeedsNoDeepStack() {
        List<Item> list = LongStream.rangeClosed(1, 500_000)
                .mapToObj(ref -> object(ref, ref - 1))
                .toList();
        assertEquals(
                List.of(new Orphans.Top(500_000, 7, 500_000, 5_000_000)),
                find(Long.MAX_VALUE, new long[0], list, _ -> true, 10).largest());
    }

    @Test
    void aGraphThatOutgrowsItsPartOfTheJavaHeapGoesOnInAFile() throws IOException {
        // In threes, but for the last, which has two more.
        List<Item> lists = LongStream.rangeClosed(1, 1_200_002)
                .mapToObj(ref -> ref % 3 == 1 && ref < 1_200_000 ? object(ref) : object(ref, ref - 1))
                .toList();
        var largest = List.of(new Orphans.Top(1_200_002, 7, 5, 50), new Orphans.Top(6, 7, 3, 30));
        assertEquals(
                new Orphans.Found(largest, 399_999, 1_199_999, 11_999_990),
                find(32 << 20, new long[] {3}, lists, _ -> true, 2));
        // Only an empty one can be deleted.
        Files.delete(directory);
        var refusal = assertThrows(CommandException.class, () -> find(32 << 20, new long[0], lists, _ -> true, 2));
        assertTrue(String.valueOf(refusal.getMessage()).contains("java.io.tmpdir"));
    }
}
