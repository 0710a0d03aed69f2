package io.driftwood.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every shape of call site that the prelinker replaces, but joined strings, which our build has javac spell out. */
public final class Samples implements Supplier<String> {
    private final List<Object> seen = new ArrayList<>();

    private record Empty() {}

    private record Mixed(
            boolean z,
            byte b,
            char c,
            short s,
            int i,
            long j,
            float f,
            double d,
            @Nullable Object o) {}

    private interface Greeter {
        private String name() {
            return "world";
        }

        default Supplier<String> greeting() {
            return this::name;
        }
    }

    private static final class Hidden implements Greeter {
        private Hidden(int unused) {}

        private static long twice(long value) {
            return 2 * value;
        }
    }

    @Override
    public String get() {
        lambdas(7L, 0.5, "text");
        conversions();
        records();
        for (Object value : Arrays.asList("", "long", 3, List.of(), new Empty(), null)) seen.add(kind(value));
        return seen.toString();
    }

    private void lambdas(long wide, double real, String text) {
        LongBinaryOperator capturing = (a, b) -> a - b * wide + (long) (real * 100) + text.length() + seen.size();
        IntFunction<Greeter> constructor = Hidden::new;
        IntFunction<int[]> array = int[]::new;
        BiFunction<String, Integer, String> unbound = String::repeat;
        Consumer<String> dropsItsResult = seen::add;
        dropsItsResult.accept(unbound.apply("ab", 2));
        seen.add(capturing.applyAsLong(1000, 3));
        seen.add(constructor.apply(1).greeting().get());
        seen.add(array.apply(3).length);
        seen.add(Stream.<Runnable>generate(() -> () -> {}).limit(2).distinct().count());
    }

    private void conversions() {
        Function<Integer, Object> unboxWidenAndBox = Hidden::twice;
        ToLongFunction<Character> fromCharacter = Hidden::twice;
        LongSupplier fromErased = List.of(5)::getFirst;
        DoubleSupplier widened = "four"::length;
        Predicate<List<Boolean>> fromBoolean = List::getFirst;
        ToIntFunction<String> checked = String::length;
        seen.addAll(List.of(unboxWidenAndBox.apply(21), fromCharacter.applyAsLong('a'), fromErased.getAsLong()));
        seen.addAll(List.of(widened.getAsDouble(), fromBoolean.test(List.of(true)), checked.applyAsInt("abc")));
    }

    private void records() {
        record Local(String name) {}
        List<Object> all = List.of(
                new Empty(),
                new Local("a"),
                new Mixed(true, (byte) -1, 'x', (short) -2, 3, 1L << 40, Float.NaN, 0.0, null),
                new Mixed(true, (byte) -1, 'x', (short) -2, 3, 1L << 40, Float.NaN, 0.0, null),
                new Mixed(true, (byte) -1, 'x', (short) -2, 3, 1L << 40, Float.NaN, -0.0, null),
                new Mixed(true, (byte) -1, 'x', (short) -2, 3, 1L << 40, Float.NaN, 0.0, "o"));
        for (Object one : all) {
            seen.addAll(List.of(one.toString(), one.hashCode()));
            for (Object other : all) seen.add(one.equals(other));
        }
    }

    private static String kind(@Nullable Object value) {
        return switch (value) {
            case null -> "nothing";
            case String text when text.isEmpty() -> "no text";
            case Number _ -> "number";
            case CharSequence _ -> "text";
            case Empty() -> "empty";
            default -> "other";
        };
    }
}
