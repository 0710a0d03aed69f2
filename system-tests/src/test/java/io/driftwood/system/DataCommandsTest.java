package io.driftwood.system;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code scan}, {@code find}, {@code export --map} and {@code import}, whose process has none of these classes. */
class DataCommandsTest extends SmallCluster {
    enum Side {
        PORT,
        STARBOARD
    }

    sealed interface Cargo {}

    record Boxes(int count) implements Cargo {}

    record Bulk(String what, double tonnes) implements Cargo {}

    record Leg(String from, String to, long hours) {}

    record Berth(String port, Side side, int number) {}

    record Numbers(
            long whole,
            int small,
            float rough,
            double real,
            @Nullable Long boxed,
            BigDecimal sum,
            BigInteger vast) {}

    record Times(
            Instant instant,
            Duration span,
            LocalDate date,
            LocalTime time,
            LocalDateTime local,
            OffsetDateTime offset,
            ZonedDateTime zoned,
            ZoneId zone) {}

    record Everything(
            @Nullable String text,
            char grade,
            boolean flag,
            double real,
            UUID id,
            @Nullable Side side,
            Numbers numbers,
            Optional<Times> times,
            List<@Nullable Cargo> cargo,
            Set<Character> marks,
            Map<@Nullable String, Leg> named,
            Map<Berth, List<Double>> depths,
            Optional<List<String>> notes) {}

    @Immutable
    record Order(String customer, int slots, List<Leg> legs) {
        static final Index<Order, String> BY_PORT = Index.on("port", String.class, "legs[].from|legs[].to");
        static final Index<Order, Integer> BY_SLOTS = Index.of("slots", Integer.class, Order::slots);
    }

    private Path directory = Path.of("");

    @BeforeEach
    void enter(@TempDir Path own) {
        directory = own;
    }

    private Commands driftwood() {
        return new Commands(directory, Map.of("DRIFTWOOD_SEEDS", String.join(",", cluster.seeds())));
    }

    /** Single quotes stand for double ones. */
    private void save(String... lines) throws IOException {
        Files.writeString(directory.resolve("in"), String.join("\n", lines).replace('\'', '"'));
    }

    private void export(String map) throws IOException {
        Files.writeString(directory.resolve("in"), driftwood().prints("export --map " + map));
    }

    private static <K, V> Map<K, V> contents(Schema schema, HeapMap<K, V> map) {
        try (var scope = schema.scope()) {
            return map.stream(scope).collect(Collectors.toMap(HeapEntry::key, HeapEntry::value));
        }
    }

    private List<String> keysPrintedBy(String command) {
        return driftwood()
                .prints(command)
                .lines()
                .map(line ->
                        line.replaceFirst("\\{\"key\":(.*),\"value\":.*", "$1").replace("\"", ""))
                .toList();
    }

    @Test
    void anExportThatIsImportedGivesEqualValues() throws IOException {
        var times = new Times(
                Instant.MAX,
                Duration.ofNanos(-1),
                LocalDate.MIN,
                LocalTime.NOON,
                LocalDateTime.MAX,
                OffsetDateTime.parse("2027-01-09T08:30:00.000000001+05:45"),
                ZonedDateTime.parse("2027-10-31T02:30+01:00[Europe/Oslo]"),
                ZoneId.of("Asia/Tokyo"));
        var vast =
                new Numbers(Long.MIN_VALUE, -1, 0.1f, -0.0, null, new BigDecimal("100.00"), BigInteger.TEN.pow(2000));
        var odd = new Numbers(
                Long.MAX_VALUE, 0, Float.NaN, Double.MIN_VALUE, 7L, new BigDecimal("1E+9"), BigInteger.ZERO);
        var hull = new Berth("Hull \"north\"", Side.PORT, -3);
        var leg = new Leg("Kiel", "", 3);
        Map<Berth, Everything> values = Map.of(
                hull,
                new Everything(
                        "süd\n\0🚢",
                        (char) 0xD800,
                        true,
                        Double.NEGATIVE_INFINITY,
                        new UUID(-1, 1),
                        Side.PORT,
                        vast,
                        Optional.of(times),
                        Arrays.asList(new Boxes(2), null, new Bulk("ore", 1e300)),
                        Set.of('a', 'é'),
                        Map.of("@type", leg),
                        Map.of(hull, List.of(Double.NaN, 0.1)),
                        Optional.of(List.of())),
                new Berth("", Side.STARBOARD, 0),
                new Everything(
                        null,
                        '\0',
                        false,
                        2,
                        new UUID(0, 0),
                        null,
                        odd,
                        Optional.empty(),
                        List.of(),
                        Set.of(),
                        Collections.singletonMap(null, leg),
                        Map.of(),
                        Optional.empty()));
        Schema schema = Schema.declare(heap, Everything.class);
        try (var map = HeapMap.open(schema, "all", Berth.class, Everything.class);
                var scope = schema.scope()) {
            map.putAll(scope, values);
        }
        export("all");
        driftwood().succeeds("import --map copy --like all in", "Stored 2 entries");
        try (var copy = HeapMap.open(schema, "copy", Berth.class, Everything.class)) {
            assertEquals(values, contents(schema, copy));
        }
    }

