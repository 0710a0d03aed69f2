package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Scope;
import io.driftwood.system.Commands;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** R8 with real processes: a file that can't be opened is not damage, and a damaged one is not thrown away. */
class ReadErrorsTest extends ClusterCase {

    private static final String UNREADABLE = "can't read its disk";

    @Test
    void noFileOpensOnAnyNodeAsTheClusterStarts() throws Exception {
        LocalCluster cluster = start(plan(3));
        Driftwood heap = connect();
        AckedObjects writes = closing(new AckedObjects(heap)).start();
        fill(heap, 100); // so that each node is still loading well after it has recovered
        writes.stop();
        cluster.killAll();
        for (int node = 1; node <= 3; node++) {
            int from = log(node).length();
            cluster.start(node);
            awaitLog(node, from, "is node");
            hideFiles(node);
        }
        Thread.sleep(2000);
        for (int node = 1; node <= 3; node++) restoreFiles(node);
        writes.verify(connect());
        for (int node = 1; node <= 3; node++) assertFalse(log(node).contains("is set aside"), log(node));
        assumeTrue((log(1) + log(2) + log(3)).contains("can't be read"), "every node had loaded before its files went");
    }

    @Test
    void noFileOpensOnTwoNodesWhileTheThirdCatchesUp() throws Exception {
        LocalCluster cluster = start(plan(3));
        Driftwood heap = connect();
        AckedObjects writes = closing(new AckedObjects(heap)).start();
        cluster.kill(3);
        writes.awaitProgress();
        fill(heap, 20); // more than a node keeps in memory
        writes.stop();

        for (int node = 1; node <= 2; node++) hideFiles(node);
        cluster.start(3);
        cluster.await(
                "say why", PATIENCE, status -> status.problems().stream().anyMatch(each -> each.contains(UNREADABLE)));
        for (int node = 1; node <= 2; node++) restoreFiles(node);

        awaitMembersAgree();
        writes.verify(connect());
        for (int node = 1; node <= 3; node++) assertFalse(log(node).contains("is set aside"), log(node));
        cluster.await("get well", PATIENCE, status -> status.problems().isEmpty());
    }

    @Test
    void copiesThatAreAllDamagedAreKeptAndCanBeMended() throws Exception {
        LocalCluster cluster = start(plan(3));
        AckedObjects writes = closing(new AckedObjects(connect())).start();
        writes.stop();
        awaitMembersAgree();
        cluster.killAll();
        List<List<Path>> before = List.of(files(1), files(2), files(3));
        for (int node = 1; node <= 3; node++) {
            flipBitInLog(node);
            cluster.start(node);
        }
        for (int node = 1; node <= 3; node++) awaitLog(node, 0, "these files are kept");
        cluster.await(
                "say why", PATIENCE, status -> status.problems().stream().anyMatch(each -> each.contains("is kept")));

        cluster.killAll();
        for (int node = 1; node <= 3; node++) {
            for (Path file : files(node)) if (!before.get(node - 1).contains(file)) Files.delete(file);
            assertEquals(before.get(node - 1), files(node));
            flipBitInLog(node);
            cluster.start(node);
        }
        // Each has lost what it wrote after the damage was found, so the manual's last step is needed.
        cluster.await(
                "ask for an operator",
                PATIENCE,
                status -> status.problems().stream()
                                .filter(each -> each.contains("only an operator"))
                                .count()
                        == 3 * 4);
        String where = " --dir cluster";
        var driftwood = new Commands(directory());
        driftwood.fails("recover 0 --force" + where, "driftwood salvage");
        driftwood.succeeds("salvage --cluster mended --force --accept-loss 0,1,2,3" + where, "is now 'mended'");
        writes.verify(connect());
    }

    private void flipBitInLog(int node) throws IOException {
        try (var file =
                new RandomAccessFile(cluster().data(node).resolve("log-1").toFile(), "rw")) {
            file.seek(20 * 4096 + 60);
            int sound = file.read();
            file.seek(20 * 4096 + 60);
            file.write(sound ^ 1);
        }
    }

    private List<Path> files(int node) throws IOException {
        try (Stream<Path> files = Files.list(cluster().data(node))) {
            return files.sorted().toList();
        }
    }

    /** Files that are open stay so, and no other opens. A limit on descriptors would also stop classes from loading. */
    private void hideFiles(int node) throws IOException {
        Files.move(cluster().data(node), directory().resolve("hidden-" + node));
    }

    private void restoreFiles(int node) throws IOException {
        Files.move(directory().resolve("hidden-" + node), cluster().data(node));
    }

    private static void fill(Driftwood heap, int megabytes) {
        try (Scope scope = heap.scope(PATIENCE)) {
            Place place = Place.onShard(shardsOf(heap).getFirst());
            for (int i = 0; i < megabytes; i++)
                scope.replaceRoot("page-" + i, scope.allocate(place, Draft.of().bytes(new byte[1 << 20])));
        }
    }

    private String log(int node) {
        try {
            return logOf(node);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void awaitLog(int node, int from, String text) {
        await("node " + node + " to log '" + text + "'", () -> log(node).indexOf(text, from) >= 0);
    }
}
