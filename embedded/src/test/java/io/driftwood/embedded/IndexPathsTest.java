package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** What a path means, and how one that means nothing is refused. */
class IndexPathsTest extends IndexCase {
    enum Side {
        PORT,
        STARBOARD
    }

    record Leg(String from, @Nullable String to) {}

    record Berth(String port, Side side) {}

    @Immutable
    record Voyage(
            String port,
            Side side,
            Optional<Leg> first,
            List<Leg> legs,
            Map<String, Integer> tolls,
            List<Set<Integer>> crews,
            @HeapName("ship.name") List<String> ships) {
        static final Voyage FULL = new Voyage(
                "Hull",
                Side.PORT,
                Optional.of(new Leg("Hull", "Oslo")),
                List.of(new Leg("Hull", "Oslo"), new Leg("Oslo", "Riga"), new Leg("Riga", null)),
                Map.of("Kiel", 7),
                List.of(Set.of(1, 2), Set.of(2, 3)),
                List.of("Tern"));
        static final Voyage EMPTY =
                new Voyage("Oslo", Side.PORT, Optional.empty(), List.of(), Map.of(), List.of(), List.of());

        String shout() {
            return port + "!";
        }
    }

    IndexPathsTest(Driftwood heap) {
        super(heap);
    }

    private <I> void assertKeys(Class<I> type, String path, List<I> keys) {
        assertKeys(Index.on("path", type, path), keys);
    }

    /** One value goes in by a build, and one by a program that has never heard of the index. */
    private <I> void assertKeys(Index<Voyage, I> index, List<I> keys) {
        Program<Voyage> unaware = open(Voyage.class);
        unaware.put("built", Voyage.FULL);
        Program<Voyage> program = open(Voyage.class, index);
        unaware.put("put", Voyage.FULL);
        unaware.put("empty", Voyage.EMPTY);
        for (I key : keys) assertEquals(Set.of("built", "put"), Set.copyOf(program.find(index, key)), "" + key);
        unaware.remove("empty");
        assertEquals(2 * keys.size(), program.within(index, Range.all()).size());
        List.of("built", "put").forEach(unaware::remove);
        assertEquals(List.of(), program.within(index, Range.all()));
        assertTrue(program.map().dropIndex(index.toString()));
    }

    private static void assertRefused(String words, Executable call) {
        var refusal = assertThrows(DeclarationException.class, call);
        assertTrue(String.valueOf(refusal.getMessage()).contains(words), refusal::getMessage);
        assertFalse(refusal.mayHaveTakenEffect());
    }

    @Test
    void aPathLeadsThroughRecordsOptionalsAndCollections() {
        assertKeys(String.class, "first.to", List.of("Oslo"));
        assertKeys(String.class, "legs[].to", List.of("Oslo", "Riga"));
        assertKeys(String.class, "legs[].from | legs[].to", List.of("Hull", "Oslo", "Riga"));
        assertKeys(String.class, "tolls[].key", List.of("Kiel"));
        assertKeys(Long.class, "tolls[].value", List.of(7L));
        assertKeys(Integer.class, "crews[][]", List.of(1, 2, 3));
        assertKeys(Leg.class, "legs[]", List.of(new Leg("Hull", "Oslo"), new Leg("Oslo", "Riga")));
    }

    @Test
    void aTupleHasEachCombinationOfItsParts() {
        assertKeys(Berth.class, "(port, side)", List.of(new Berth("Hull", Side.PORT)));
        assertKeys(Leg.class, "legs[].(to,from)", List.of(new Leg("Oslo", "Hull"), new Leg("Riga", "Oslo")));
        assertKeys(
                Leg.class,
                "(port|tolls[].key,legs[].to)",
                List.of(
                        new Leg("Hull", "Oslo"),
                        new Leg("Hull", "Riga"),
                        new Leg("Kiel", "Oslo"),
                        new Leg("Kiel", "Riga")));
    }

