package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.testing.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

/** A writer marks a map's header if an older program could give its value other keys. */
class HeaderMarksTest extends IndexCase {
    private static final Index<Passage, Integer> ITEMS =
            Index.of("items", Integer.class, it -> it.moorings.size() + it.tolls.size());
    private static final Set<Mooring> ONE_PORT = Set.of(new Mooring("Hull", 1), new Mooring("Hull", 2));

    record Mooring(String port, int berth) {}

    record Toll(String kind, int day) {}

    @Immutable
    record Passage(Set<Mooring> moorings, Set<Toll> tolls) {}

    @Immutable
    record Crossing(String ship, Set<Mooring> moorings) {
        Crossing {
            if (moorings.size() < 2) throw new AssertionError("a crossing has two moorings");
        }
    }

    HeaderMarksTest(Driftwood heap) {
        super(heap);
    }

    /** Whether the two puts' reads of the header overlap is a matter of chance. */
    @RepeatedTest(10)
    void aCommitKeepsTheMarksOfAllItsValues() {
        Program<Passage> writer = open(Passage.class, ITEMS);
        Passage moored = new Passage(ONE_PORT, Set.of());
        Passage tolled = new Passage(Set.of(), Set.of(new Toll("canal", 1), new Toll("canal", 2)));
        writer.scope()
                .transactAsync(tx -> CompletableFuture.allOf(
                        writer.map().putAsync(tx, "a", moored), writer.map().putAsync(tx, "b", tolled)))
                .join();
        String line = new String(writer.scope().raw().getBytes(writer.map().ref(), 1), StandardCharsets.UTF_8);
        assertTrue(line.contains("Mooring:1") && line.contains("Toll:1"), line);
    }

    @Test
    void aConstructorMayAssertWhatOnlyTheWholeValueHas() {
        Index<Crossing, Integer> index = Index.of("letters", Integer.class, it -> it.ship.length());
        Program<Crossing> writer = open(Crossing.class, index);
        writer.put("k", new Crossing("Ada", ONE_PORT));
        assertEquals(List.of("k"), writer.find(index, 3));
    }

    record Slot(int year, int month, int day, int hour, int minute, int second) {}

    @Immutable
    record Timetable(String ship, Set<Slot> slots) {}

    @Test
    @KnownBug("lookalike-trials-outlast-deadline")
    void aWriteTriesNoVersionsThatNeverExisted() {
        AtomicInteger madeUp = new AtomicInteger();
        Index<Timetable, Integer> index = Index.of("letters", Integer.class, it -> {
            if (it.slots.size() < 2) madeUp.incrementAndGet();
            return it.ship.length();
        });
        open(Timetable.class, index)
                .put("k", new Timetable("Ada", Set.of(new Slot(1, 1, 1, 1, 1, 1), new Slot(1, 1, 1, 1, 1, 2))));
        assertEquals(0, madeUp.get());
    }

    private int attemptsBesideAnotherPut(Set<Mooring> moorings) {
        Program<Passage> writer = open(Passage.class, ITEMS);
        Passage value = new Passage(moorings, Set.of());
        AtomicInteger attempts = new AtomicInteger();
        writer.scope().update(tx -> {
            writer.map().put(tx, "a", value);
            if (attempts.incrementAndGet() == 1) writer.put("b", value);
        });
        return attempts.get();
    }

    @Test
    void writesToDifferentKeysDoNotConflict() {
        assertEquals(1, attemptsBesideAnotherPut(Set.of(new Mooring("Hull", 1), new Mooring("Oslo", 2))));
    }

    @Test
    @KnownBug("first-mark-refuses-burst")
    void norDoThoseThatNeedTheSameMark() {
        assertEquals(1, attemptsBesideAnotherPut(ONE_PORT));
    }
}
