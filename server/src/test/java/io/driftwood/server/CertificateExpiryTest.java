package io.driftwood.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.transport.CertificateLife;
import io.driftwood.transport.Credentials;
import io.driftwood.wire.HostWarning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateExpiryTest {
    private static final Instant END = Instant.parse("2030-06-01T00:00:00Z");

    private static Instant hoursBefore(long hours) {
        return END.minus(Duration.ofHours(hours));
    }

    @Test
    void itIsANoticeForAMonthAProblemForAWeekAndThenSaidToHaveExpired() {
        for (String name : List.of("node", "authority")) {
            var expiry = new CertificateExpiry(Map.of(name, new CertificateLife(hoursBefore(9000), END)));
            assertEquals(List.of(), expiry.warnings(hoursBefore(31 * 24)));
            HostWarning early = expiry.warnings(hoursBefore(29 * 24 + 1)).getFirst();
            assertFalse(early.isProblem());
            assertTrue(
                    early.text().startsWith("The " + name + "'s certificate expires at " + END + ", within 30 days"));
            assertTrue(expiry.warnings(hoursBefore(6 * 24)).getFirst().isProblem());
            HostWarning late = expiry.warnings(hoursBefore(-1)).getFirst();
            assertTrue(late.isProblem() && late.text().contains("expired at " + END), late.text());
            assertEquals(Map.of(name, Duration.ofHours(-1)), expiry.left(hoursBefore(-1)));
        }
    }

    @Test
    void aShortOneIsAProblemOnceHalfOfItsTimeIsGone() {
        var expiry = new CertificateExpiry(Map.of("node", new CertificateLife(hoursBefore(24), END)));
        assertFalse(expiry.warnings(hoursBefore(13)).getFirst().isProblem());
        assertTrue(expiry.warnings(hoursBefore(11)).getFirst().isProblem());
    }

    @Test
    void aNodeThatStartsLateInACertificatesLifeKnowsHowMuchIsGone(@TempDir Path top) throws IOException {
        Certificates.make(top, Duration.ofDays(2));
        Map<String, CertificateLife> lives =
                Credentials.ofNode(top.resolve("node")).expiries();
        for (int hours : new int[] {0, 23, 25, 47}) {
            List<HostWarning> warnings =
                    new CertificateExpiry(lives).warnings(Instant.now().plus(Duration.ofHours(hours)));
            assertEquals(
                    List.of(hours > 24, hours > 24),
                    warnings.stream().map(HostWarning::isProblem).toList());
        }
    }

    @Test
    void anOldAuthorityThatIsKeptBesideTheNewOneRaisesNoAlarm(@TempDir Path top) throws IOException {
        Certificates.make(top.resolve("old"), Duration.ofDays(1));
        Certificates.make(top.resolve("new"), Duration.ofDays(100));
        String both =
                "# old\r\n" + Files.readString(top.resolve("old/node/ca.pem")).strip() + "\uFEFF"
                        + Files.readString(top.resolve("new/node/ca.pem")).replace("\n", "\r\n") + "# the end";
        for (String set : List.of("old", "new")) {
            Files.writeString(top.resolve(set + "/node/ca.pem"), both);
            Map<String, CertificateLife> ends =
                    Credentials.ofNode(top.resolve(set + "/node")).expiries();
            assertEquals(Set.of("node", "authority"), ends.keySet());
            Instant now = Instant.now();
            assertEquals(
                    set.equals("old") ? 2 : 0,
                    new CertificateExpiry(ends).warnings(now).size());
        }
    }
}
