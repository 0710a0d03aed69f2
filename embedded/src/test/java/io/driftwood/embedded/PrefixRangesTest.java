package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The ranges that are given by how their keys begin, against a filter over all the keys. */
@WithDriftwood
class PrefixRangesTest {
    /** In order, and with the bytes that end or escape a string's key. */
    private static final List<String> SHOWS = List.of("", "\0", "ham", "ham\0", "ham\1", "hamlet", "han", "é");

    private static final List<Integer> NUMBERS = List.of(Integer.MIN_VALUE, -1, 0, 255, Integer.MAX_VALUE);

    @Immutable
    record Seat(String show, int row, int number) {
        static final Index<Seat, String> BY_SHOW = Index.of("show", String.class, Seat::show);
    }

    private final List<Seat> all = new ArrayList<>();

    PrefixRangesTest() {
        for (String show : SHOWS) for (int row : NUMBERS) for (int n : NUMBERS) all.add(new Seat(show, row, n));
    }

    @Test
    void aFurtherBoundNeverWidensARange(Driftwood heap) {
        Schema schema = Schema.declare(heap, Seat.class);
        try (TypedScope scope = schema.scope();
                var shows = HeapSortedMap.create(schema, String.class, Seat.class)) {
            for (String show : SHOWS) shows.put(scope, show, new Seat(show, 0, 0));
            Range<String> ham = Range.startingWith("ham");
            for (Range<String> range : List.of(
                    ham.andBelow("z"),
                    ham.andAtMost("z"),
                    Range.atLeast("ham").andBelow("han").andAtMost("han")))
                assertEquals(
                        SHOWS.subList(2, 6),
                        shows.stream(scope, range).map(HeapEntry::key).toList());
        }
    }

    @Test
    void recordsAreFoundByTheirFirstComponents(Driftwood heap) {
        Schema schema = Schema.declare(heap, Seat.class);
        try (TypedScope scope = schema.scope();
                var seats = HeapSortedMap.create(schema, Seat.class, Seat.class)) {
            for (Seat seat : all) seats.put(scope, seat, seat);
            for (String show : SHOWS) {
                Range<Seat> ofShow = Range.withFirst(Seat.class, show);
                List<Seat> expected = those(seat -> seat.show.equals(show));
                assertEquals(expected, values(seats.stream(scope, ofShow)));
                assertEquals(expected.reversed(), values(seats.stream(scope, ofShow.descending())));
                for (int row : NUMBERS)
                    assertEquals(
                            those(seat -> seat.show.equals(show) && seat.row == row),
                            values(seats.stream(scope, Range.withFirst(Seat.class, show, row))));
            }
            assertEquals(
                    those(seat -> seat.show.equals("ham") && seat.row < 0),
                    values(seats.stream(
                            scope,
                            Range.withFirst(Seat.class, "ham").andBelow(new Seat("ham", 0, Integer.MIN_VALUE)))));
        }
    }

    @Test
    void stringsAreFoundByTheirBeginning(Driftwood heap) {
        Schema schema = Schema.declare(heap, Seat.class);
        try (TypedScope scope = schema.scope();
                var seats = HeapMap.create(schema, String.class, Seat.class, Seat.BY_SHOW)) {
            for (String show : SHOWS) seats.put(scope, show, new Seat(show, 0, 0));
            for (String prefix :
                    Stream.concat(SHOWS.stream(), Stream.of("h", "x")).toList())
                assertEquals(
                        SHOWS.stream().filter(show -> show.startsWith(prefix)).toList(),
                        seats.find(scope, Seat.BY_SHOW, Range.startingWith(prefix))
                                .map(HeapEntry::key)
                                .toList());
        }
    }

    @Test
    void componentsThatTheRecordLacksAreRefused() {
        assertThrows(BadArgumentException.class, () -> Range.withFirst(Seat.class, 7));
        assertThrows(BadArgumentException.class, () -> Range.withFirst(Seat.class, "ham", 7L));
        assertThrows(BadArgumentException.class, () -> Range.withFirst(Seat.class, "ham", 1, 2, 3));
    }

    private List<Seat> those(Predicate<Seat> test) {
        return all.stream().filter(test).toList();
    }

    private static List<Seat> values(Stream<HeapEntry<Seat, Seat>> entries) {
        return entries.map(HeapEntry::value).toList();
    }
}
