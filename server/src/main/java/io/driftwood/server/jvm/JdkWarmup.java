package io.driftwood.server.jvm;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Uses, once, the parts of the JDK that a node would first meet long after it has started. Each of their classes and
 * lambdas would then cost the loop 2 to 4 ms. To find more, run torture with {@code -Xlog:class+load}.
 */
final class JdkWarmup {
    private JdkWarmup() {}

    static void exercise() {
        List<Integer> some = new ArrayList<>(List.of(2, 1, 3));
        var _ = List.of(copies(), orders(some), collections(some), objectStreams(some), numberStreams(some));
    }

    private static List<Object> copies() {
        var bytes = new byte[16];
        MemorySegment.copy(MemorySegment.ofArray(bytes), 0, MemorySegment.ofArray(bytes), 8, 8);
        LongBuffer view = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        return List.of(view.put(0, LongBuffer.wrap(new long[2]), 0, 2), view.get(new long[2]));
    }

    private static List<Integer> orders(List<Integer> some) {
        Comparator<Integer> order = Comparator.<Integer, Integer>comparing(n -> n)
                .thenComparing(n -> n, Comparator.reverseOrder())
                .thenComparingInt(n -> n)
                .thenComparingLong(n -> n);
        return some.stream().sorted(order.reversed()).toList();
    }

    private static List<Object> collections(List<Integer> some) {
        return List.of(
                new ArrayDeque<>(some).stream().toList(),
                some.reversed().iterator(),
                some.subList(0, 1).iterator(),
                some.subList(0, 1).stream().toList(),
                new LinkedHashMap<>(Map.of(1, 1)).firstEntry(),
                new TreeMap<>(Map.of(1, 1)).values().stream().toList(),
                new TreeMap<>(Map.of(1, 1)).descendingMap().values().iterator(),
                "1".matches("\\d{1,9}|\\s+|\\p{Cc}"));
    }

    private static List<Object> objectStreams(List<Integer> some) {
        return List.of(
                Stream.concat(Stream.of(1), some.stream())
                        .distinct()
                        .skip(1)
                        .limit(1)
                        .findFirst(),
                some.stream().min(Comparator.naturalOrder()),
                some.stream().anyMatch(n -> n > 0),
                some.stream().map(String::valueOf).collect(Collectors.joining(", ")),
                some.stream().collect(Collectors.toCollection(ArrayList::new)));
    }

    private static List<Object> numberStreams(List<Integer> some) {
        int[] ints = some.stream().mapToInt(n -> n).toArray();
        long[] longs = some.stream().mapToLong(n -> n).toArray();
        Arrays.stream(ints).forEach(_ -> {});
        Arrays.sort(LongStream.range(0, 1000).map(n -> n * 37 % 101).toArray());
        return List.of(
                IntStream.concat(IntStream.of(1), Arrays.stream(ints))
                        .filter(n -> n > 0)
                        .limit(2)
                        .toArray(),
                BitSet.valueOf(longs).stream().boxed().toList(),
                Arrays.stream(ints).filter(n -> n > 0).count(),
                Arrays.stream(ints).allMatch(n -> n > 0),
                Arrays.stream(ints).max(),
                Arrays.stream(ints).sum(),
                Arrays.stream(longs).map(n -> -n).filter(n -> n < 0).sorted().findFirst(),
                Arrays.stream(longs).allMatch(n -> n > 0),
                Arrays.stream(longs).min(),
                Arrays.stream(longs).max(),
                Arrays.stream(longs).sum());
    }
}