    @Test
    void anImportKeepsIndexesUpAndSearchesUseThem() throws IOException {
        Schema schema = Schema.declare(heap, Order.class);
        try (var orders =
                        HeapSortedMap.open(schema, "orders", String.class, Order.class, Order.BY_PORT, Order.BY_SLOTS);
                var scope = schema.scope()) {
            orders.put(scope, "old", new Order("Acme", 9, List.of(new Leg("Hull", "Oslo", 1))));
            save(
                    "{'key':'a1','value':{'customer':'Acme','slots':2,'legs':[{'from':'Hull','to':'Kiel','hours':9}]}}",
                    "{'key':'a2','value':{'customer':'Birk','slots':30}}",
                    "{'key':'b1','value':{'customer':'Cole','slots':4}}",
                    "{'key':'a2','value':{'slots':3}}",
                    "{'key':'old','gone':true}");
            driftwood().succeeds("import --map orders in", "Stored 4 entries, and removed 1 key", "In 3 entries");
            assertEquals(new Order("Birk", 3, List.of()), orders.get(scope, "a2"));
            assertEquals(1, orders.find(scope, Order.BY_PORT, "Hull").count());
        }
        assertEquals(List.of("a1"), keysPrintedBy("find orders port Kiel"));
        assertEquals(List.of("b1", "a2"), keysPrintedBy("find orders slots --above 2 --descending"));
        assertEquals(List.of("a2"), keysPrintedBy("scan orders --prefix a --descending --limit 1"));
        driftwood().fails("find orders colour red", "no index called 'colour', only port, slots");
    }

    @Test
    void aBadLineIsNamedAndAllBeforeItAreStored() throws IOException {
        Schema schema = Schema.declare(heap, Order.class);
        try (var orders = HeapMap.open(schema, "bad", Long.class, Order.class)) {
            String good = "{'key':1,'value':{'slots':1}}";
            save(good, "", "{'key':2,'value':{'legs':[{'hours':1.5}]}}", "{'key':3,'value':{}}");
            driftwood().fails("import --check --map bad in", "line 3 of in", "Nothing was stored");
            assertEquals(Map.of(), contents(schema, orders));
            driftwood().fails("import --map bad in", "line 3 of in: value.legs[0].hours", "Stored 1 entry");
            assertEquals(Set.of(1L), contents(schema, orders).keySet());
            save(good, "{'key':2,'value':{'slots':1}", good);
            driftwood().fails("import --map bad in", "line 2 of in: it is not JSON");
            save("{'key':2,'value':{'slot':1}}");
            driftwood().fails("import --map bad in", "no component called \"slot\", only customer, slots, legs");
            save("{'key':2,'value':{'slots':3000000000}}");
            driftwood().fails("import --map bad in", "too large for the type int");
            Files.writeString(directory.resolve("in"), "[\r\n {\"key\": \"4\",\r\n \"value\": {}}\r\n]\r\n", UTF_16);
            driftwood().succeeds("import --map bad in");
            assertEquals(Set.of(1L, 4L), contents(schema, orders).keySet());
        }
    }

