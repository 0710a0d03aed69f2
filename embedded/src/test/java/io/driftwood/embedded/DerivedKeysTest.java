package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapView;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Options;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An object that was stored before a component was derived is never put under another key than the one that it reads as having. */
class DerivedKeysTest extends IndexCase {
    private static final Index<Parcel, Long> BY_KILOS = Index.derived("kilos", Long.class, Parcel::kilos);

    @Immutable
    @HeapName("Parcel")
    record OldParcel(long grams) {}

    @Immutable
    @HeapName("Parcel")
    record Parcel(long grams, long kilos) {
        Parcel {
            kilos = grams / 1000;
        }
    }

    @Immutable
    @HeapName("Parcel")
    record LaterParcel(long grams, long kilos, String label) {}

    private final HeapViews views;

    DerivedKeysTest(Driftwood heap, EmbeddedCluster cluster) {
        super(heap);
        views = HeapViews.at(Options.seeds(cluster.viewServer().address()).deadline(Duration.ofMinutes(1)));
    }

    /** One entry lacks the component, one has it stale, and one has it right, with more beside it. */
    private HeapView viewBeforeTheIndex() {
        Program<OldParcel> older = open(OldParcel.class);
        older.put("lacking", new OldParcel(7500));
        Program<LaterParcel> later = open(LaterParcel.class);
        later.put("stale", new LaterParcel(1000, 1, "kept"));
        older.put("stale", new OldParcel(7600));
        later.put("sound", new LaterParcel(7700, 7, "kept"));
        return views.take();
    }

    @Test
    void aRestoredValueIsFoundByTheKeyThatItShows() {
        try (HeapView view = viewBeforeTheIndex()) {
            Program<Parcel> newer = open(Parcel.class, BY_KILOS);
            Program<LaterParcel> later = open(LaterParcel.class);
            for (String key : List.of("lacking", "stale", "sound")) {
                later.put(key, new LaterParcel(1, 0, "spoilt"));
                Handle<Parcel> restored =
                        newer.scope().transact(tx -> requireNonNull(newer.map().restore(tx, view, key)));
                assertEquals(restored, newer.map().handle(newer.scope(), key));
            }
            assertEquals(
                    List.of("lacking", "sound", "stale"),
                    newer.find(BY_KILOS, 7L).stream().sorted().toList());
            assertEquals(List.of(), newer.find(BY_KILOS, 0L));
            assertEquals(new LaterParcel(7500, 7, ""), later.map().get(later.scope(), "lacking"));
            assertEquals(new LaterParcel(7600, 7, "kept"), later.map().get(later.scope(), "stale"));
        }
    }

    @Test
    void aSearchInAViewFromBeforeTheIndexGoesByWhatTheValuesShow() {
        try (HeapView view = viewBeforeTheIndex();
                TypedScope then = Schema.declare(heap, Parcel.class).asOf(view).scope()) {
            HeapMap<String, Parcel> parcels = open(Parcel.class, BY_KILOS).map().asOf(view);
            assertEquals(
                    List.of("lacking", "sound", "stale"),
                    parcels.find(then, BY_KILOS, 7L)
                            .map(HeapEntry::key)
                            .sorted()
                            .toList());
            assertEquals(0, parcels.find(then, BY_KILOS, 0L).count());
        }
    }

    @Test
    void anOlderObjectIsRefusedByItsHandleAndTakenByItsValue() {
        open(OldParcel.class).put("old", new OldParcel(7500));
        Program<Parcel> newer = open(Parcel.class, BY_KILOS);
        Handle<Parcel> old = requireNonNull(newer.map().handle(newer.scope(), "old"));
        var refusal = assertThrows(DeclarationException.class, () -> newer.map().put(newer.scope(), "moved", old));
        assertTrue(String.valueOf(refusal.getMessage()).contains("Put its value"), refusal::toString);

        newer.put("copied", newer.scope().get(old));
        Handle<Parcel> copy = requireNonNull(newer.map().handle(newer.scope(), "copied"));
        newer.map().put(newer.scope(), "moved", copy);
        assertEquals(copy, newer.map().handle(newer.scope(), "moved"));
        assertEquals(
                List.of("copied", "moved"),
                newer.find(BY_KILOS, 7L).stream().sorted().toList());
    }
}
