package io.driftwood.cli;

import static io.driftwood.cli.OrderTrees.cast;
import static io.driftwood.cli.OrderTrees.list;
import static io.driftwood.cli.OrderTrees.without;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.cli.OrderVersions.First;
import io.driftwood.cli.OrderVersions.Second;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapView;
import io.driftwood.client.Place;
import io.driftwood.client.Roots;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.PlainRange;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.embedded.EmbeddedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every writer keeps the same rules. A seed draws a history of deploys, and orders that either version stores. A write is an edit of the
 * model's order, of which the writer is given only what it knows. It must store the edited order, or be refused and change nothing, and
 * only the model says which. Every search must then equal a scan, and an export must import as equal values.
 */
@Timeout(300)
class ValueRulesTest {
    private static final int DEPLOYS = 4;
    private static final int STEPS = 60;
    private static final String MAP = "orders";
    private static final String TYPE = "@type";

    private final Map<String, Map<String, Object>> model = new TreeMap<>();
    private final EmbeddedCluster cluster = EmbeddedCluster.start();
    private final Driftwood heap = Driftwood.connect(cluster.options().deadline(Duration.ofMinutes(1)));
    private SplittableRandom random = new SplittableRandom(0);
    private boolean hasSecond;

    /** Whether the heap knows the components' widths and retirements, which release 0.2.0 did not note. */
    private boolean hasNotes;

    /** Unless it always has, a float may have been widened unnoticed, and so keeps a double's digits. */
    private boolean hasAllNotes = true;

    private int names;

    private enum Verdict {
        STORED,
        REFUSED,
        /** The heap does not know that a component is retired. */
        EITHER
    }

    private List<OrderWriter> writers(Schema first) {
        var python = new PythonProgram(cluster.seeds());
        return List.of(
                new OrderWriter.OlderJava(first),
                new OrderWriter.Import(heap),
                python.writer(true),
                python.writer(false));
    }