    record Vessel(String name) {}

    record Call(String port, @Nullable Handle<Vessel> vessel, List<Handle<Vessel>> tugs) {}

    @Test
    void anIdStandsOnlyForAHandleThatItsValueHas() throws IOException {
        Schema schema = Schema.declare(heap, Call.class);
        try (var calls = HeapMap.open(schema, "calls", String.class, Call.class);
                var scope = schema.scope()) {
            Handle<Vessel> larch = scope.allocate(Vessel.class, new Vessel("Larch"));
            calls.put(scope, "c", new Call("Hull", larch, List.of(larch)));
            export("calls");
            String line = Files.readString(directory.resolve("in"));
            save(line.replace("Hull", "Kiel"), line.replace("\"c\"", "\"d\""));
            driftwood()
                    .fails(
                            "import --replace --map calls in",
                            "value.vessel: " + larch.ref().objectId() + " is no handle");
            assertEquals(new Call("Kiel", larch, List.of(larch)), calls.get(scope, "c"));
            assertNull(calls.get(scope, "d"));
        }
    }

    record Voyage(long price, long booked, Leg leg, List<Handle<Vessel>> tugs) {}

    record Papers(String a, String b, String c, String d, String e, String f, String g, String h) {}

    @Test
    void aLargeMutableValueIsImportedInPlaceAndOneThatWouldBeTooLargeFailsTheCheck() throws IOException {
        Schema schema = Schema.declare(heap, Papers.class);
        try (var papers = HeapMap.open(schema, "papers", String.class, Papers.class);
                var scope = schema.scope()) {
            var large = new Papers("a".repeat(1_500_000), "b", "c", "d", "e", "f", "g", "h");
            Handle<Papers> shared = scope.allocate(Papers.class, large);
            papers.put(scope, "p", shared);
            export("papers");
            scope.update(tx -> tx.set(shared, Field.of(Papers::h), "changed"));
            driftwood().succeeds("import --in-place --map papers in");
            assertEquals(large, scope.get(shared));

            save("{'key':'p','value':{'b':'" + "b".repeat(1_000_000) + "'}}");
            driftwood().fails("import --in-place --check --map papers in", "bytes in an object");
        }
    }

    @Test
    void anImportIsToldWhetherToChangeMutableValuesOrToReplaceThem() throws IOException {
        Schema schema = Schema.declare(heap, Voyage.class);
        try (var voyages = HeapMap.open(schema, "voyages", String.class, Voyage.class);
                var scope = schema.scope()) {
            var tugs = List.of(scope.allocate(Vessel.class, new Vessel("Larch")));
            var before = new Voyage(100, 7, new Leg("Hull", "Kiel", 5), tugs);
            Handle<Voyage> shared = scope.allocate(Voyage.class, before);
            voyages.put(scope, "v", shared);
            export("voyages");
            driftwood().fails("import --map voyages in", "--in-place", "--replace", "Nothing was stored");
            driftwood().succeeds("import --in-place --map voyages in");
            assertEquals(before, scope.get(shared));

            save("{'key':'v','value':{'price':90,'leg':{'to':'Oslo'}}}", "{'key':'w','value':{'price':1}}");
            driftwood().succeeds("import --in-place --map voyages in", "Stored 2 entries");
            assertEquals(new Voyage(90, 7, new Leg("Hull", "Oslo", 5), tugs), scope.get(shared));
            assertEquals(shared, voyages.handle(scope, "v"));
            assertEquals(1, requireNonNull(voyages.get(scope, "w")).price());

            save("{'key':'v','value':{'price':80}}");
            driftwood().succeeds("import --replace --map voyages in");
            assertEquals(80, requireNonNull(voyages.get(scope, "v")).price());
            assertEquals(90, scope.get(shared).price());
        }
    }

    record Seal(Instant at, LocalDateTime local) {}

