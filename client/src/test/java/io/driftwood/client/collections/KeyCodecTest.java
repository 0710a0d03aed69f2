package io.driftwood.client.collections;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.HeapName;
import io.driftwood.wire.Writer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyCodecTest {
    private final SplittableRandom random = new SplittableRandom(1);

    private record Berth(String port, int number) {}

    private record Call(Berth berth, DayOfWeek day, Instant at, BigDecimal fee, double depth, UUID ship) {}

    @Test
    void bytesSortAsTheirKeysDoAndNoneBeginsAnother() {
        check(Long.class, this::number);
        check(Integer.class, () -> (int) number());
        check(Short.class, () -> (short) number());
        check(Byte.class, () -> (byte) number());
        check(Character.class, () -> (char) number());
        check(Boolean.class, random::nextBoolean);
        check(Double.class, () -> random.nextBoolean() ? Double.longBitsToDouble(number()) : -0.0);
        check(Float.class, () -> Float.intBitsToFloat((int) number()));
        check(String.class, this::text);
        check(UUID.class, () -> new UUID(number(), number()));
        check(Instant.class, () -> Instant.ofEpochSecond(number() >> 32, random.nextInt(3)));
        check(Duration.class, () -> Duration.ofNanos(number()));
        check(LocalDate.class, () -> LocalDate.ofEpochDay(number() >> 32));
        check(LocalTime.class, () -> LocalTime.MIN.plusNanos(number()));
        check(LocalDateTime.class, () -> LocalDateTime.of(2027, 1, 1, 0, 0).plusNanos(number()));
        check(BigInteger.class, () -> BigInteger.valueOf(number()).pow(random.nextInt(4)));
        check(BigDecimal.class, () -> BigDecimal.valueOf(number(), random.nextInt(-3, 4)));
        check(DayOfWeek.class, () -> DayOfWeek.of(random.nextInt(1, 8)), Comparator.comparing(DayOfWeek::name));
        check(byte[].class, () -> new byte[][] {{}, {0}, {0, -1}, {0, 1}, {-1}}[random.nextInt(5)], Keys.ORDER);
        check(
                Berth.class,
                () -> new Berth(text(), (int) number()),
                Comparator.comparing(Berth::port).thenComparingInt(Berth::number));
    }

    @Test
    void theFormatIsPinned() {
        Call call = new Call(
                new Berth("a\0", -2),
                DayOfWeek.MONDAY,
                Instant.ofEpochSecond(1, 2),
                new BigDecimal("-12.50"),
                1,
                new UUID(3, 4));
        assertEquals(
                "((String, Integer), enum, Instant, BigDecimal, Double, UUID)",
                KeyCodec.of(Call.class).name());
        assertEquals(
                "6100ff0001" + "7ffffffe" + "4d4f4e4441590001" + "800000000000000180000002"
                        + "007ffffffffffffffdcecdcaff" + "bff0000000000000" + "80000000000000038000000000000004",
                HexFormat.of().formatHex(encode(KeyCodec.of(Call.class), call)));
    }

    @Test
    void aPrimitiveIsItsBoxAndOtherTypesAreRefused() {
        assertEquals(7L, KeyCodec.of(long.class).read(encode(KeyCodec.of(Long.class), 7L), 0));
        assertThrows(DeclarationException.class, () -> KeyCodec.of(List.class));
        assertThrows(DeclarationException.class, () -> KeyCodec.of(Object.class));
    }

    private enum OldMode {
        LORRY
    }

    private enum NewMode {
        @HeapName("LORRY")
        ROAD
    }

    private enum Ambiguous {
        LORRY,
        @HeapName("LORRY")
        ROAD
    }

    @Test
    void aRenamedConstantIsTheSameKey() {
        byte[] old = encode(KeyCodec.of(OldMode.class), OldMode.LORRY);
        assertArrayEquals(old, encode(KeyCodec.of(NewMode.class), NewMode.ROAD));
        assertEquals(NewMode.ROAD, KeyCodec.of(NewMode.class).read(old, 0));
        assertThrows(DeclarationException.class, () -> KeyCodec.of(Ambiguous.class));
    }

    private long number() {
        return random.nextLong() >> random.nextInt(64);
    }

    private String text() {
        StringBuilder text = new StringBuilder();
        while (random.nextInt(3) > 0) text.append("\0\1aé€".charAt(random.nextInt(5)));
        return text.toString();
    }

    private static <K extends Comparable<? super K>> void check(Class<K> type, Supplier<K> keys) {
        check(type, keys, Comparator.naturalOrder());
    }

    private static <K> void check(Class<K> type, Supplier<K> make, Comparator<K> order) {
        KeyCodec<K> codec = KeyCodec.of(type);
        List<K> keys = Stream.generate(make).limit(200).toList();
        for (K key : keys) {
            byte[] bytes = encode(codec, key);
            assertTrue(order.compare(key, codec.read(bytes, 0)) == 0, () -> key + " came back changed");
            for (K other : keys) {
                byte[] others = encode(codec, other);
                assertEquals(
                        Integer.signum(order.compare(key, other)),
                        Integer.signum(Keys.ORDER.compare(bytes, others)),
                        () -> key + " and " + other);
                assertFalse(Arrays.mismatch(bytes, others) == bytes.length, () -> key + " begins " + other);
            }
        }
    }

    private static <K> byte[] encode(KeyCodec<K> codec, K key) {
        Writer out = new Writer();
        codec.write(key, out);
        return out.toArray();
    }
}
