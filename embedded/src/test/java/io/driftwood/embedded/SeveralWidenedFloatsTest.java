package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A record's floats are widened in several releases, so that a version in between rounds only some. */
class SeveralWidenedFloatsTest extends IndexCase {
    private static final Index<First, Boolean> FIRST = Index.of("room", Boolean.class, it -> it.weight < it.limit);
    private static final Index<Second, Boolean> SECOND = Index.of("room", Boolean.class, it -> it.weight < it.limit);
    private static final Index<Third, Boolean> THIRD = Index.of("room", Boolean.class, it -> it.weight < it.limit);
    private static final Index<Mixed, Boolean> MIXED = Index.of("odd", Boolean.class, it -> it.a > it.c && it.b > it.d);
    private static final Index<Wide, Boolean> WIDE = Index.of("odd", Boolean.class, it -> it.a > it.c && it.b > it.d);

    @Immutable
    @HeapName("Load")
    record First(float weight, float limit) {}

    @Immutable
    @HeapName("Load")
    record Second(double weight, float limit) {}

    @Immutable
    @HeapName("Load")
    record Third(double weight, double limit) {}

    @Immutable
    @HeapName("Seven")
    record Narrow(float a, float b, float c, float d, float e, float f, float g) {}

    @Immutable
    @HeapName("Seven")
    record Mixed(float a, float b, double c, double d, double e, double f, double g) {}

    @Immutable
    @HeapName("Seven")
    record Wide(double a, double b, double c, double d, double e, double f, double g) {}

    SeveralWidenedFloatsTest(Driftwood heap) {
        super(heap);
        Schema.declare(heap, First.class, Narrow.class);
    }

    @Test
    void aWriteThatOnlyTheVersionInBetweenWouldMissStopsOnlyItsSearches() {
        Program<Third> third = open(Third.class, THIRD);
        assertOnlyTheSecondIsStopped(third);
    }

    @Test
    void soItDoesIfTheFirstVersionBuiltTheIndex() {
        open(First.class, FIRST);
        assertOnlyTheSecondIsStopped(open(Third.class, THIRD));
    }

    private void assertOnlyTheSecondIsStopped(Program<Third> third) {
        third.put("a", new Third(2, 1));
        Program<First> first = open(First.class, FIRST);
        Program<Second> second = open(Second.class, SECOND);
        third.put("b", new Third(0.1, 0.2));
        assertEquals(List.of("b"), second.find(SECOND, true));
        third.put("c", new Third(0.1, 0.1));
        assertThrows(WrongTypeException.class, () -> second.find(SECOND, true));
        assertEquals(List.of("b"), first.find(FIRST, true));
        assertEquals(List.of("b"), third.find(THIRD, true));
    }

    @Test
    void aBuildMarksTheIndexToo() {
        Program<Second> second = open(Second.class, SECOND.withoutBuilding());
        open(Third.class).put("a", new Third(0.1, 0.1));
        open(Third.class, THIRD);
        assertThrows(WrongTypeException.class, () -> second.find(SECOND, true));
    }

    @Test
    void noMixtureOfSevenHidesAnEntry() {
        Program<Wide> wide = open(Wide.class, WIDE);
        wide.put("a", new Wide(0, 0, 0, 0, 0, 0, 0));
        Program<Mixed> mixed = open(Mixed.class, MIXED);
        wide.put("b", new Wide(0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1));
        try {
            assertEquals(List.of("b"), mixed.find(MIXED, true));
        } catch (WrongTypeException refusal) {
            assertFalse(refusal.mayHaveTakenEffect());
        }
    }

    @Test
    void writersTryAMixtureOfSevenOnceItsProgramHasSearched() {
        Program<Wide> wide = open(Wide.class, WIDE);
        Program<Mixed> mixed = open(Mixed.class, MIXED);
        wide.put("a", new Wide(0.2, 0.2, 0.1, 0.1, 0.1, 0.1, 0.1));
        assertEquals(List.of("a"), mixed.find(MIXED, true));
        wide.put("b", new Wide(0.3, 0.3, 0.1, 0.1, 0.1, 0.1, 0.1));
        // Entries with one key come in the order of their hashes, which depend on the map's root.
        assertEquals(
                List.of("a", "b"), mixed.find(MIXED, true).stream().sorted().toList());
        assertEquals(
                List.of("a", "b"),
                open(Mixed.class, MIXED).find(MIXED, true).stream().sorted().toList());
        wide.put("c", new Wide(0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1));
        assertThrows(WrongTypeException.class, () -> mixed.find(MIXED, true));
    }

    @Test
    void soDoesOneWhoseTransactionWasUnderWayThen() {
        Program<Wide> wide = open(Wide.class, WIDE);
        Program<Mixed> mixed = open(Mixed.class, MIXED);
        wide.put("a", new Wide(0.2, 0.2, 0.1, 0.1, 0.1, 0.1, 0.1));
        Supplier<List<String>> search = () -> mixed.find(MIXED, true);
        AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
        wide.scope().update(tx -> {
            wide.map().put(tx, "b", new Wide(0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1));
            if (isFirstAttempt.getAndSet(false))
                assertEquals(
                        List.of("a"),
                        CompletableFuture.supplyAsync(search, Thread::startVirtualThread)
                                .join());
        });
        assertThrows(WrongTypeException.class, search::get);
    }
}