    @Test
    void tooManyCombinationsAreRefusedBeforeTheyAreMade() {
        record Triple(String a, String b, String c) {}
        Program<Voyage> program = open(Voyage.class, Index.on("all", Triple.class, "(legs[].to,legs[].to,legs[].to)"));
        List<Leg> legs =
                IntStream.range(0, 2000).mapToObj(i -> new Leg("", "" + i)).toList();
        Voyage vast = new Voyage("", Side.PORT, Optional.empty(), legs, Map.of(), List.of(), List.of());
        assertThrows(BadArgumentException.class, () -> program.put("a", vast));
    }

    @Test
    void aNameMayHaveADot() {
        assertKeys(Index.ofEach("ship", String.class, Voyage::ships), List.of("Tern"));
        assertKeys(String.class, "ship\\.name[]", List.of("Tern"));
    }

    @Test
    void aLambdaIsRefusedAtOnceAndToldWhatToWrite() {
        String advice = "Index.on(\"port\", String.class, \"";
        assertRefused(advice, () -> Index.of("port", String.class, (Voyage it) -> it.port));
        assertRefused(advice, () -> Index.of("port", String.class, Voyage::shout));
        assertRefused(advice, () -> Index.ofEach("port", String.class, (Voyage it) -> List.of(it.port)));
        assertRefused(advice, () -> Index.derived("port", String.class, Voyage::shout));
    }

    @Test
    void aMistypedPathIsRefusedAtOnce() {
        for (String path : List.of("", "?port", "=port", "port.", "legs[", "legs[0]", "(port", "port()", "a b", "a||b"))
            assertRefused("at character", () -> Index.on("path", String.class, path));
    }

    @Test
    void aPathThatDoesNotFitTheTypesIsRefusedEvenInAnEmptyMap() {
        Program<Voyage> program = open(Voyage.class);
        Map.of(
                        "prot", "no component called prot, only [port,",
                        "legs[].form", "no component called form",
                        "legs.from", "write legs[]",
                        "port[]", "not a List",
                        "port.name", "not a record",
                        "port|side", "not String",
                        "(port,side)", "a record of 2 components")
                .forEach((path, words) ->
                        assertRefused(words, () -> open(Voyage.class, Index.on("path", String.class, path))));
        assertRefused("not enum", () -> open(Voyage.class, Index.on("path", Berth.class, "(port,port)")));
        assertEquals(1, program.scope().raw().read(program.map().ref()).refCount());
    }

    sealed interface Stop permits Quay, Anchorage {}

    record Quay(String port) implements Stop {}

    record Anchorage(int depth) implements Stop {}

    @Immutable
    record Call(Stop stop) {}

    @Test
    void aKeyMustBeOneOfTheRecordsOfASealedInterface() {
        Index<Call, Quay> byQuay = Index.on("quay", Quay.class, "stop");
        Program<Call> program = open(Call.class, byQuay);
        program.put("a", new Call(new Quay("Hull")));
        program.put("b", new Call(new Anchorage(9)));
        assertEquals(List.of("a"), program.within(byQuay, Range.all()));
        Schema.declare(heap, Leg.class);
        assertRefused("and not record", () -> open(Call.class, Index.on("leg", Leg.class, "stop")));
    }

    /** These are stored formats. */
    @Test
    void theHeaderSaysWhichFormItsEntriesHaveUnlessEveryReleaseCanKeepThem() {
        Program<Voyage> program = open(
                Voyage.class,
                Index.of("a", String.class, Voyage::port),
                Index.on("b", String.class, "legs[].from | first.to"),
                Index.derived("c", String.class, Voyage::port),
                Index.ofEach("d", String.class, Voyage::ships),
                Index.of("e", String.class, Voyage::port).covering(),
                Index.derived("f", String.class, Voyage::port).covering(),
                Index.ofEach("g", String.class, Voyage::ships).covering());
        var header = program.scope().raw().read(program.map().ref());
        assertEquals(
                List.of(
                        "a from keys:port by String",
                        "b from keys:legs[].from|first.to by String",
                        "c from keys:=port by String",
                        "d from keys:ship\\.name[] by String",
                        "e from port by String",
                        "f from values:=port by String",
                        "g from values:ship\\.name[] by String"),
                IntStream.rangeClosed(1, 7).mapToObj(header::getString).toList());
    }

