package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Retired;
import io.driftwood.client.typed.Schema;
import io.driftwood.testing.Slow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Under mixed versions, every search equals a filter over the stored bytes. Three versions write, build, drop and search at random. The
 * filter is plain Java on the records of the middle one, which alone reads all that is stored, and changes none of it. For more seeds, give
 * {@code -DindexSeeds}.
 */
@Slow
class IndexPropertyTest extends IndexCase {
    private static final int STEPS = 250;
    private static final List<String> PORTS = List.of("Hull", "hull", "Oslo", "");
    private static final List<Double> WEIGHTS = List.of(0.1, Math.nextUp(0.1), 0.5, -0.0);

    @HeapName("Stop")
    record OldStop(String port, float dues) {}

    @HeapName("Stop")
    record Stop(@Nullable String port, double dues, long berth, Optional<String> note) {}

    @HeapName("Stop")
    @Retired(position = 1, field = "String port")
    record LastStop(double dues, long berth, Optional<String> note) {}

    /** It also changes what it reads. */
    @Immutable
    @HeapName("Route")
    record OldRoute(String owner, int count, Set<OldStop> stops, OldStop home) {
        OldRoute {
            owner = owner == null ? "nobody" : owner.toLowerCase(Locale.ROOT);
        }
    }

    @Immutable
    @HeapName("Route")
    record Route(
            @Nullable String owner, long count, Set<Stop> stops, Stop home, Map<String, Long> tolls, String seal) {}

    @Immutable
    @HeapName("Route")
    @Retired(position = 1, field = "String owner")
    record LastRoute(long count, Set<LastStop> stops, LastStop home, Map<String, Long> tolls, String seal) {}

    record Call(String port, long berth) implements Comparable<Call> {
        @Override
        public int compareTo(Call other) {
            return Comparator.comparing(Call::port)
                    .thenComparingLong(Call::berth)
                    .compare(this, other);
        }
    }

    private record Filter<I extends Comparable<I>>(
            Class<I> type, String path, Function<Route, Stream<@Nullable I>> keys) {
        <V> Index<V, I> index() {
            return Index.on(path.replaceAll("\\W", "_"), type, path);
        }
    }

    private static final List<Filter<?>> FILTERS = List.of(
            new Filter<>(String.class, "owner", it -> Stream.ofNullable(it.owner)),
            new Filter<>(Long.class, "count", it -> Stream.of(it.count)),
            new Filter<>(String.class, "seal", it -> Stream.of(it.seal)),
            new Filter<>(Double.class, "stops[].dues", it -> it.stops.stream().map(Stop::dues)),
            new Filter<>(Long.class, "stops[].berth", it -> it.stops.stream().map(Stop::berth)),
            new Filter<>(String.class, "home.note", it -> it.home.note.stream()),
            new Filter<>(
                    String.class,
                    "stops[].port|tolls[].key",
                    it -> Stream.concat(it.stops.stream().map(Stop::port), it.tolls.keySet().stream())),
            new Filter<>(
                    Call.class,
                    "stops[].(port,berth)",
                    it -> it.stops.stream().map(stop -> stop.port == null ? null : new Call(stop.port, stop.berth))),
            new Filter<>(
                    Call.class,
                    "(seal,tolls[].value)",
                    it -> it.tolls.values().stream().map(toll -> new Call(it.seal, toll))));

    private record Version<V>(Class<V> type, Program<V> program, Supplier<V> values) {}

    private final Random random = new Random(0);
    private final List<Filter<?>> built = new ArrayList<>();
    private int refusals;
    private int hits;

