import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * A program with an indexed map, which runs unchanged on the last release and on this build. It repeats no call, so any failure ends it.
 *
 * <p>{@code SEEDS WRITER} changes that writer's keys until its input ends, and checks every answer against its own copy. It then prints
 * that copy. {@code SEEDS audit} checks every search against the entries, and prints those.
 */
public final class Consignments {
    private static final int WRITERS = 4;
    private static final int KEYS = 400;
    private static final int TERMINALS = 11;
    private static final int VOYAGES = 13;

    @Immutable
    public record Consignment(long step, String terminal, List<Integer> voyages) {
        static final Index<Consignment, String> BY_TERMINAL = Index.of("terminal", String.class, Consignment::terminal);
        static final Index<Consignment, Integer> BY_VOYAGE = Index.ofEach("voyage", Integer.class, Consignment::voyages);
    }

    private final Driftwood heap;
    private final Schema schema;
    private final HeapMap<Long, Consignment> map;
    private final Map<Long, Consignment> expected = new TreeMap<>();

    private Consignments(Driftwood heap) {
        this.heap = heap;
        schema = Schema.declare(heap, Consignment.class);
        map = HeapMap.open(
                schema, "consignments", Long.class, Consignment.class, Consignment.BY_TERMINAL, Consignment.BY_VOYAGE);
    }

    public static void main(String[] arguments) {
        Options options = Options.seeds(arguments[0].split(",")).connectTimeout(Traffic.PATIENCE).deadline(Traffic.PATIENCE);
        try (Driftwood heap = Driftwood.connect(options)) {
            Consignments program = new Consignments(heap);
            if (arguments[1].equals("audit")) program.audit();
            else program.write(Integer.parseInt(arguments[1]));
            program.expected.forEach((key, value) -> System.out.println(key + " " + value));
        }
    }

    /** The writers' keys alternate, so they share the leaves of the map and of its indexes. */
    private void write(int writer) {
        var ended = CompletableFuture.supplyAsync(IO::readln);
        Random random = new Random(writer);
        for (long step = 0; !ended.isDone(); step++) {
            long key = writer + WRITERS * (long) (KEYS * Math.pow(random.nextDouble(), 3));
            var next = new Consignment(
                    step, "T" + random.nextInt(TERMINALS), random.ints(random.nextInt(3), 0, VOYAGES).boxed().toList());
            try (Scope scope = heap.scope()) {
                TypedScope typed = schema.in(scope);
                Traffic.expect("an entry", expected.get(key), map.get(typed, key));
                if (random.nextInt(5) == 0) {
                    map.remove(typed, key);
                    expected.remove(key);
                } else {
                    map.put(typed, key, next);
                    expected.put(key, next);
                }
                search(typed, (int) step, each -> each % WRITERS == writer);
            }
            if (step == 100) System.out.println("writing");
        }
    }

    private void audit() {
        try (Scope scope = heap.scope()) {
            TypedScope typed = schema.in(scope);
            map.stream(typed).forEach(entry -> expected.put(entry.key(), entry.value()));
            Traffic.expect("the size", (long) expected.size(), (long) map.size(typed));
            for (int number = 0; number < Math.max(TERMINALS, VOYAGES); number++) search(typed, number, key -> true);
        }
    }

    private void search(TypedScope typed, int number, LongPredicate isKnown) {
        String terminal = "T" + number % TERMINALS;
        Integer voyage = number % VOYAGES;
        Traffic.expect(
                "terminal " + terminal,
                keysOf(each -> each.terminal().equals(terminal)),
                map.find(typed, Consignment.BY_TERMINAL, terminal).map(each -> each.key()).filter(isKnown::test).sorted().toList());
        Traffic.expect(
                "voyage " + voyage,
                keysOf(each -> each.voyages().contains(voyage)),
                map.find(typed, Consignment.BY_VOYAGE, voyage).map(each -> each.key()).filter(isKnown::test).sorted().toList());
    }

    private List<Long> keysOf(Predicate<Consignment> test) {
        return expected.keySet().stream().filter(key -> test.test(expected.get(key))).toList();
    }
}
