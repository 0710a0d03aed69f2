package io.driftwood.bench.peers;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How fast one thread goes through each kind of collection, of small values. */
final class CollectionScans {
    private static final int LOADERS = 256;
    private static final int PASSES = 9;

    record Small(long number, String label) {
        Small(long number) {
            this(number, "value " + number);
        }
    }

    private CollectionScans() {}

    static String measure(Driftwood heap, int size) {
        Schema schema = Schema.declare(heap, Small.class);
        try (HeapMap<Long, Small> map = HeapMap.create(schema, Long.class, Small.class);
                HeapMap<Long, Small> sorted = HeapSortedMap.create(schema, Long.class, Small.class);
                HeapList<Small> list = HeapList.create(schema, Small.class, size, HeapList.DEFAULT_PAGE_SIZE)) {
            inParallel(size, number -> {
                try (TypedScope scope = schema.scope()) {
                    map.put(scope, number, new Small(number));
                    sorted.put(scope, number * 0x9E3779B97F4A7C15L, new Small(number));
                    list.set(
                            scope,
                            number,
                            scope.allocate(Place.near(list.pageNear(number)), Small.class, new Small(number)));
                }
            });
            return String.format(
                    Locale.ROOT,
                    "scans map_per_s=%.0f sorted_map_per_s=%.0f list_per_s=%.0f",
                    valuesPerS(size, map::forEach),
                    valuesPerS(size, sorted::forEach),
                    valuesPerS(size, list::forEach));
        }
    }

    private static void inParallel(int size, LongConsumer put) {
        AtomicLong next = new AtomicLong();
        Runnable loader = () -> LongStream.generate(next::getAndIncrement)
                .takeWhile(number -> number < size)
                .forEach(put);
        List<? extends Future<?>> loaders;
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            loaders =
                    Stream.generate(() -> threads.submit(loader)).limit(LOADERS).toList();
        }
        for (Future<?> each : loaders)
            if (each.state() == Future.State.FAILED) throw new IllegalStateException(each.exceptionNow());
    }

    /** The median of a few passes. */
    private static double valuesPerS(int size, Consumer<Consumer<HeapEntry<Long, Small>>> forEach) {
        double[] rates = new double[PASSES];
        for (int pass = 0; pass < PASSES; pass++) {
            long[] sum = {0};
            long startNs = System.nanoTime();
            forEach.accept(entry -> sum[0] += 1 + entry.value().number);
            rates[pass] = size * 1e9 / (System.nanoTime() - startNs);
            if (sum[0] != size * (size + 1L) / 2)
                throw new IllegalStateException("a pass did not meet each value once");
        }
        Arrays.sort(rates);
        return rates[PASSES / 2];
    }
}
