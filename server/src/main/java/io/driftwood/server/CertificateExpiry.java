package io.driftwood.server;

import io.driftwood.transport.Credentials;
import io.driftwood.wire.HostWarning;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Warns of certificates that are running out. Nothing else would: connections that are open outlive a certificate, so a
 * cluster seems well until a link drops, and then can't make it again.
 */
final class CertificateExpiry {
    private static final Duration NOTICE = Duration.ofDays(30);
    private static final Duration URGENT = Duration.ofDays(7);
    private static final String REMEDY = " Replace the certificates: see docs/operating/security.md.";

    private final Map<String, Instant> ends;
    private final Instant started;

    /** @param ends as {@link Credentials#expiries} gives them */
    CertificateExpiry(Map<String, Instant> ends, Instant started) {
        this.ends = new TreeMap<>(ends);
        this.started = started;
    }

    /** Itself, unless the certificates have been replaced by ones with these ends. */
    CertificateExpiry following(Map<String, Instant> latest, Instant now) {
        return ends.equals(latest) ? this : new CertificateExpiry(latest, now);
    }

    /** By the name of each certificate. It is negative for one that has expired. */
    Map<String, Duration> left(Instant now) {
        Map<String, Duration> left = new TreeMap<>();
        ends.forEach((name, end) -> left.put(name, Duration.between(now, end)));
        return left;
    }

    /** Their texts change once a day, so a log that tells of each change gives a daily reminder. */
    List<HostWarning> warnings(Instant now) {
        List<HostWarning> warnings = new ArrayList<>();
        ends.forEach((name, end) -> {
            Duration left = Duration.between(now, end);
            if (left.compareTo(NOTICE) > 0) return;
            String subject = "The " + name + "'s certificate ";
            if (left.isNegative()) warnings.add(new HostWarning(true, subject + "expired at " + end + "." + REMEDY));
            else
                warnings.add(new HostWarning(
                        isUrgent(left, now), subject + "expires at " + end + ", within " + days(left) + "." + REMEDY));
        });
        return warnings;
    }

    /** One that is made to last only days is no problem from its first second, but once half of its time here is gone. */
    private boolean isUrgent(Duration left, Instant now) {
        return left.compareTo(URGENT) < 0 && left.compareTo(Duration.between(started, now)) < 0;
    }

    private static String days(Duration left) {
        return left.toDays() == 0 ? "a day" : left.toDays() + 1 + " days";
    }
}