    @AfterEach
    void stop() {
        heap.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyWriterStoresWhatTheModelSaysOrNothing(long seed) {
        random = new SplittableRandom(seed);
        int secondComesAt = random.nextInt(DEPLOYS - 1);
        for (int deploy = 0; deploy < DEPLOYS; deploy++) {
            Schema first = Schema.declare(heap, First.Order.class);
            var orders = HeapMap.open(
                    first,
                    MAP,
                    String.class,
                    First.Order.class,
                    Index.of("customer", String.class, First.Order::customer),
                    Index.ofEach("tag", String.class, First.Order::tags));
            hasSecond = deploy >= secondComesAt;
            Schema latest = hasSecond ? Schema.declare(heap, Second.AnyOrder.class) : first;
            hasNotes = random.nextInt(3) > 0;
            hasAllNotes &= hasNotes;
            if (!hasNotes) dropNotes(heap);
            for (int key = 0; key < 4; key++) storeNew(key % 2 == 0 ? first : latest, key % 2 == 1 && hasSecond);
            List<OrderWriter> writers = writers(first);
            try (HeapView view = cluster.views().take();
                    TypedScope scope = first.scope()) {
                var inView = new TreeMap<>(model);
                for (int step = 0; step < STEPS; step++) {
                    String key = pick(List.copyOf(model.keySet()));
                    if (random.nextInt(10) > 0) write(pick(writers), key);
                    else {
                        scope.update(tx -> orders.restore(tx, view, key));
                        model.put(key, requireNonNull(inView.get(key)));
                    }
                    assertEquals(shown(model).get(key), exported(MAP).get(key), "step " + step);
                }
            } finally {
                writers.forEach(OrderWriter::close);
                orders.close();
            }
            checkSearches();
            checkExport("copy" + deploy, latest);
        }
    }

    static void dropNotes(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            View types = scope.read(requireNonNull(scope.getRoot(Roots.TYPES)));
            byte[][] lines = IntStream.range(0, types.bytesCount())
                    .mapToObj(line ->
                            types.getString(line).replaceFirst("^;0;.*", ";0").getBytes(StandardCharsets.UTF_8))
                    .toArray(byte[][]::new);
            assertTrue(scope.compareAndSetTypes(
                    types.ref(),
                    scope.allocate(
                            Place.onShard(heap.rootShard()),
                            Draft.of(types.type()).bytes(lines))));
        }
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private String name() {
        return "n" + names++;
    }

    private Map<String, Object> leg(boolean isSecond) {
        Map<String, Object> leg = new TreeMap<>(Map.of("port", name(), "hours", random.nextLong(9)));
        leg.put("berths", isSecond ? 0 : random.nextLong(3));
        leg.put("seal", isSecond ? pick(List.of("", name())) : "");
        leg.put("paidIn", isSecond && random.nextInt(3) == 0 ? "RVVS" : null);
        return leg;
    }

    private void storeNew(Schema schema, boolean isSecond) {
        Map<String, Object> order = new TreeMap<>(Map.of(TYPE, "Order", "customer", name(), "slots", 1L));
        order.put("rate", isSecond ? 0.1 : 0.5);
        order.put("tags", List.of(name(), "any"));
        order.put("hazard", isSecond ? name() : "");
        order.put("first", leg(isSecond));
        order.put("legs", Stream.generate(() -> leg(isSecond)).limit(3).toList());
        order.put("byName", Map.of("in", leg(isSecond), "out", leg(isSecond)));
        if (isSecond && random.nextBoolean()) order.putAll(Map.of(TYPE, "Reefer", "degrees", -18L));
        String key = name();
        model.put(key, without(order, Set.of()));
        try (TypedScope scope = schema.scope();
                var orders = HeapMap.open(schema, MAP, String.class, Object.class)) {
            orders.put(scope, key, asRecord(order, isSecond));
        }
    }

    private static Object asRecord(Map<String, Object> order, boolean isSecond) {
        Class<?> second = order.containsKey("degrees") ? Second.Reefer.class : Second.Order.class;
        return isSecond ? OrderTrees.toRecord(order, second) : OrderTrees.toRecord(order, First.Order.class);
    }

    private void write(OrderWriter writer, String key) {
        Map<String, Object> old = requireNonNull(model.get(key));
        Map<String, Object> next = without(old, Set.of());
        Set<String> unknown = new HashSet<>(OrderTrees.ADDED);
        if (writer.hasFirstClasses()) unknown.add("degrees");
        else if (hasSecond && random.nextBoolean()) unknown = new HashSet<>(pick(List.of(Set.of(), Set.of("berths"))));
        Verdict verdict = edit(next, unknown);

        Map<String, Object> given = without(next, unknown);
        if (writer.hasFirstClasses()) {
            given.put(TYPE, "Order");
            if (old.containsKey("degrees")) verdict = Verdict.REFUSED;
        } else {
            if (random.nextBoolean()) given.keySet().removeAll(Set.of(TYPE, "degrees"));
            for (String each : old.keySet())
                if (!each.equals(TYPE) && Objects.equals(old.get(each), next.get(each)) && random.nextBoolean())
                    given.remove(each);
            verdict = misspell(given, next, verdict);
            // It may be a whole order, from an export that is older than the other record.
            if (old.containsKey("degrees")
                    && !given.containsKey(TYPE)
                    && Stream.of(First.Order.class.getRecordComponents())
                            .allMatch(each -> given.containsKey(each.getName()))) verdict = Verdict.REFUSED;
        }
        String what = writer + " gave " + given + " for " + old;
        boolean isStored = writer.put(MAP, key, given);
        if (verdict != Verdict.EITHER) assertEquals(verdict == Verdict.STORED, isStored, what);
        if (isStored) model.put(key, without(next, Set.of()));
    }

    /** Changes one thing that the writer knows of. */
    private Verdict edit(Map<String, Object> order, Set<String> unknown) {
        List<Object> legs = list(order.get("legs"));
        Map<String, Object> byName = cast(order.get("byName"));
        Map<String, Object> added = leg(unknown.contains("berths") || unknown.isEmpty());
        switch (random.nextInt(9)) {
            case 0 -> order.put("customer", name());
            case 1 -> list(order.get("tags")).add(name());
            case 2 -> cast(order.get("first")).put("hours", random.nextLong(99));
            case 3 -> cast(byName.get(pick(List.copyOf(byName.keySet())))).put("port", name());
            case 4 -> byName.put(name(), added);
            case 5 -> legs.add(random.nextInt(legs.size() + 1), added);
            case 6 -> Collections.rotate(legs, 1);
            case 7 -> legs.subList(Math.max(1, legs.size() - 1), legs.size()).clear();
            default -> {
                // An element has no name, so one that is changed is a new one.
                Map<String, Object> leg = cast(pick(legs));
                leg.put("port", name());
                if (unknown.contains("berths") && !Objects.equals(leg.put("berths", 0L), 0L) && !hasNotes)
                    return Verdict.EITHER;
                boolean hasMore = !Objects.equals(leg.get("seal"), "") || leg.get("paidIn") != null;
                if (unknown.contains("seal") && hasMore) return Verdict.REFUSED;
                // A program with classes can't tell an empty string from any other newer data.
                if (unknown.contains("degrees") && hasSecond) return Verdict.EITHER;
            }
        }
        return Verdict.STORED;
    }

    /** What only a writer with no classes can give. */
    private Verdict misspell(Map<String, Object> given, Map<String, Object> next, Verdict verdict) {
        switch (random.nextInt(10)) {
            case 0 -> {
                List<Object> tags = list(next.get("tags"));
                given.put(
                        "tags",
                        Stream.concat(tags.stream(), Stream.of(tags.getFirst())).toList());
            }
            case 1 -> {
                given.put("rate", 0.3);
                next.put("rate", hasAllNotes && !hasSecond ? (double) 0.3f : 0.3);
            }
            case 2 -> {
                given.put("byName", Collections.nCopies(2, List.of("twice", Map.of("port", "a"))));
                return Verdict.REFUSED;
            }
            case 3 -> {
                if (hasAllNotes) given.put("slots", 1L << 40);
                return hasAllNotes ? Verdict.REFUSED : verdict;
            }
            default -> {}
        }
        return verdict;
    }

    private Map<String, Object> shown(Object orders) {
        return without(orders, hasSecond ? Set.of() : OrderTrees.ADDED);
    }

    private List<String> export(String map) {
        try (MapLines lines = MapLines.open(heap, map);
                TypedScope scope = lines.schema().scope()) {
            return lines.map().stream(scope, PlainRange.ALL)
                    .map(entry -> lines.lineOf(entry).toString())
                    .toList();
        }
    }

    /** Only the order itself says which record it is. */
    private Map<String, Object> exported(String map) {
        Map<String, Object> orders = new TreeMap<>();
        for (String line : export(map)) {
            Map<String, Object> entry = OrderTrees.parse(line);
            cast(entry.get("value")).putIfAbsent(TYPE, "Order");
            orders.put((String) entry.get("key"), entry.get("value"));
        }
        return orders;
    }

    private void checkSearches() {
        Set<String> wanted = new TreeSet<>();
        model.forEach((key, order) -> {
            wanted.add("customer " + order.get("customer") + " " + key);
            for (Object tag : list(order.get("tags"))) wanted.add("tag " + tag + " " + key);
        });
        Set<String> words = wanted.stream().map(each -> each.split(" ", -1)[1]).collect(Collectors.toSet());
        Set<String> found = new TreeSet<>();
        try (MapLines lines = MapLines.open(heap, MAP);
                TypedScope scope = lines.schema().scope()) {
            for (String index : List.of("customer", "tag"))
                for (String word : words)
                    lines.map()
                            .find(scope, index, _ -> new PlainRange(word, null, word, null, null, false))
                            .forEach(entry -> found.add(index + " " + word + " " + entry.key()));
            assertEquals(
                    model.size(),
                    lines.map().find(scope, "customer", _ -> PlainRange.ALL).count());
        }
        assertEquals(wanted, found);
    }

    private void checkExport(String copy, Schema latest) {
        try (MapLines lines = MapLines.open(heap, MAP)) {
            lines.map().makeAnother(copy);
        }
        for (String map : List.of(copy, MAP)) {
            assertTrue(new OrderWriter.Import(heap).run(map, String.join("\n", export(MAP))));
            assertEquals(shown(model), exported(map));
            try (TypedScope scope = latest.scope();
                    var orders = HeapMap.open(latest, map, String.class, Object.class)) {
                model.forEach((key, order) -> assertEquals(asRecord(order, hasSecond), orders.get(scope, key)));
            }
        }
    }
}
