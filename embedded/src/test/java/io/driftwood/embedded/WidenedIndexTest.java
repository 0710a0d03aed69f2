package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One of the programs that share an index has widened a number. */
class WidenedIndexTest extends IndexCase {
    @Immutable
    @HeapName("Parcel")
    record Older(int count, float weight) {}

    @Immutable
    @HeapName("Parcel")
    record Newer(long count, double weight) {}

    WidenedIndexTest(Driftwood heap) {
        super(heap);
        Schema.declare(heap, Older.class);
    }

    private static <V, I extends Comparable<I>> void assertSearchesEqualScans(
            Program<V> program, Index<V, I> index, Function<V, I> keyOf, List<I> bounds) {
        List<I> all = program.map().stream(program.scope())
                .map(each -> keyOf.apply(each.value()))
                .sorted()
                .toList();
        Function<Range<I>, List<I>> search = range -> program.map()
                .find(program.scope(), index, range)
                .map(each -> keyOf.apply(each.value()))
                .toList();
        for (I bound : bounds) {
            int below =
                    (int) all.stream().filter(key -> key.compareTo(bound) < 0).count();
            int upTo =
                    (int) all.stream().filter(key -> key.compareTo(bound) <= 0).count();
            assertEquals(all.subList(below, upTo), search.apply(Range.only(bound)));
            assertEquals(all.subList(0, below), search.apply(Range.below(bound)));
            assertEquals(
                    all.subList(upTo, all.size()).reversed(),
                    search.apply(Range.above(bound).descending()));
        }
    }

    @Test
    void bothSearchAnIndexWhicheverHasBuiltItUnlessItHasRoundedTheirKeys() {
        open(
                        Older.class,
                        Index.of("count1", Integer.class, Older::count),
                        Index.of("weight1", Float.class, Older::weight))
                .put("old", new Older(5, 0.1f));
        Program<Newer> writer = open(
                Newer.class,
                Index.of("count2", Long.class, Newer::count),
                Index.of("weight2", Double.class, Newer::weight));
        List<Integer> counts = List.of(Integer.MIN_VALUE, -1, 5, Integer.MAX_VALUE);
        List<Double> weights = List.of(
                Double.NEGATIVE_INFINITY,
                -1e300,
                -1e-300,
                -0.0,
                0.0,
                1e-300,
                Math.nextDown(0.1),
                0.1,
                Math.nextUp(0.1),
                1e300,
                Double.NaN);
        for (int i = 0; i < weights.size(); i++) writer.put("new" + i, new Newer(counts.get(i % 4), weights.get(i)));
        for (int builder = 1; builder <= 2; builder++) {
            Index<Older, Integer> ints = Index.of("count" + builder, Integer.class, Older::count);
            Index<Older, Float> floats = Index.of("weight" + builder, Float.class, Older::weight);
            Program<Older> older = open(Older.class, ints, floats);
            assertSearchesEqualScans(older, ints, Older::count, counts);
            assertSearchesEqualScans(
                    older,
                    floats,
                    Older::weight,
                    weights.stream().map(Double::floatValue).toList());
            Index<Newer, Long> longs = Index.of("count" + builder, Long.class, Newer::count);
            Index<Newer, Double> doubles = Index.of("weight" + builder, Double.class, Newer::weight);
            Program<Newer> newer = open(Newer.class, longs, doubles);
            assertSearchesEqualScans(
                    newer, longs, Newer::count, List.of(Long.MIN_VALUE, -1L << 31, 5L, 1L << 31, Long.MAX_VALUE));
            if (builder == 1) assertThrows(WrongTypeException.class, () -> newer.find(doubles, 0.1));
            else assertSearchesEqualScans(newer, doubles, Newer::weight, weights);
        }
    }

    @Test
    void aNumberThatIsTooLargeForTheIndexIsRefusedUntilThatIsDropped() {
        Program<Older> older = open(Older.class, Index.of("count", Integer.class, Older::count));
        Program<Newer> newer = open(Newer.class);
        Newer large = new Newer(1L << 40, 0);
        assertThrows(WrongTypeException.class, () -> newer.put("a", large));
        assertNull(newer.map().get(newer.scope(), "a"));
        older.map().dropIndex("count");
        newer.put("a", large);
        assertEquals(large, newer.map().get(newer.scope(), "a"));
    }

    @HeapName("Spot")
    record OldSpot(String quay, int row, float depth, float tide) implements Comparable<OldSpot> {
        @Override
        public int compareTo(OldSpot other) {
            return new NewSpot(quay, row, depth, tide)
                    .compareTo(new NewSpot(other.quay, other.row, other.depth, other.tide));
        }
    }

    @HeapName("Spot")
    record NewSpot(String quay, long row, double depth, double tide) implements Comparable<NewSpot> {
        @Override
        public int compareTo(NewSpot other) {
            return Comparator.comparing(NewSpot::quay)
                    .thenComparingLong(NewSpot::row)
                    .thenComparingDouble(NewSpot::depth)
                    .thenComparingDouble(NewSpot::tide)
                    .compare(this, other);
        }
    }

    @Immutable
    @HeapName("Buoy")
    record OldBuoy(OldSpot spot) {}

    @Immutable
    @HeapName("Buoy")
    record NewBuoy(NewSpot spot) {}

    @Test
    void aKeyWithFloatsInsideItIsSearchedOnlyAtTheIndexsOwnWidth() {
        open(OldBuoy.class, Index.of("spot1", OldSpot.class, OldBuoy::spot));
        Program<NewBuoy> writer = open(NewBuoy.class, Index.of("spot2", NewSpot.class, NewBuoy::spot));
        double[] numbers = {-1e300, -1e-300, 0, Math.nextDown(0.1), 0.1, Math.nextUp(0.1), 0.5, Double.NaN};
        Random random = new Random(1);
        List<NewSpot> spots = Stream.generate(() -> new NewSpot(
                        "q".repeat(random.nextInt(2)),
                        random.nextInt(2),
                        numbers[random.nextInt(numbers.length)],
                        numbers[random.nextInt(numbers.length)]))
                .limit(120)
                .toList();
        for (int i = 0; i < 100; i++) writer.put("k" + i, new NewBuoy(spots.get(i)));
        List<NewSpot> bounds = spots.subList(80, 120);
        List<OldSpot> oldBounds = bounds.stream()
                .map(it -> new OldSpot(it.quay, (int) it.row, (float) it.depth, (float) it.tide))
                .toList();
        Index<OldBuoy, OldSpot> floats = Index.of("spot1", OldSpot.class, OldBuoy::spot);
        Program<OldBuoy> older = open(OldBuoy.class);
        assertSearchesEqualScans(older, floats, OldBuoy::spot, oldBounds);
        assertSearchesEqualScans(writer, Index.of("spot2", NewSpot.class, NewBuoy::spot), NewBuoy::spot, bounds);
        assertThrows(
                WrongTypeException.class,
                () -> older.within(Index.of("spot2", OldSpot.class, OldBuoy::spot), Range.all()));
        assertThrows(
                WrongTypeException.class,
                () -> writer.within(Index.of("spot1", NewSpot.class, NewBuoy::spot), Range.all()));
        for (int i = 0; i < 100; i++) writer.remove("k" + i);
        assertEquals(List.of(), older.within(floats, Range.all()));
    }
}
