package io.driftwood.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws the JSON of a {@link Sample}, with values at and past the ends of their types, and sometimes garbled. A character is a byte. */
record OddJson(SplittableRandom random) {
    enum Side {
        PORT,
        STARBOARD
    }

    @HeapName("Cargo")
    sealed interface Cargo {}

    @HeapName("Boxes")
    record Boxes(int count, Cargo inner) implements Cargo {}

    @HeapName("Bulk")
    record Bulk(float tonnes) implements Cargo {}

    @Immutable
    @HeapName("Sample")
    record Sample(
            String text,
            char letter,
            boolean flag,
            byte tiny,
            Integer boxed,
            long whole,
            float rough,
            double real,
            BigDecimal sum,
            BigInteger vast,
            UUID id,
            Side side,
            Instant instant,
            Duration span,
            LocalDate date,
            LocalTime time,
            LocalDateTime local,
            OffsetDateTime offset,
            ZonedDateTime zoned,
            ZoneId zone,
            Cargo cargo,
            Optional<Character> initial,
            List<Cargo> cargoes,
            Set<Float> floats,
            Set<ZonedDateTime> moments,
            Map<String, BigInteger> byName,
            Map<Double, Side> byNumber) {}

    private static final List<String> NUMBERS = words("""
            0 -0 -0.0 1 -1 1.0 1.00 0.1 0.10000000001 127 128 -129 2147483648 9223372036854775807 9223372036854775808 1e2 1E+400 1e-400
            3.4028235e38 3.5e38 4.9e-324 1e3000 1e999999999 1e-999999999 0e999999999 1e2147483647 1e-2147483648 12e45678901234
            NaN Infinity -Infinity "NaN" "-Infinity" "1" "-0" "+1" "1e999999999" "1e99999999999" "0x10" "1f" ".5" "\\u0661" 01 1. -""");

    private static final List<String> TEXTS = words("""
            "" "a" "ab" "PORT" "port" "true" "@type" "\\u0000" "\\u0000a" "\\ud83d" "\\udea2" "\\ud83d\\udea2" "\\uffff" "\\n" "\\x"
            "\u00c3\u00bc" "\u00c3" "\u00ff" "\u00c0\u0080" "\u00ed\u00a0\u0080" "\u00f0\u009f\u009a\u00a2" "\u00f7\u00bf\u00bf\u00bf"
            "00000000-0000-0000-0000-000000000001" "1-1-1-1-1" "UTC" "Z" "EST" "Europe/Oslo" "+18:00" "GMT+19\"""");

    private static final List<String> TIMES = words("""
            "2027-01-09" "2027-02-30" "-999999999-01-01" "+999999999-12-31" "08:30" "24:00" "23:59:59.999999999" "2027-01-09T08:30"
            "2027-01-09T08:30:00Z" "2016-12-31T23:59:60Z" "+1000000000-12-31T23:59:59.999999999Z" "-1000000000-01-01T00:00:00Z"
            "+999999999-12-31T23:59:59-18:00" "-999999999-01-01T00:00+18:00" "+999999999-12-31T23:59Z[Asia/Tokyo]" "2027-01-09T08:30+0545"
            "2027-03-28T02:30+01:00[Europe/Oslo]" "2027-10-31T02:30+01:00[Europe/Oslo]" "2027-10-31T01:30Z[Europe/Oslo]"
            "2027-01-09T08:30+05:45:30" "PT0S" "PT-0.000000001S" "PT9223372036854775807.999999999S" "PT-9223372036854775808S"
            "P106751991167301D" "P1Y\"""");

    private static final List<String> OTHERS =
            words("null true false [] {} [[]] [null] {\"@type\":null} {\"@type\":1} {\"@bytes\":1}"
                    + " {\"@knows\":[]} {\"@type\":\"Bulk\",\"@carried\":[null]} {\"@handle\":[1,2,3]}");

    private static List<String> words(String text) {
        return List.of(text.split("\\s+", -1));
    }

    byte[] sample() {
        var components = Sample.class.getRecordComponents();
        String text = Stream.generate(() -> components[random.nextInt(components.length)])
                .limit(1 + random.nextInt(2))
                .map(each -> "\"" + each.getName() + "\":" + valueFor(each.getName(), each.getType()))
                .collect(Collectors.joining(",", "{", "}"));
        byte[] bytes = text.getBytes(ISO_8859_1);
        if (random.nextInt(10) == 0) {
            int other = random.nextInt(256);
            bytes[random.nextInt(bytes.length)] = (byte) (other == '\n' || other == '\r' ? ' ' : other);
        }
        return bytes;
    }

    private String valueFor(String name, Class<?> type) {
        if (random.nextInt(8) == 0) return any();
        return switch (name) {
            case "cargo" -> cargo();
            case "cargoes" -> "[" + cargo() + "," + any() + "]";
            case "floats" -> "[" + number() + "," + number() + "]";
            case "moments" -> "[" + pick(TIMES) + "," + pick(TIMES) + "]";
            case "byName" -> "{" + pick(TEXTS) + ":" + number() + "," + pick(TEXTS) + ":1}";
            case "byNumber" -> "[[" + number() + ",\"PORT\"],[" + number() + ",null]]";
            case "flag" -> pick(OTHERS);
            case "letter", "zone" -> pick(TEXTS);
            default -> {
                if (type.isPrimitive() || Number.class.isAssignableFrom(type)) yield number();
                yield pick(type.getPackageName().equals("java.time") ? TIMES : TEXTS);
            }
        };
    }

    private String cargo() {
        int depth = pick(List.of(0, 0, 0, 1, 2, 30, 63, 64, 65, 127, 128, 129, 900, 1100));
        return "{\"@type\":\"Boxes\",\"inner\":".repeat(depth) + "{\"@type\":\"Bulk\",\"tonnes\":" + number() + "}"
                + "}".repeat(depth);
    }

    private String number() {
        if (random.nextInt(20) > 0) return pick(NUMBERS);
        String digits = "7".repeat(pick(List.of(400, 5_000, 50_000)));
        return pick(List.of(digits, "0." + digits, "1e" + digits, "\"" + digits + "\""));
    }

    private String any() {
        return pick(pick(List.of(NUMBERS, TEXTS, TIMES, OTHERS)));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