    IndexPropertyTest(Driftwood heap) {
        super(heap);
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("indexSeeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everySearchEqualsAFilterOverTheStoredBytes(int seed) {
        random.setSeed(seed);
        Schema.declare(heap, OldRoute.class);
        Version<OldRoute> old = new Version<>(OldRoute.class, open(OldRoute.class), this::oldRoute);
        Version<Route> whole = new Version<>(Route.class, open(Route.class), this::route);
        List<Version<?>> versions =
                List.of(old, whole, new Version<>(LastRoute.class, open(LastRoute.class), this::lastRoute));
        for (int step = 0; step < STEPS; step++) {
            act(oneOf(versions));
            Map<String, Route> stored = new HashMap<>();
            whole.program.map().forEach(entry -> stored.put(entry.key(), entry.value()));
            for (Filter<?> filter : built) compare(oneOf(versions).program, filter, stored);
        }
        assertTrue(refusals < STEPS / 3 && hits > STEPS, refusals + " refusals, and " + hits + " hits");
    }

    private <V> void act(Version<V> version) {
        Program<V> program = version.program;
        String key = "k" + random.nextInt(12);
        Filter<?> filter = oneOf(FILTERS);
        try {
            switch (random.nextInt(12)) {
                case 0, 1 -> {
                    open(version.type, filter.index());
                    if (!built.contains(filter)) built.add(filter);
                }
                case 2 -> assertEquals(built.remove(filter), program.map().dropIndex("" + filter.index()));
                case 3, 4 -> program.remove(key);
                case 5 -> program.map().update(program.scope(), key, same -> same);
                case 6 -> {
                    Handle<V> other = program.map().handle(program.scope(), "k" + random.nextInt(12));
                    if (other != null) program.map().put(program.scope(), key, other);
                }
                default -> program.put(key, version.values.get());
            }
        } catch (WrongTypeException wouldLoseNewerData) {
            refusals++;
        }
    }

    private <V, I extends Comparable<I>> void compare(Program<V> program, Filter<I> filter, Map<String, Route> stored) {
        Map<I, List<String>> byKey = new HashMap<>();
        stored.forEach((name, route) -> filter.keys
                .apply(route)
                .filter(Objects::nonNull)
                .distinct()
                .forEach(key ->
                        byKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(name)));
        assertEquals(
                sorted(byKey.values().stream().flatMap(List::stream)),
                sorted(program.within(filter.index(), Range.all()).stream()),
                filter.path);
        if (byKey.isEmpty()) return;
        I key = oneOf(byKey.keySet().stream().sorted().toList());
        List<String> found =
                sorted(program.map().find(program.scope(), filter.index(), key).map(HeapEntry::key));
        assertEquals(sorted(byKey.getOrDefault(key, List.of()).stream()), found, filter.path + " = " + key);
        hits += found.size();
    }

    private static List<String> sorted(Stream<String> keys) {
        return keys.sorted().toList();
    }

    private <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private <T> Set<T> some(Supplier<T> elements) {
        return Stream.generate(elements).limit(random.nextInt(4)).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private Optional<String> note() {
        return random.nextBoolean() ? Optional.of(oneOf(PORTS)) : Optional.empty();
    }

    private Map<String, Long> tolls() {
        return some(() -> oneOf(PORTS)).stream().collect(Collectors.toMap(port -> port, _ -> random.nextLong(3)));
    }

    private OldRoute oldRoute() {
        Supplier<OldStop> stop = () -> new OldStop(oneOf(PORTS), oneOf(WEIGHTS).floatValue());
        return new OldRoute(oneOf(PORTS), random.nextInt(3), some(stop), stop.get());
    }

    private Route route() {
        Supplier<Stop> stop = () -> new Stop(oneOf(PORTS), oneOf(WEIGHTS), random.nextInt(3), note());
        return new Route(oneOf(PORTS), random.nextInt(3), some(stop), stop.get(), tolls(), oneOf(PORTS));
    }

    private LastRoute lastRoute() {
        Supplier<LastStop> stop = () -> new LastStop(oneOf(WEIGHTS), random.nextInt(3), note());
        return new LastRoute(random.nextInt(3), some(stop), stop.get(), tolls(), oneOf(PORTS));
    }
}
