package io.driftwood.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificatesTest {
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
}