    @Test
    void aFormOfALaterReleaseIsNeitherWrittenNorSearchedNorReplaced() {
        Index<Voyage, String> byPort = Index.of("port", String.class, Voyage::port);
        Program<Voyage> later = open(Voyage.class, byPort);
        later.put("a", Voyage.FULL);
        later.redeclare("port from later:port by String");
        Program<Voyage> program = open(Voyage.class);
        assertEquals(Voyage.FULL, program.map().get(program.scope(), "a"));
        assertRefused("Upgrade this program", () -> program.remove("a"));
        assertRefused("Upgrade this program", () -> program.find(byPort, "Hull"));
        assertRefused("Upgrade this program", () -> open(Voyage.class, byPort));
    }

    @Immutable
    @HeapName("Parcel")
    record OldParcel(long grams) {}

    @Immutable
    @HeapName("Parcel")
    record NewParcel(long grams, long kilos) {
        NewParcel {
            kilos = grams / 1000;
        }
    }

    @Test
    void aWriterThatLacksADerivedComponentCanOnlyRemove() {
        Program<OldParcel> older = open(OldParcel.class);
        older.put("early", new OldParcel(3000));
        Index<NewParcel, Long> byKilos = Index.derived("kilos", Long.class, NewParcel::kilos);
        Program<NewParcel> newer = open(NewParcel.class, byKilos);
        newer.put("a", new NewParcel(1000, 0));
        assertRefused("Upgrade this program", () -> older.put("a", new OldParcel(5000)));
        assertRefused("Upgrade this program", () -> older.put("b", new OldParcel(5000)));
        Handle<OldParcel> made = older.scope().allocate(OldParcel.class, new OldParcel(5000));
        assertRefused("Upgrade this program", () -> older.map().put(older.scope(), "b", made));
        assertEquals(List.of("a"), newer.find(byKilos, 1L));

        assertEquals(List.of("early"), newer.find(byKilos, 0L));
        newer.map().update(newer.scope(), "early", same -> same);
        assertEquals(List.of("early"), newer.find(byKilos, 3L));
        older.remove("a");
        assertEquals(List.of("early"), newer.within(byKilos, Range.all()));
        assertEquals(List.of("early"), newer.find(Index.derived("kilos", Long.class, "kilos"), 3L));
        assertRefused("one component", () -> Index.derived("kilos", Long.class, "kilos|grams"));
        assertRefused("derived", () -> open(NewParcel.class, Index.of("kilos", Long.class, NewParcel::kilos)));
    }

    @Test
    void openingAMapDoesNotReadItsEntries(EmbeddedCluster cluster) {
        Index<Voyage, String> byEnd = Index.on("end", String.class, "legs[].to");
        Schema own = Schema.declare(heap, Voyage.class);
        HeapMap<Integer, Voyage> map = HeapMap.open(own, "large", Integer.class, Voyage.class, byEnd);
        map.load(IntStream.range(0, 10_000).mapToObj(key -> Map.entry(key, Voyage.FULL)), _ -> {});
        AtomicInteger calls = new AtomicInteger();
        try (Driftwood other = Driftwood.connect(cluster.options().listener((_, _, _) -> calls.incrementAndGet()))) {
            Schema schema = Schema.declare(other, Voyage.class);
            calls.set(0);
            HeapMap.open(schema, "large", Integer.class, Voyage.class, byEnd).close();
            // The map alone has over 150 leaves.
            assertTrue(calls.get() < 20, calls + " calls");
        }
    }

    @Immutable
    record Titled(String title) {}

    @Test
    void aKeyThatWasTooLongIsTakenOnceAnotherProgramHasDroppedTheIndex() {
        Program<Titled> writer = open(Titled.class, Index.of("title", String.class, Titled::title));
        Titled tooLong = new Titled("x".repeat(1100));
        assertThrows(BadArgumentException.class, () -> writer.put("a", tooLong));
        assertTrue(open(Titled.class).map().dropIndex("title"));
        writer.put("a", tooLong);
        assertEquals(tooLong, writer.map().get(writer.scope(), "a"));
    }
}
