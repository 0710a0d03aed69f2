package io.driftwood.client.collections;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.KeyIds;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Utf8;
import io.driftwood.wire.Writer;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns keys into bytes that sort as the keys do, as FoundationDB's tuples do. No key's bytes begin another's, so they can
 * be joined. This is a stored format.
 *
 * @param name what its bytes are made of, such as {@code (String, enum)}
 * @param meaning what tells it from other types with such bytes, such as {@code Berth(port,side:Side)}. Empty for a simple type
 */
record KeyCodec<K>(
        Class<K> type, String name, String meaning, BiConsumer<K, Writer> writer, Function<Reader, K> reader) {
    static final int MAX_BYTES = Limit.MAP_KEY_BYTES.max();

    static final String NO_NULLS = "neither a key nor any part of one can be null";

    /** A string ends with 0 and 1, and a 0 within it is followed by 255. */
    private static final int END_BYTES = 2;

    private static final KeyCodec<Long> LONG = integer(Long.class, Long.BYTES, key -> key, bits -> bits);
    private static final KeyCodec<Integer> INT = integer(Integer.class, Integer.BYTES, key -> key, bits -> (int) bits);
    private static final KeyCodec<byte[]> BYTES = simple(byte[].class, KeyCodec::writeBytes, KeyCodec::readBytes);
    private static final KeyCodec<String> STRING =
            BYTES.as(String.class, key -> Utf8.encode(key, BadArgumentException::new), Utf8::decode);
    private static final KeyCodec<LocalDate> DATE =
            integer(LocalDate.class, Long.BYTES, LocalDate::toEpochDay, LocalDate::ofEpochDay);
    private static final KeyCodec<LocalTime> TIME =
            integer(LocalTime.class, Long.BYTES, LocalTime::toNanoOfDay, LocalTime::ofNanoOfDay);
    private static final KeyCodec<BigDecimal> DECIMAL =
            simple(BigDecimal.class, KeyCodec::writeDecimal, KeyCodec::readDecimal);

    private static final Map<Class<?>, KeyCodec<?>> SIMPLE = Stream.<KeyCodec<?>>of(
                    LONG,
                    INT,
                    BYTES,
                    STRING,
                    DATE,
                    TIME,
                    DECIMAL,
                    DECIMAL.as(BigInteger.class, BigDecimal::new, BigDecimal::toBigInteger),
                    integer(Short.class, Short.BYTES, key -> key, bits -> (short) bits),
                    integer(Byte.class, 1, key -> key, bits -> (byte) bits),
                    integer(Boolean.class, 1, key -> key ? 1 : 0, bits -> bits != 0),
                    INT.as(Character.class, key -> (int) key, code -> (char) (int) code),
                    integer(Double.class, Long.BYTES, KeyCodec::toSortable, KeyCodec::fromSortable),
                    integer(Float.class, Long.BYTES, key -> toSortable(key), bits -> (float) fromSortable(bits)),
                    pair(Instant.class, LONG, Instant::getEpochSecond, INT, Instant::getNano, Instant::ofEpochSecond),
                    pair(Duration.class, LONG, Duration::getSeconds, INT, Duration::getNano, Duration::ofSeconds),
                    pair(
                            LocalDateTime.class,
                            DATE,
                            LocalDateTime::toLocalDate,
                            TIME,
                            LocalDateTime::toLocalTime,
                            LocalDateTime::of),
                    pair(
                            UUID.class,
                            LONG,
                            UUID::getMostSignificantBits,
                            LONG,
                            UUID::getLeastSignificantBits,
                            UUID::new))
            .collect(Collectors.toMap(KeyCodec::type, codec -> codec));

    private static final ClassValue<KeyCodec<?>> OF_INSTANCES = new ClassValue<>() {
        @Override
        protected KeyCodec<?> computeValue(Class<?> type) {
            // An enum's constant may have a class of its own, and BigDecimal is not final.
            for (Class<?> above = type; above != null; above = above.getSuperclass())
                if (above.isEnum() || SIMPLE.containsKey(above)) return find(above, true);
            return find(type, true);
        }
    };

    /** For a key that is given before its map or index is. */
    static byte[] encodeAlone(Object key) {
        // What is kept for one of the JDK's classes would keep this library's class loader alive.
        KeyCodec<?> simple = SIMPLE.get(key.getClass());
        return (simple != null ? simple : OF_INSTANCES.get(key.getClass())).encodeAny(key);
    }

    static <K> KeyCodec<K> of(Class<K> type) {
        return find(type, false).as(type);
    }

    /** An index never turns its keys back into values, so there a handle can be one. */
    static <K> KeyCodec<K> forIndex(Class<K> type) {
        return find(type, true).as(type);
    }

    private static KeyCodec<?> find(Class<?> given, boolean takesHandles) {
        Class<?> type = MethodType.methodType(given).wrap().returnType();
        KeyCodec<?> simple = SIMPLE.get(type);
        if (simple != null) return simple;
        if (type.isEnum()) return ofEnum(type);
        if (type.isRecord()) return ofRecord(type, takesHandles);
        if (type == Handle.class && takesHandles)
            return integer(Handle.class, Long.BYTES, handle -> KeyIds.of(handle.ref()), id -> {
                throw new AssertionError("an index's key is never read");
            });
        throw new DeclarationException("a key cannot be a " + type.getName() + ", only a String, a byte[], a number, "
                + "an enum, a UUID, a date, a time, or a record of those");
    }

    /** The simple type that has this {@link #name}. */
    static Optional<KeyCodec<?>> named(String name) {
        return SIMPLE.values().stream().filter(codec -> codec.name.equals(name)).findAny();
    }

    static Stream<Class<?>> enumsIn(Class<?> type) {
        if (type.isRecord()) return Stream.of(type.getRecordComponents()).flatMap(part -> enumsIn(part.getType()));
        return type.isEnum() ? Stream.of(type) : Stream.empty();
    }

    /** The bytes with which a string's key begins, if and only if the string begins with this text. */
    static byte[] prefix(String text) {
        Writer out = new Writer();
        STRING.write(text, out);
        return Arrays.copyOf(out.array(), out.length() - END_BYTES);
    }

    /** The bytes with which a record's key begins, if and only if these are its first components. */
    static byte[] prefix(Class<? extends Record> type, Object... first) {
        RecordComponent[] components = type.getRecordComponents();
        if (first.length > components.length)
            throw new BadArgumentException(type.getSimpleName() + " has only " + components.length + " components");
        Writer out = new Writer();
        for (int i = 0; i < first.length; i++) {
            KeyCodec<?> part = find(components[i].getType(), true);
            if (first[i] != null && !part.type.isInstance(first[i]))
                throw new BadArgumentException(type.getSimpleName() + "." + components[i].getName() + " has the type "
                        + part.type.getSimpleName() + ", and not "
                        + first[i].getClass().getSimpleName());
            part.writeAny(first[i], out);
        }
        checkLength(out.length());
        return out.toArray();
    }

    static void checkLength(int written) {
        int length = written - END_BYTES;
        if (length > MAX_BYTES) throw new BadArgumentException(Limit.MAP_KEY_BYTES.exceededBy(length));
    }

    /** What the heap remembers of the type. */
    String declaration() {
        return meaning.isEmpty() ? name : name + " as " + meaning;
    }

    /** Whether the heap's word is of this type. Data that was converted from disk format 3 has only the {@link #name}. */
    boolean matches(String remembered) {
        return remembered.equals(declaration()) || remembered.equals(name);
    }

    /** The end of a message that says that the heap remembers another. */
    String advice() {
        return meaning.isEmpty()
                ? ""
                : ". If a key's type or component was only renamed or moved, give it its old name with @HeapName";
    }

    byte[] encode(K key) {
        Writer out = new Writer();
        write(key, out);
        return out.toArray();
    }

    byte[] encodeAny(Object key) {
        return encode(type.cast(key));
    }

    void write(K key, Writer out) {
        int start = out.length();
        writeAny(key, out);
        int written = out.length() - start;
        if (written > MAX_BYTES) checkLength(written - escapesIn(key));
    }

    /** A zero byte is written as two. In a key that is a plain string or array it still counts as one. */
    private static int escapesIn(Object key) {
        if (key instanceof String text)
            return (int) text.chars().filter(each -> each == 0).count();
        if (!(key instanceof byte[] bytes)) return 0;
        return (int)
                IntStream.range(0, bytes.length).filter(at -> bytes[at] == 0).count();
    }

    private void writeAny(Object key, Writer out) {
        if (key == null) throw new NullPointerException(NO_NULLS);
        writer.accept(type.cast(key), out);
    }

    K read(byte[] bytes, int from) {
        return reader.apply(new Reader().wrap(bytes, from, bytes.length - from));
    }

    /** The same codec, by a class that may be the primitive one. */
    private <T> KeyCodec<T> as(Class<T> same) {
        Class<T> boxed = (Class<T>) MethodType.methodType(same).wrap().returnType();
        return new KeyCodec<>(boxed, name, meaning, this::writeAny, in -> boxed.cast(reader.apply(in)));
    }

    private <T> KeyCodec<T> as(Class<T> other, Function<T, K> to, Function<K, T> from) {
        return simple(other, (key, out) -> writer.accept(to.apply(key), out), in -> from.apply(reader.apply(in)));
    }

    private static <K> KeyCodec<K> simple(Class<K> type, BiConsumer<K, Writer> writer, Function<Reader, K> reader) {
        return new KeyCodec<>(type, type.getSimpleName(), "", writer, reader);
    }

    /** Big-endian, with the sign bit turned over. */
    private static <K> KeyCodec<K> integer(Class<K> type, int bytes, ToLongFunction<K> to, LongFunction<K> from) {
        long sign = 1L << (8 * bytes - 1);
        BiConsumer<K, Writer> writer = (key, out) -> {
            long bits = to.applyAsLong(key) ^ sign;
            for (int shift = 8 * (bytes - 1); shift >= 0; shift -= 8) out.u8((int) (bits >>> shift));
        };
        return simple(type, writer, in -> {
            long bits = 0;
            for (int i = 0; i < bytes; i++) bits = (bits << 8) | in.u8();
            return from.apply(bits ^ sign);
        });
    }

    private static <K, A, B> KeyCodec<K> pair(
            Class<K> type,
            KeyCodec<A> first,
            Function<K, A> toFirst,
            KeyCodec<B> second,
            Function<K, B> toSecond,
            BiFunction<A, B, K> from) {
        BiConsumer<K, Writer> writer = (key, out) -> {
            first.writer.accept(toFirst.apply(key), out);
            second.writer.accept(toSecond.apply(key), out);
        };
        return simple(type, writer, in -> from.apply(first.reader.apply(in), second.reader.apply(in)));
    }

    static long toSortable(double key) {
        long bits = Double.doubleToLongBits(key);
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    static double fromSortable(long bits) {
        return Double.longBitsToDouble(bits < 0 ? bits ^ Long.MAX_VALUE : bits);
    }

    private static void writeBytes(byte[] key, Writer out) {
        for (byte next : key) {
            out.u8(next);
            if (next == 0) out.u8(255);
        }
        out.u8(0).u8(1);
    }

    private static byte[] readBytes(Reader in) {
        Writer key = new Writer(in.remaining());
        for (int next = in.u8(); next != 0 || in.u8() == 255; next = in.u8()) key.u8(next);
        return key.toArray();
    }

    /** The sign, the place of the point, and the digits. All but the first are turned over if it is negative. */
    private static void writeDecimal(BigDecimal key, Writer out) {
        out.u8(key.signum() + 1);
        if (key.signum() == 0) return;
        BigDecimal plain = key.abs().stripTrailingZeros();
        int start = out.length();
        LONG.writer.accept((long) plain.precision() - plain.scale(), out);
        byte[] digits = plain.unscaledValue().toString().getBytes(StandardCharsets.US_ASCII);
        out.raw(digits, 0, digits.length).u8(0);
        if (key.signum() < 0) for (int at = start; at < out.length(); at++) out.array()[at] ^= (byte) -1;
    }

    private static BigDecimal readDecimal(Reader in) {
        int sign = in.u8() - 1;
        if (sign == 0) return BigDecimal.ZERO;
        int mask = sign < 0 ? -1 : 0;
        long point = LONG.reader.apply(in) ^ mask;
        StringBuilder digits = new StringBuilder(sign < 0 ? "-" : "+");
        for (int next = (in.u8() ^ mask) & 0xFF; next != 0; next = (in.u8() ^ mask) & 0xFF) digits.append((char) next);
        BigDecimal least = new BigDecimal(new BigInteger(digits.toString()), (int) (digits.length() - 1 - point));
        // 100, and not 1E+2, which does not equal it. One with a vast exponent is not written out.
        return least.scale() < 0 && point <= MAX_BYTES ? least.setScale(0) : least;
    }

    /** By name, so that constants can be added and reordered, and renamed with {@link HeapName}. */
    private static <K> KeyCodec<K> ofEnum(Class<K> type) {
        Map<K, String> names = new HashMap<>();
        Map<String, K> byName = new HashMap<>();
        for (K constant : type.getEnumConstants()) {
            String own = ((Enum<?>) constant).name();
            HeapName given = reflect(type, () -> type.getField(own)).getAnnotation(HeapName.class);
            String name = given == null ? own : given.value();
            names.put(constant, name);
            if (byName.put(name, constant) != null)
                throw new DeclarationException(type.getName() + " has two constants called " + name);
        }
        return new KeyCodec<>(
                type,
                "enum",
                Declaration.nameOf(type),
                (key, out) -> STRING.writeAny(requireNonNull(names.get(key)), out),
                in -> {
                    String name = STRING.reader.apply(in);
                    K constant = byName.get(name);
                    if (constant == null)
                        throw new WrongTypeException(
                                "a key holds " + name + ", which this program's " + type.getSimpleName() + " lacks");
                    return constant;
                });
    }

    private static <K> KeyCodec<K> ofRecord(Class<K> type, boolean takesHandles) {
        RecordComponent[] components = type.getRecordComponents();
        List<KeyCodec<?>> parts = new ArrayList<>();
        for (RecordComponent component : components) {
            if (component.getType() == type) throw new DeclarationException("a key cannot hold another " + type);
            parts.add(find(component.getType(), takesHandles));
        }
        Method[] accessors =
                Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
        Constructor<K> canonical = reflect(type, () -> {
            AccessibleObject.setAccessible(accessors, true);
            Constructor<K> found = type.getDeclaredConstructor(
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            found.setAccessible(true);
            return found;
        });
        BiConsumer<K, Writer> writer = (key, out) -> {
            for (int i = 0; i < accessors.length; i++) {
                Method accessor = accessors[i];
                parts.get(i).writeAny(reflect(type, () -> accessor.invoke(key)), out);
            }
        };
        String name = parts.stream().map(KeyCodec::name).collect(Collectors.joining(", ", "(", ")"));
        return new KeyCodec<>(type, name, meaningOf(type, parts), writer, in -> {
            Object[] values = new Object[accessors.length];
            Arrays.setAll(values, i -> parts.get(i).reader.apply(in));
            return reflect(type, () -> canonical.newInstance(values));
        });
    }

    private static String meaningOf(Class<?> record, List<KeyCodec<?>> parts) {
        StringJoiner meaning = new StringJoiner(",", Declaration.nameOf(record) + "(", ")");
        RecordComponent[] components = record.getRecordComponents();
        for (int i = 0; i < components.length; i++) {
            String inner = parts.get(i).meaning;
            meaning.add(Declaration.nameOf(components[i]) + (inner.isEmpty() ? "" : ":" + inner));
        }
        return meaning.toString();
    }

    interface Reflection<T> {
        T run() throws ReflectiveOperationException;
    }

    static <T> T reflect(Class<?> type, Reflection<T> call) {
        try {
            return call.run();
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            if (e.getCause() instanceof RuntimeException thrown) throw thrown;
            throw new DeclarationException(type.getName() + " is not open to reflection: " + e.getMessage());
        }
    }
}
