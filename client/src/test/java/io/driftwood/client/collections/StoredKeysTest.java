package io.driftwood.client.collections;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.wire.Writer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StoredKeysTest {
    record Inner(DayOfWeek day, int number) {}

    record Outer(String name, Inner inner) {}

    private static <K> void check(Class<K> type, Object key, String text, String... words) {
        KeyCodec<K> codec = KeyCodec.of(type);
        Writer out = new Writer().u8(0);
        codec.write(type.cast(key), out);
        StoredKeys keys = new StoredKeys("HeapSortedMap by " + codec.declaration());
        assertEquals(text, keys.text(out.toArray()));
        assertArrayEquals(out.toArray(), keys.bytes(List.of(words), 0), text);
    }

    @Test
    void aKeyIsReadAsItIsShownAndStoredAsAProgramWould() {
        for (Object key : List.of(
                -7L,
                7,
                (short) 7,
                (byte) -7,
                1.5,
                -1.5f,
                true,
                'x',
                new BigDecimal("1200.5"),
                BigInteger.TEN,
                new UUID(1, -2),
                Instant.ofEpochSecond(5, 6),
                Duration.ofMinutes(90),
                LocalDate.of(2020, 2, 29),
                LocalTime.NOON,
                LocalDateTime.of(2020, 2, 29, 1, 2))) check(key.getClass(), key, key.toString(), key.toString());
        check(byte[].class, new byte[] {0, -1}, "0x00ff", "0x00ff");
        check(
                Outer.class,
                new Outer("a b", new Inner(DayOfWeek.MONDAY, 3)),
                "(\"a b\", \"MONDAY\", 3)",
                "a b",
                "MONDAY",
                "3");
    }

    @Test
    void aWordOfTheWrongTypeIsRefused() {
        for (String type : List.of("Long", "Boolean", "Character", "LocalDate", "byte[]")) {
            StoredKeys keys = new StoredKeys("HeapMap by " + type);
            assertThrows(IllegalArgumentException.class, () -> keys.bytes(List.of("yes"), 0));
        }
    }
}
