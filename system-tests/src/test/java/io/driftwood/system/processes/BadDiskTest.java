package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BadDiskTest extends ClusterCase {
    static final int IN_A_LOGS_FIRST_BATCH = 2 * 4096 + 60;
    private static final Path PRLIMIT = Path.of("/usr/bin/prlimit");

    @Test
    void aCorruptLogIsReportedAndRepaired() throws IOException {
        start(plan(3));
        corruptAndRepair(closing(new AckedObjects(connect())).start(), "log-", IN_A_LOGS_FIRST_BATCH);
    }

    @Test
    void aCorruptCheckpointIsReportedAndRepaired() throws IOException {
        start(plan(3));
        Driftwood heap = connect();
        AckedObjects ledger = closing(new AckedObjects(heap)).start();
        try (Scope scope = heap.scope(PATIENCE)) {
            Ref page = scope.allocate(Place.onShard(shardsOf(heap).getFirst()), Draft.of(0, 0, 0, 1));
            scope.setRoot("page", page);
            // A second file is begun only after the first has become current.
            while (files(cluster().data(1), "checkpoint-").stream()
                            .filter(file -> file.toFile().length() > 1 << 19)
                            .count()
                    < 2) {
                for (int i = 0; i < 10; i++) scope.setBytes(page, 0, new byte[1 << 20]);
            }
        }
        corruptAndRepair(ledger, "checkpoint-", 24);
    }

    static void corrupt(Path data, String prefix, int offset) throws IOException {
        for (Path file : files(data, prefix)) {
            try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
                bytes.seek(offset);
                int sound = bytes.read();
                bytes.seek(offset);
                bytes.write(~sound);
            }
        }
    }

    private void corruptAndRepair(AckedObjects ledger, String prefix, int offset) throws IOException {
        cluster().kill(1);
        corrupt(cluster().data(1), prefix, offset);
        cluster().start(1);
        cluster().awaitSettled(PATIENCE);
        assertTrue(logOf(1).matches("(?s).*" + prefix + "\\d+ is corrupt.*"), logOf(1));
        cluster().kill(2); // from here on every write needs the repaired node
        ledger.awaitProgress();
        ledger.verify(connect());
        cluster().start(2);
        awaitMembersAgree();
    }

    private static List<Path> files(Path data, String prefix) throws IOException {
        try (Stream<Path> files = Files.list(data)) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .toList();
        }
    }

    /** A limit on the size of the node's files stands in for a full disk, because it needs no privileges. */
    @Test
    void aNodeThatCannotWriteSaysWhyAndAcknowledgesNothing() throws Exception {
        assumeTrue(Files.isExecutable(PRLIMIT));
        LocalCluster cluster = start(plan(3));
        Driftwood heap = connect();
        AckedObjects ledger = closing(new AckedObjects(heap)).start();
        Scope scope = closing(heap.scope(Duration.ofSeconds(3)));
        Ref counter = scope.allocate(Place.onNode(1), Draft.of().longs(0));

        limitFiles(1, "65536");
        cluster.await(
                "say why",
                PATIENCE,
                status -> status.problems().stream().anyMatch(problem -> problem.contains("File too large")));
        assertTrue(logOf(1).contains("File too large"));
        ledger.awaitProgress(); // on the other two
        ledger.stop();

        cluster.pause(2);
        var failure = assertThrows(DriftwoodException.class, () -> scope.getAndAdd(counter, 0, 1));
        assertTrue(
                failure instanceof RefusedException || failure instanceof OutcomeUnknownException, failure::toString);

        limitFiles(1, "unlimited");
        ledger.start(); // with node 2 still paused, so on the disk that was full
        boolean added = failure instanceof OutcomeUnknownException unknown && tookEffect(unknown);
        assertEquals(added ? 1 : 0, scope.getLong(counter, 0));
        cluster.resume(2);
        ledger.verify(connect());
        cluster.await("get well", PATIENCE, status -> status.problems().isEmpty());
    }

    private void limitFiles(int number, String bytes) throws IOException, InterruptedException {
        var command = List.of(PRLIMIT.toString(), "--pid=" + cluster().pid(number), "--fsize=" + bytes + ":");
        assertEquals(0, new ProcessBuilder(command).start().waitFor());
    }
}
