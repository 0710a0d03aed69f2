package io.driftwood.admin.json;

import com.fasterxml.jackson.core.Base64Variants;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.typed.HeapType;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the types that hold no others. A number or a boolean may be in quotes, as it must be to be a member's name. */
public final class SimpleValues {
    private static final String WIDENED = ". The heap remembers only a component's first width, so if your programs"
            + " have widened it, say so with the option `widened`";

    private static final Pattern LOOSE_TIME =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)[T ](.+?)(?:([+-]\\d\\d)(\\d\\d))?");

    private SimpleValues() {}

    /** @param isWidened whether a number may be larger than its declared type allows */
    public static Object plain(HeapType type, Object json, boolean isWidened) {
        String name = type.name();
        try {
            return switch (name) {
                case "String" -> type.toPlain(text(json));
                case "long", "Long" -> whole(json);
                case "int", "Integer" -> narrow(whole(json), Integer.MAX_VALUE, name, isWidened);
                case "short", "Short" -> narrow(whole(json), Short.MAX_VALUE, name, isWidened);
                case "byte", "Byte" -> narrow(whole(json), Byte.MAX_VALUE, name, isWidened);
                case "double", "Double", "float", "Float" -> real(json, name.equalsIgnoreCase("float") && !isWidened);
                case "boolean", "Boolean" -> Boolean.valueOf(matching(json.toString(), "true|false"));
                case "char", "Character" ->
                    (long) matching(text(json), "(?s)[^\\x{10000}-\\x{10FFFF}]").charAt(0);
                case "byte[]" -> Base64Variants.getDefaultVariant().decode(text(json));
                case "BigDecimal" -> decimal(json);
                case "BigInteger" -> wholeDecimal(decimal(json), isWidened);
                default -> type.toPlain(parsed(name, text(json)));
            };
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            throw new BadArgumentException("expected " + describe(name) + ", but found " + ValueReader.shown(json));
        }
    }

    private static Object parsed(String type, String given) {
        String text = inStrictForm(given);
        return switch (type) {
            // UUID.fromString alone would drop the digits of a group that is too long.
            case "UUID" -> UUID.fromString(matching(text, "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"));
            case "Instant" ->
                text.endsWith("Z") && text.length() > "2027-01-09T08:30Z".length()
                        ? Instant.parse(text)
                        : ZonedDateTime.parse(text).toInstant();
            case "Duration" -> Duration.parse(text);
            case "LocalDate" -> LocalDate.parse(text);
            case "LocalTime" -> LocalTime.parse(text);
            case "LocalDateTime" -> LocalDateTime.parse(text);
            case "OffsetDateTime" -> ZonedDateTime.parse(text).toOffsetDateTime();
            case "ZonedDateTime" -> ZonedDateTime.parse(text);
            case "ZoneId" -> ZoneId.of(text);
            default -> throw new IllegalArgumentException(type);
        };
    }

    /** SQL and Python write a space for the T, and strftime an offset with no colon. java.time takes neither. */
    private static String inStrictForm(String text) {
        Matcher time = LOOSE_TIME.matcher(text);
        if (!time.matches()) return text;
        return time.group(1) + "T" + time.group(2) + (time.group(3) == null ? "" : time.group(3) + ":" + time.group(4));
    }

    private static String describe(String type) {
        return switch (type) {
            case "String" -> "a string";
            case "long", "Long", "int", "Integer", "short", "Short", "byte", "Byte" -> "a whole number of type " + type;
            case "double", "Double", "float", "Float", "BigDecimal", "BigInteger" -> "a number of type " + type;
            case "boolean", "Boolean" -> "true or false";
            case "char", "Character" -> "one character";
            case "byte[]" -> "bytes in Base64";
            case "Instant", "OffsetDateTime", "ZonedDateTime" -> "a time with its offset, such as 2027-01-09T08:30:00Z";
            case "LocalDateTime" -> "a time with no offset, such as 2027-01-09T08:30:00";
            case "LocalDate" -> "a date such as 2027-01-09";
            case "LocalTime" -> "a time of day such as 08:30";
            case "Duration" -> "a duration such as PT1H30M";
            case "ZoneId" -> "a zone such as Europe/Oslo";
            default -> "a " + type;
        };
    }

    private static String text(Object json) {
        if (json instanceof String text) return text;
        throw new IllegalArgumentException();
    }

    private static String matching(String text, String pattern) {
        if (text.matches(pattern)) return text;
        throw new IllegalArgumentException();
    }

    private static BigDecimal decimal(Object json) {
        return json instanceof BigDecimal exact
                ? exact
                : new BigDecimal(json instanceof Number ? json.toString() : text(json));
    }

    private static long whole(Object json) {
        return json instanceof Integer || json instanceof Long
                ? ((Number) json).longValue()
                : decimal(json).longValueExact();
    }

    private static long narrow(long value, long most, String type, boolean isWidened) {
        if (isWidened || (value <= most && value >= -most - 1)) return value;
        throw new BadArgumentException(value + " is too large for the type " + type + WIDENED);
    }

    private static BigDecimal wholeDecimal(BigDecimal value, boolean isWidened) {
        if (isWidened || value.scale() == 0) return value;
        if (value.stripTrailingZeros().scale() <= 0) return value;
        throw new BadArgumentException(value + " is not a whole number, as a BigInteger is" + WIDENED);
    }

    private static double real(Object json, boolean isFloat) {
        if (json instanceof Double special) return special;
        if (json instanceof String text && text.matches("NaN|-?Infinity|-0(\\.0*)?")) return Double.parseDouble(text);
        double value = decimal(json).doubleValue();
        if (Double.isInfinite(value)) throw new IllegalArgumentException();
        if (isFloat && Float.isInfinite((float) value))
            throw new BadArgumentException(value + " is too large for a float" + WIDENED);
        return value;
    }
}
