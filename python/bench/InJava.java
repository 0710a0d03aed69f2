import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Fills the maps that in_python.py uses, and times the same calls. */
public class InJava {
    record Leg(String from, String to, long hours, double price) {}

    record Order(String customer, long number, int slots, double price, Instant due, List<Leg> legs) {}

    public static void main(String[] seeds) {
        try (Driftwood heap = Driftwood.connect(seeds)) {
            Schema schema = Schema.declare(heap, Order.class);
            measure(schema, "small", 500_000, 0);
            measure(schema, "large", 25_000, 50);
        }
    }

    static Order order(long number, int legs) {
        return new Order("customer " + number % 997, number, 4, number * 0.37, Instant.ofEpochSecond(number),
                IntStream.range(0, legs).mapToObj(leg -> new Leg("port " + leg, "port " + number % 89, leg, leg * 1.1)).toList());
    }

    static void measure(Schema schema, String name, long count, int legs) {
        var orders = HeapMap.open(schema, name, Long.class, Order.class);
        try (TypedScope scope = schema.scope()) {
            if (!orders.containsKey(scope, 0L))
                orders.load(LongStream.range(0, count).mapToObj(key -> Map.entry(key, order(key, legs))), saved -> {});
        }
        Order[] values = LongStream.range(0, 1000).mapToObj(key -> order(key, legs)).toArray(Order[]::new);
        double get = medianMicros(schema, count, (scope, key) -> check(orders.get(scope, key).number == key));
        double put = medianMicros(schema, 1000, (scope, key) -> orders.put(scope, key, values[key.intValue()]));
        double both = medianMicros(schema, count, (scope, key) -> scope.update(tx -> orders.put(tx, key, orders.get(tx, key))));
        double rate = 0;
        for (int pass = 0; pass < 2; pass++) {
            var sum = new AtomicLong();
            long beganNs = System.nanoTime();
            orders.forEach(entry -> sum.addAndGet(entry.value().number));
            rate = count * 1e9 / (System.nanoTime() - beganNs);
            check(sum.get() == count * (count - 1) / 2);
        }
        System.out.printf("java %s: get %.0f us, put %.0f us, get and put %.0f us, visit %.0f/s%n", name, get, put, both, rate);
    }

    /** Of the last of four seconds. */
    static double medianMicros(Schema schema, long keys, BiConsumer<TypedScope, Long> call) {
        long[] times = new long[1 << 20];
        int calls = 0;
        try (TypedScope scope = schema.scope()) {
            for (long beganNs = System.nanoTime(), at = 0, nowNs = beganNs; nowNs - beganNs < 4e9; at++) {
                long startNs = System.nanoTime();
                call.accept(scope, at * 7919 % keys);
                nowNs = System.nanoTime();
                if (nowNs - beganNs > 3e9) times[calls++] = nowNs - startNs;
            }
        }
        Arrays.sort(times, 0, calls);
        return times[calls / 2] / 1e3;
    }

    static void check(boolean isRight) {
        if (!isRight) throw new AssertionError("a wrong answer");
    }
}
