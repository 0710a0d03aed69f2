package io.driftwood.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.testing.Syncs;
import io.driftwood.transport.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificatesTest {
    @Test
    void theyAreGoodWhateverAClockSays(@TempDir Path directory) throws IOException, CertificateException {
        Certificates.make(directory, Certificates.FOR_EVER);
        for (String name : List.of(Credentials.AUTHORITY_FILE, Credentials.CERTIFICATE_FILE)) {
            try (var in =
                    Files.newInputStream(directory.resolve(Certificates.NODE).resolve(name))) {
                var certificate = (X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(in);
                certificate.checkValidity(Date.from(Instant.EPOCH));
                certificate.checkValidity(Date.from(Instant.parse("2262-01-01T00:00:00Z")));
            }
        }
    }

    @Test
    void nobodyElseCanReadOrChangeCredentials(@TempDir Path directory) throws IOException {
        Certificates.make(directory, Duration.ofDays(1));
        try (var files = Files.walk(directory)) {
            for (Path file : files.skip(1).toList()) {
                String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
                assertEquals("------", permissions.substring(3), file.toString());
            }
        }
    }

    @Test
    void everyFileAndEveryDirectoryThatNamesOneIsSynced(@TempDir Path top) throws IOException {
        List<Path> synced = Syncs.during(() -> Certificates.make(top.resolve("new/credentials"), Duration.ofDays(1)));
        try (var paths = Files.walk(top)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                int contents = synced.indexOf(Path.of(path + ".draft"));
                assertTrue(contents >= 0 && contents < synced.lastIndexOf(path.getParent()), path + " in " + synced);
            }
        }
        assertTrue(synced.containsAll(List.of(top, top.resolve("new"), top.resolve("new/credentials"))));
    }
}
