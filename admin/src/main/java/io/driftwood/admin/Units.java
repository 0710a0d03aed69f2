package io.driftwood.admin;

import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sizes and times as people write them. */
public final class Units {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,15}(?:\\.\\d+)?) ?([kmgt]?)(?:i?b)?");
    private static final Pattern TIME = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?) ?(ms|s|m|h|d)");

    private Units() {}

    public static long parseBytes(String text) {
        Matcher size = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!size.matches()) throw new IllegalArgumentException("'" + text + "' is not a size such as 512m or 8g");
        // Whoever writes 512 or 6144 means megabytes, and 6 gigabytes.
        if (text.strip().matches("[\\d.]+") && Double.parseDouble(size.group(1)) < 1 << 20)
            throw new IllegalArgumentException("'" + text + "' is not a size: it needs a unit, as in 512m or 8g");
        int shift = size.group(2).isEmpty() ? 0 : 10 * (1 + "kmgt".indexOf(size.group(2)));
        return (long) (Double.parseDouble(size.group(1)) * (1L << shift));
    }

    public static Duration parseTime(String text) {
        Matcher time = TIME.matcher(text.strip());
        if (!time.matches())
            throw new IllegalArgumentException("'" + text + "' is not a time such as 500ms, 30s or 10m");
        long unitMs = switch (time.group(2)) {
            case "ms" -> 1;
            case "s" -> 1000;
            case "m" -> 60_000;
            case "h" -> 3_600_000;
            default -> 86_400_000;
        };
        return Duration.ofMillis(Math.round(Double.parseDouble(time.group(1)) * unitMs));
    }

    public static String bytes(long bytes) {
        if (bytes < 1024) return bytes + " B";
        int power = (63 - Long.numberOfLeadingZeros(bytes)) / 10;
        return String.format(Locale.ROOT, "%.1f %siB", (double) bytes / (1L << 10 * power), "KMGTPE".charAt(power - 1));
    }

    public static String time(long ms) {
        if (ms < 1000) return ms + " ms";
        if (ms < 120_000) return String.format(Locale.ROOT, "%.1f s", ms / 1e3);
        return ms < 7_200_000 ? ms / 60_000 + " min" : ms / 3_600_000 + " h";
    }

    public static String count(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    /** As "1 shard" or "2,000 shards". */
    public static String count(long count, String noun) {
        return count(count) + " " + noun + (count == 1 ? "" : "s");
    }
}
