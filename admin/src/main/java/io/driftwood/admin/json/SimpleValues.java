package io.driftwood.admin.json;

import com.fasterxml.jackson.core.Base64Variants;
import com.fasterxml.jackson.core.io.NumberInput;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.typed.HeapType;
import io.driftwood.wire.Limit;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.UUID;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the types that hold no others. A number or a boolean may be in quotes, as it must be to be a member's name. */
public final class SimpleValues {
    private static final String WIDENED = ". The heap has no note of this component's width, so if your programs"
            + " have widened it, say so with the option `widened`";

    /** No whole number that fits in an object has more. */
    private static final long MAX_DIGITS = (long) (Limit.OBJECT_BYTES.max() * Byte.SIZE * Math.log10(2));

    /** Any double or long can be written out exactly in fewer characters. Reading a longer text could take minutes. */
    private static final int MAX_PRIMITIVE_CHARS = 2_000;

    /** An exponent that a widened decimal may have, and that costs a reader little to write out. */
    private static final int MAX_KEPT_EXPONENT = 1_000;

    private static final Pattern LOOSE_TIME =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)[T ](.+?)(?:([+-]\\d\\d)(\\d\\d))?");

    private SimpleValues() {}

    /** @param saysWidened whether a number may be larger than its type allows, if the heap has no note of its width */
    public static Object plain(HeapType type, Object json, boolean saysWidened) {
        boolean isWidened = saysWidened && type.mayBeWider();
        String name = type.name();
        try {
            return switch (name) {
                case "String" -> type.toPlain(text(json));
                case "long", "Long" -> whole(json);
                case "int", "Integer" -> narrow(whole(json), Integer.MAX_VALUE, type, isWidened);
                case "short", "Short" -> narrow(whole(json), Short.MAX_VALUE, type, isWidened);
                case "byte", "Byte" -> narrow(whole(json), Byte.MAX_VALUE, type, isWidened);
                case "double", "Double" -> real(json, BigDecimal::doubleValue);
                case "float", "Float" -> single(json, type, isWidened);
                case "boolean", "Boolean" -> Boolean.valueOf(matching(json.toString(), "true|false"));
                case "char", "Character" ->
                    (long) matching(text(json), "(?s)[^\\x{10000}-\\x{10FFFF}]").charAt(0);
                case "byte[]" -> Base64Variants.getDefaultVariant().decode(text(json));
                case "BigDecimal" -> decimal(json);
                case "BigInteger" -> wholeDecimal(decimal(json), type, isWidened);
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
        return decimal(json, MAX_DIGITS + MAX_PRIMITIVE_CHARS);
    }

    private static BigDecimal decimal(Object json, long maxChars) {
        if (json instanceof BigDecimal exact) return exact;
        if (json instanceof BigInteger whole) return new BigDecimal(whole);
        String text = json instanceof Number ? json.toString() : text(json);
        if (text.length() > maxChars) throw new IllegalArgumentException();
        return NumberInput.parseBigDecimal(text, text.length() > MAX_PRIMITIVE_CHARS);
    }

    private static long whole(Object json) {
        if (json instanceof Integer || json instanceof Long) return ((Number) json).longValue();
        BigDecimal given = decimal(json, MAX_PRIMITIVE_CHARS);
        long value = given.longValueExact();
        // It may be the shortest digits of a double, which stand for another number than they do as a decimal.
        if (given.scale() < 0 && new BigDecimal((double) value).compareTo(given) != 0)
            throw new BadArgumentException(given + " may have been rounded. Give a whole number with all its digits");
        return value;
    }

    private static long narrow(long value, long most, HeapType type, boolean isWidened) {
        if (isWidened || (value <= most && value >= -most - 1)) return value;
        throw tooWide(value + " is too large for the type " + type.name(), type);
    }

    private static BadArgumentException tooWide(String why, HeapType type) {
        return new BadArgumentException(why
                + switch (type.width()) {
                    case UNKNOWN -> WIDENED;
                    case LATEST -> ". If a program has widened it, start that again, so that the heap notes it";
                    case EXACT -> "";
                });
    }

    /** A reader writes out every digit, so an exponent must not stand for more than an object could hold. */
    private static BigDecimal wholeDecimal(BigDecimal value, HeapType type, boolean isWidened) {
        long digits = value.signum() == 0 ? 1 : (long) value.precision() - value.scale();
        if (digits > MAX_DIGITS) throw tooWide("a number of " + digits + " digits is too large for a BigInteger", type);
        if (isWidened && value.scale() > 0) return value;
        BigDecimal whole = digits > 0 ? value.setScale(0, RoundingMode.DOWN) : BigDecimal.ZERO;
        if (whole.compareTo(value) != 0)
            throw tooWide(ValueReader.shown(value) + " is not a whole number, as a BigInteger is", type);
        return !type.isRounded() && value.scale() >= -MAX_KEPT_EXPONENT ? value : whole;
    }

    /** Its digits are kept if some program may read them. */
    private static double single(Object json, HeapType type, boolean isWidened) {
        double value = real(json, BigDecimal::doubleValue);
        if (!isWidened && Float.isInfinite((float) value) && !Double.isInfinite(value))
            throw tooWide(value + " is too large for a float", type);
        return type.isRounded() ? real(json, BigDecimal::floatValue) : value;
    }

    private static double real(Object json, ToDoubleFunction<BigDecimal> round) {
        if (json instanceof Double special) return special;
        if (json instanceof String text && text.matches("NaN|-?Infinity|-0(\\.0*)?")) return Double.parseDouble(text);
        double value = round.applyAsDouble(decimal(json, MAX_PRIMITIVE_CHARS));
        if (Double.isInfinite(value)) throw new IllegalArgumentException();
        return value;
    }
}
