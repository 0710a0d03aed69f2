package io.driftwood.system.processes;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.admin.local.LocalViewServer;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapView;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Options;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.system.Commands;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** {@code driftwood views}, as an operator meets it. */
class ViewServerTest extends ClusterCase {
    private Commands driftwood() {
        return new Commands(directory());
    }

    @Test
    void aSecuredLocalClusterServesViewsToItsProgramsAloneAndKeepsThemThroughARestart() throws IOException {
        Path home = directory().resolve("cluster");
        closing(() -> {
            new LocalViewServer(home).kill();
            LocalCluster.stopAll(home);
        });
        String up = "cluster up --dir cluster --memory 1g --port " + lowestPort();
        driftwood().succeeds(up + " --tls --views", "Views:");
        Path program = home.resolve("credentials/program");
        Options server =
                Options.seeds(Files.readString(home.resolve("views/address")).strip());
        HeapViews views = HeapViews.at(server.credentials(program).deadline(PATIENCE));
        try (Driftwood heap = Driftwood.connect(ClusterOptions.options(ClusterOptions.readSeeds(home), program));
                Scope scope = heap.scope(PATIENCE)) {
            scope.setRoot("answer", scope.allocate(Draft.of().longs(42)));
        }
        Instant kept = Instant.parse(driftwood()
                .succeeds("views take --keep --dir cluster")
                .lines()
                .filter(line -> line.endsWith("Z"))
                .findFirst()
                .orElseThrow());
        driftwood().succeeds("status --dir cluster", kept.toString(), "until dropped");
        try (InputStream in = URI.create("http://127.0.0.1:" + (lowestPort() + 7) + "/metrics")
                .toURL()
                .openStream()) {
            String metrics = new String(in.readAllBytes(), StandardCharsets.UTF_8);
            for (String name : List.of("latest_age_seconds ", "stored ", "taken_total ", "failing 0"))
                assertTrue(metrics.contains("\ndriftwood_views_" + name), metrics);
        }
        String foreign =
                " --views " + Files.readString(home.resolve("views/address")).strip()
                        + " --credentials cluster/credentials/operator";
        driftwood().fails("views drop " + kept + " --seeds other@127.0.0.1:" + lowestPort() + foreign, "not 'other'");
        assertThrows(BadArgumentException.class, () -> HeapViews.at(server).latest());
        String authority = Files.readString(program.resolve("ca.pem"));
        assertThrows(
                BadArgumentException.class,
                () -> HeapViews.at(server.credentials(authority, "0".repeat(64)))
                        .latest());
        assertThrows(BadArgumentException.class, () -> views.drop(kept));
        driftwood().fails("views serve --dir cluster --data other", "could read the whole heap");

        driftwood().succeeds("cluster down --dir cluster", "Stopped the view server");
        driftwood().fails("views list --dir cluster", "no view server answers");
        driftwood()
                .fails("views serve --seeds other@127.0.0.1:1 --data cluster/views/data", "has views of the cluster");
        driftwood().succeeds(up, "Views:");
        driftwood().succeeds("views list --dir cluster", kept.toString(), "until dropped");
        try (HeapView view = views.open(kept);
                Scope scope = view.heap().scope()) {
            assertEquals(42, scope.getLong(requireNonNull(scope.getRoot("answer")), 0));
        }
        driftwood().fails("views drop --dir cluster yesterday", "not an instant");
        driftwood().succeeds("views drop --dir cluster " + kept);
        assertFalse(views.list().contains(kept));
    }

    /** V7. */
    @Test
    void aServerThatIsFullOrStandsStillHoldsUpNoWriterCollectorOrBackup() {
        start(plan(3)).awaitSettled(PATIENCE);
        var server = new LocalViewServer(directory().resolve("cluster"));
        closing(server::kill);
        int port = Integer.parseInt(cluster().address(4).replaceFirst(".*:", ""));
        Driftwood heap = connect();
        Scope scope = closing(heap.scope(PATIENCE));
        Ref big = scope.allocate(Draft.of().longs(0).bytes(new byte[1 << 20]));
        scope.setRoot("big", big);
        cluster().await("report its size", PATIENCE, status -> status.bytes() >= 1 << 20);

        HeapViews views = HeapViews.at(
                Options.seeds(server.start(port, "--disk=500k", "--gap=0s")).deadline(PATIENCE));
        RefusedException full = assertThrows(RefusedException.class, views::take);
        assertTrue(String.valueOf(full.getMessage()).contains("--disk"), full::toString);
        driftwood().succeeds("status --check --dir cluster", "could not be taken");
        server.kill();

        // It takes one view after another, so it is stopped in the middle of one, and a backup has to wait its turn.
        server.start(port, "--every=100ms", "--gap=100ms", "--keep=5s");
        await("a view", () -> !views.list().isEmpty());
        await("a copy", () -> views.status().isTaking());
        server.pause();
        var backup = CompletableFuture.runAsync(
                () -> driftwood().succeeds("backup --dir cluster --to monday"), Thread::startVirtualThread);
        long cycles = cluster().status().fullCycles();
        for (int i = 1; i <= 100; i++) scope.setLong(big, 0, i);
        cluster().await("collect", PATIENCE, status -> {
            cluster().operator().collect();
            return status.fullCycles() >= cycles + 2;
        });
        backup.join();
        server.resume();
        await("the next view", () -> {
            try (HeapView view = views.take();
                    Scope then = view.heap().scope()) {
                assertEquals(100, then.getLong(requireNonNull(then.getRoot("big")), 0));
                return true;
            } catch (RefusedException ofTheOneThatWasStopped) {
                return false;
            }
        });
    }
}
