package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Ref;
import io.driftwood.client.WrongTypeException;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Utf8;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The JDK's types that a record can hold and that hold no others, and which of them widen to which. */
final class SimpleTypes {
    /** Within each, all are stored alike, so a field can go on to any later one. */
    private static final List<List<String>> WIDENINGS = List.of(
            List.of("byte", "short", "int", "long"),
            List.of("Byte", "Short", "Integer", "Long"),
            List.of("float", "double"),
            List.of("Float", "Double"),
            List.of("BigInteger", "BigDecimal"));

    private static final Map<Class<?>, ValueType> BY_CLASS = new HashMap<>();
    private static final Map<String, ValueType> BY_NAME = new HashMap<>();

    static {
        for (Class<?> plain : List.of(
                Boolean.class,
                Long.class,
                Double.class,
                byte[].class,
                Ref.class,
                BigDecimal.class,
                Instant.class,
                LocalDate.class,
                Duration.class,
                UUID.class)) add(plain, value -> value, plain::cast);
        add(String.class, text -> Utf8.checkText(text, BadArgumentException::new), String.class::cast);
        addWhole(Byte.class, Byte.MIN_VALUE, Byte.MAX_VALUE, value -> (byte) value);
        addWhole(Short.class, Short.MIN_VALUE, Short.MAX_VALUE, value -> (short) value);
        addWhole(Integer.class, Integer.MIN_VALUE, Integer.MAX_VALUE, value -> (int) value);
        add(Character.class, value -> (long) value.charValue(), plain -> (char) ((Long) plain).intValue());
        add(Float.class, Float::doubleValue, plain -> ((Double) plain).floatValue());
        add(BigInteger.class, BigDecimal::new, plain -> ((BigDecimal) plain).toBigIntegerExact());
        setStructure(Float.class, new Structure.Rounded(plain -> (double) ((Double) plain).floatValue()));
        setStructure(BigInteger.class, new Structure.Rounded(SimpleTypes::asWhole));
        addText(LocalTime.class, LocalTime::parse);
        addText(LocalDateTime.class, LocalDateTime::parse);
        addText(OffsetDateTime.class, OffsetDateTime::parse);
        addText(ZonedDateTime.class, ZonedDateTime::parse);
        setStructure(ZonedDateTime.class, Structure.Plain.ZONED_TIME);
        addText(ZoneId.class, ZoneId::of);
        addPrimitive(boolean.class, false);
        addPrimitive(byte.class, (byte) 0);
        addPrimitive(short.class, (short) 0);
        addPrimitive(char.class, (char) 0);
        addPrimitive(int.class, 0);
        addPrimitive(long.class, 0L);
        addPrimitive(float.class, 0f);
        addPrimitive(double.class, 0d);
        BY_CLASS.values().forEach(type -> BY_NAME.put(type.declaration(), type));
    }

    private SimpleTypes() {}

    static @Nullable ValueType of(Class<?> type) {
        return BY_CLASS.get(type);
    }

    static ValueType named(String declaration) {
        ValueType type = BY_NAME.get(declaration);
        if (type == null) throw new DeclarationException("the type " + declaration + " is of a later release");
        return type;
    }

    /** Whether one declaration is the other, or the other with some of its numbers made wider. */
    static boolean widens(String from, String to) {
        List<String> before = wordsOf(from);
        List<String> after = wordsOf(to);
        if (before.size() != after.size()) return false;
        for (int i = 0; i < before.size(); i++) if (!isWider(before.get(i), after.get(i))) return false;
        return true;
    }

    /** Whether any of a declaration's numbers has a wider type. */
    static boolean mayWiden(String declaration) {
        return wordsOf(declaration).stream()
                .anyMatch(word -> WIDENINGS.stream()
                        .anyMatch(names -> names.subList(0, names.size() - 1).contains(word)));
    }

    /** The first declaration, with each number that the other has wider. */
    static String widest(String one, String other) {
        List<String> words = new ArrayList<>(wordsOf(one));
        List<String> others = wordsOf(other);
        for (int i = 0; i < Math.min(words.size(), others.size()); i++)
            if (isWider(words.get(i), others.get(i))) words.set(i, others.get(i));
        return String.join("", words);
    }

    /** For two declarations that hold no others. */
    static boolean differOnlyInWidth(String one, String other) {
        return isWider(one, other) || isWider(other, one);
    }

    /** Whether the second declaration has a float where the first has a double. */
    static boolean rounds(String stored, String read) {
        List<String> before = wordsOf(stored);
        List<String> after = wordsOf(read);
        return before.size() == after.size()
                && IntStream.range(0, before.size())
                        .anyMatch(i -> before.get(i).equalsIgnoreCase("double")
                                && after.get(i).equalsIgnoreCase("float"));
    }

    /** Each bracket and comma is a word too. */
    static List<String> wordsOf(String declaration) {
        return List.of(declaration.split("(?<=[<,>])|(?=[<,>])", -1));
    }

    private static boolean isWider(String from, String to) {
        if (from.equals(to)) return true;
        for (List<String> names : WIDENINGS) {
            int at = names.indexOf(from);
            if (at >= 0 && names.indexOf(to) > at) return true;
        }
        return false;
    }

    /** A later program may have widened the field. */
    static long fitting(long value, long least, long most) {
        if (value >= least && value <= most) return value;
        throw new WrongTypeException("it holds " + value + ", which needs a wider type");
    }

    private static <T> void add(Class<T> type, Function<T, Object> flatten, UnaryOperator<Object> restore) {
        BY_CLASS.put(type, ValueType.simple(type.getSimpleName(), type, flatten, restore));
    }

    private static <T extends Number> void addWhole(Class<T> type, long least, long most, LongFunction<T> narrow) {
        add(type, Number::longValue, plain -> narrow.apply(fitting((Long) plain, least, most)));
    }

    private static void setStructure(Class<?> type, Structure structure) {
        BY_CLASS.put(type, Objects.requireNonNull(BY_CLASS.get(type)).with(structure));
    }

    /** A decimal with a fraction cannot be read as a whole number at all, so only its scale can be lost. */
    private static Object asWhole(Object plain) {
        BigDecimal decimal = (BigDecimal) plain;
        // An earlier release's tools could store an exponent that stands for more digits than any object has room for.
        if (decimal.scale() == 0 || decimal.scale() < -3 * Limit.OBJECT_BYTES.max()) return decimal;
        return decimal.stripTrailingZeros().scale() > 0 ? decimal : new BigDecimal(decimal.toBigInteger());
    }

    private static <T> void addText(Class<T> type, Function<String, T> parse) {
        add(type, Object::toString, plain -> parse.apply((String) plain));
    }

    private static void addPrimitive(Class<?> type, Object zero) {
        ValueType boxed = Objects.requireNonNull(BY_CLASS.get(zero.getClass()));
        BY_CLASS.put(
                type,
                new ValueType(type.getName(), zero, List.of(), boxed.structure(), boxed.flattener(), boxed.restorer()));
    }
}
