package io.driftwood.server;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.transport.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Provider;
import java.security.Security;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Up to Java 21, a runtime that jlink has made lacks elliptic curves unless they were asked for. */
@Isolated
class SmallRuntimeTest {
    @Test
    void theErrorNamesTheMissingModule(@TempDir Path directory) throws IOException {
        Certificates.make(directory, Certificates.FOR_EVER);
        Provider curves = Security.getProvider("SunEC");
        int position = List.of(Security.getProviders()).indexOf(curves) + 1;
        Security.removeProvider(curves.getName());
        try {
            var refusal = assertThrows(
                    IllegalArgumentException.class, () -> Credentials.ofToken(directory.resolve(Certificates.PROGRAM)));
            assertTrue(String.valueOf(refusal.getMessage()).contains("jdk.crypto.ec"), refusal.getMessage());
        } finally {
            Security.insertProviderAt(curves, position);
        }
    }
}
