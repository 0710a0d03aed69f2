package io.driftwood.server;

import io.driftwood.transport.CertificateLife;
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

    private final Map<String, CertificateLife> lives;

    /** @param lives as {@link Credentials#expiries} gives them */
    CertificateExpiry(Map<String, CertificateLife> lives) {
        this.lives = new TreeMap<>(lives);
    }

    /** By the name of each certificate. It is negative for one that has expired. */
    Map<String, Duration> left(Instant now) {
        Map<String, Duration> left = new TreeMap<>();
        lives.forEach((name, life) -> left.put(name, Duration.between(now, life.end())));
        return left;
    }

    /** Their texts change once a day, so a log that tells of each change gives a daily reminder. */
    List<HostWarning> warnings(Instant now) {
        List<HostWarning> warnings = new ArrayList<>();
        lives.forEach((name, life) -> {
            Instant end = life.end();
            Duration left = Duration.between(now, end);
            if (left.compareTo(NOTICE) > 0) return;
            String subject = "The " + name + "'s certificate ";
            if (left.isNegative()) warnings.add(new HostWarning(true, subject + "expired at " + end + "." + REMEDY));
            else
                warnings.add(new HostWarning(
                        isUrgent(left, Duration.between(life.issued(), now)),
                        subject + "expires at " + end + ", within " + days(left) + "." + REMEDY));
        });
        return warnings;
    }

    /** One that is made to last only days is no problem from its first second, but once half of its life is gone. */
    private static boolean isUrgent(Duration left, Duration age) {
        return left.compareTo(URGENT) < 0 && left.compareTo(age) < 0;
    }

    private static String days(Duration left) {
        return left.toDays() == 0 ? "a day" : left.toDays() + 1 + " days";
    }
}
