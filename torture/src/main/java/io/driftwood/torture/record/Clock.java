package io.driftwood.torture.record;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;

/**
 * The machine's monotonic clock, which all its processes share, shifted once so that it reads as the time of day.
 * Processes that are given the same offset agree exactly, whatever then happens to the wall clock.
 */
public record Clock(long offsetUs) {
    public static final long SECOND_US = 1_000_000;

    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("HH:mm:ss.SSSSSS").withZone(ZoneOffset.UTC);

    public static Clock anchoredNow() {
        return new Clock(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000);
    }

    public long nowUs() {
        return offsetUs + System.nanoTime() / 1000;
    }

    public static String format(long us) {
        return TIME.format(Instant.EPOCH.plus(us, ChronoUnit.MICROS));
    }

    /** Nothing in torture interrupts a thread, so an interruption is an error. */
    public static void sleepMs(long ms) {
        try {
            Thread.sleep(Math.max(0, ms));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
