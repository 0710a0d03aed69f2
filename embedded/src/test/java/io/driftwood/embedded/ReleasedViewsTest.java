package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.backup.views.ViewSettings;
import io.driftwood.client.HeapView;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Options;
import io.driftwood.server.views.ViewServer;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The directories in golden/views are those of releases' view servers. */
class ReleasedViewsTest {
    private static final Duration SOON = Duration.ofMillis(1);

    @ParameterizedTest
    @CsvSource("protocol-11, local-9fa0af4c-01f4-458a-98e8-5b8293682a34, 2027-01-10T14:31:02.440Z")
    void aViewThatWasKeptIsServedHoweverOld(String sample, String cluster, Instant kept, @TempDir Path scratch)
            throws IOException {
        Path data = copy(Path.of("../golden/views", sample), scratch.resolve("data"));
        try (ViewServer server = ViewServer.start(
                new Address("127.0.0.1", 0),
                Credentials.NONE,
                data,
                cluster,
                _ -> {
                    throw new AssertionError("no view was asked for");
                },
                diskBytes -> new ViewSettings(Duration.ZERO, Duration.ZERO, SOON, SOON, diskBytes, 16 << 20))) {
            HeapViews views = HeapViews.at(
                    Options.seeds(cluster + "@127.0.0.1:" + server.port()).deadline(Duration.ofMinutes(1)));
            assertEquals(List.of(kept), views.list());
            try (HeapView view = views.open(kept)) {
                OpenBackupTest.checkLedger(view.heap());
            }
        }
    }

    private static Path copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) Files.copy(path, to.resolve(from.relativize(path)));
        }
        return to;
    }
}