    @Test
    void aTimeMayBeSpeltAsSqlAndPythonDo() throws IOException {
        Schema schema = Schema.declare(heap, Seal.class);
        try (var seals = HeapMap.open(schema, "seals", String.class, Seal.class)) {
            List<String> times = List.of(
                    "2027-01-09 08:30:00Z",
                    "2027-01-09 08:30:00+00:00",
                    "2027-01-09 09:30:00+01",
                    "2027-01-09T03:00:00.000-0530");
            save(times.stream()
                    .map(at -> "{'key':'%s','value':{'at':'%s','local':'2027-01-09 08:30'}}".formatted(at, at))
                    .toArray(String[]::new));
            driftwood().succeeds("import --map seals in", "Stored 4 entries");
            assertEquals(
                    Set.of(new Seal(Instant.parse("2027-01-09T08:30:00Z"), LocalDateTime.parse("2027-01-09T08:30"))),
                    Set.copyOf(contents(schema, seals).values()));
            save("{'key':'k','value':{'at':'2027-01-09 08:30:00'}}");
            driftwood().fails("import --check --map seals in", "a time with its offset");
        }
    }

    @Immutable
    @HeapName("Parcel")
    record Parcel(long grams, long kilos, Leg first, List<Leg> legs) {}

    @Test
    void whatALineLeavesOutIsKeptOrTheLineIsRefused() throws IOException {
        Schema schema = Schema.declare(heap, Parcel.class);
        var byKilos = Index.derived("kilos", Long.class, Parcel::kilos);
        try (var parcels = HeapMap.open(schema, "parcels", String.class, Parcel.class, byKilos);
                var scope = schema.scope()) {
            var out = new Leg("Hull", "Kiel", 5);
            var back = new Leg("Kiel", "Hull", 6);
            parcels.put(scope, "p", new Parcel(1500, 1, out, List.of(out, back)));
            save("{'key':'p','value':{'grams':2500}}");
            driftwood().fails("import --map parcels in", "line 1 of in", "derived component kilos");
            save("{'key':'p','value':{'kilos':1,'legs':[{'from':'Oslo'}]}}");
            driftwood().fails("import --map parcels in", "would lose", "None was from there on");
            save("{'key':'p','value':{'grams':2500,'kilos':2,'first':{'to':'Oslo'},'legs':[{'from':'Kiel'}]}}");
            driftwood().succeeds("import --map parcels in");
            assertEquals(
                    new Parcel(2500, 2, new Leg("Hull", "Oslo", 5), List.of(back)),
                    requireNonNull(parcels.find(scope, byKilos, 2L).findAny().orElse(null))
                            .value());
        }
    }

    @Immutable
    record Consignment(
            String customer, List<Leg> legs, @Nullable Handle<Voyage> voyage) {}

    @Test
    void aCheckPassesOnlyWhatTheImportTakes() throws IOException {
        Schema schema = Schema.declare(heap, Consignment.class);
        var byCustomer = Index.of("customer", String.class, Consignment::customer);
        try (var orders = HeapMap.open(schema, "consignments", String.class, Consignment.class, byCustomer);
                var scope = schema.scope()) {
            var leg = new Leg("Hull", "Kiel", 5);
            var first = new Consignment(
                    "Acme", List.of(leg), scope.allocate(Voyage.class, new Voyage(1, 1, leg, List.of())));
            orders.put(scope, "first", first);

            save("{'key':'a','value':{}}", "{'key':'b','value':{'customer':'" + "x".repeat(1100) + "'}}");
            driftwood().fails("import --check --map consignments in", "line 2 of in", "the index customer");
            driftwood().succeeds("import --check --map unindexed --like consignments in");
            driftwood().fails("import --map consignments in", "line 2 of in", "Stored 1 entry");

            save("{'key':'first','value':{'legs':[{'from':'Oslo'}]}}");
            driftwood().fails("import --check --map consignments in", "line 1 of in", "would lose");
            save("{'key':'first','gone':true}", "{'key':'first','value':{'legs':[{'from':'Oslo'}]}}");
            driftwood().succeeds("import --check --map consignments in");
            save("{'key':'first','value':{'customer':'Birch'}}");
            driftwood().succeeds("import --check --map consignments in");
            assertEquals(first, orders.get(scope, "first"));

            export("consignments");
            driftwood().succeeds("import --check --map consignments in");
            driftwood().fails("import --check --map unindexed --like consignments in", "is no handle");
        }
    }
}
