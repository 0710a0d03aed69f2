package io.driftwood.system.processes;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.NoTicketException;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.system.Commands;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Backing up and restoring as docs/operating/backups.md says, and as it says not to. */
class RestoreTest extends ClusterCase {
    private Commands driftwood() {
        return new Commands(directory());
    }

    private Deployment deploy(int... numbers) throws IOException {
        Deployment nodes = closing(new Deployment(directory(), lowestPort()));
        nodes.start("old", numbers);
        driftwood().succeeds("init --cluster old --wait 90s --seeds " + nodes.seeds());
        nodes.awaitWell(numbers.length);
        return nodes;
    }

    /** A chain from a root through every shard, in place of the last. Each link has the value. */
    private static void write(Options options, long value) {
        try (Driftwood heap = Driftwood.connect(options);
                Scope scope = heap.scope(PATIENCE)) {
            Ref next = null;
            for (int shard : shardsOf(heap))
                next = scope.allocate(
                        Place.onShard(shard), Draft.of().longs(value).refs(next));
            scope.replaceRoot("orders", requireNonNull(next));
        }
    }

    private static void assertHolds(Options options, long value, int links) {
        try (Driftwood heap = Driftwood.connect(options);
                Scope scope = heap.scope(PATIENCE)) {
            long before = heap.operator().status().fullCycles();
            await("cycles", () -> {
                heap.operator().collect();
                return heap.operator().status().fullCycles() >= before + 3;
            });
            int found = 0;
            for (Ref at = scope.getRoot("orders");
                    at != null;
                    at = scope.read(at).getRef(0), found++)
                assertEquals(value, scope.read(at).getLong(0));
            assertEquals(links, found);
        }
    }

    private static byte[] issueTicket(Deployment nodes) {
        try (Driftwood heap = nodes.connect();
                Scope scope = heap.scope(PATIENCE)) {
            return scope.issueTicket(scope.allocate(Place.onShard(1), Draft.of().longs(7)), Duration.ofHours(1));
        }
    }

    /** Over whatever is there. */
    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Path target = to.resolve(from.relativize(file));
                if (Files.isDirectory(file)) Files.createDirectories(target);
                else Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private Path in(String folder, int node) {
        return directory().resolve(folder).resolve("node-" + node);
    }

    private void backUp(Deployment nodes, String folder, int... numbers) throws IOException {
        nodes.stop(numbers);
        for (int node : numbers) copy(nodes.data(node), in(folder, node));
    }

    private void putBack(Deployment nodes, String folder, int... numbers) throws IOException {
        for (int node : numbers) {
            LocalCluster.delete(nodes.data(node));
            copy(in(folder, node), nodes.data(node));
        }
    }

    @Test
    void aRestoredClusterRefusesTheNodesDisksAndProgramsOfLater() throws IOException {
        Deployment nodes = deploy(1, 2, 3, 4);
        write(nodes.options(), 1);
        byte[] saved = issueTicket(nodes);
        backUp(nodes, "monday", 1, 2, 3, 4);
        nodes.start("old", 1, 2, 3, 4, 5);
        nodes.awaitWell(5);
        write(nodes.options(), 2);
        byte[] undone = issueTicket(nodes);
        Driftwood forgotten = closing(nodes.connect());
        Scope held = forgotten.scope(Duration.ofSeconds(5));
        Ref order = requireNonNull(held.getRoot("orders"));
        backUp(nodes, "tuesday", 1, 2, 3, 4, 5);

        driftwood().succeeds("restore --from monday --to new --cluster new", nodes.address(4));
        putBack(nodes, "new", 1, 2, 3, 4);
        nodes.start("old", 5);
        nodes.start("new", 1, 2, 3, 4);
        nodes.awaitWell(4);
        nodes.awaitLog(5, "refuses it");
        assertHolds(nodes.options(), 1, 4);
        write(nodes.options(), 3);
        try (Driftwood heap = nodes.connect();
                Scope scope = heap.scope(PATIENCE)) {
            assertEquals(7, scope.read(scope.redeem(saved)).getLong(0));
            assertThrows(NoTicketException.class, () -> scope.redeem(undone));
        }
        assertThrows(DriftwoodException.class, () -> held.read(order));

        nodes.stop(3);
        putBack(nodes, "tuesday", 3);
        nodes.start("new", 3);
        assertNotEquals(0, nodes.awaitExit(3));
        nodes.awaitLog(3, "belongs to the cluster 'old'");
        LocalCluster.delete(nodes.data(3));
        nodes.start("new", 3);
        nodes.awaitWell(4);
        assertHolds(nodes.options(), 3, 4);
    }

    /** F9. A killed node leaves no seal, so only its machine's memory shows that these copies are old. */
    @Test
    void nodesThatAreStartedOnSnapshotsServeNothingAndTheirOwnDisksAndARestoreStillWork() throws IOException {
        Deployment nodes = deploy(1, 2, 3);
        write(nodes.options(), 1);
        backUp(nodes, "monday", 1, 2, 3);
        nodes.start("old", 1, 2, 3);
        nodes.awaitWell(3);
        snapshot(nodes, "noon");
        nodes.start("old", 1, 2, 3);
        nodes.awaitWell(3);
        write(nodes.options(), 2);
        snapshot(nodes, "latest");

        putBack(nodes, "noon", 1, 2, 3);
        nodes.start("old", 1, 2, 3);
        for (int node = 1; node <= 3; node++) nodes.awaitLog(node, "has gone back in time");
        assertThrows(
                RefusedException.class, () -> Driftwood.connect(nodes.options().connectTimeout(Duration.ofSeconds(5))));
        driftwood().succeeds("status --seeds " + nodes.seeds(), "only an operator can make it go on");
        nodes.kill(1, 2, 3);

        driftwood().succeeds("restore --from monday --to new --cluster new");
        putBack(nodes, "new", 1, 2, 3);
        for (int start = 0; start < 2; start++) {
            nodes.start("new", 1, 2, 3);
            nodes.awaitWell(3);
            assertHolds(nodes.options(), 1, 3);
            nodes.kill(1, 2, 3);
        }

        putBack(nodes, "latest", 1, 2, 3);
        nodes.start("old", 1, 2, 3);
        nodes.awaitWell(3);
        assertHolds(nodes.options(), 2, 3);
    }

    private void snapshot(Deployment nodes, String folder) throws IOException {
        nodes.kill(1, 2, 3);
        for (int node = 1; node <= 3; node++) copy(nodes.data(node), in(folder, node));
    }

    @Test
    void whatIsPartialOrMixedIsRefusedAndNothingIsHarmed() throws IOException {
        Deployment nodes = deploy(1, 2, 3);
        write(nodes.options(), 1);
        backUp(nodes, "monday", 1, 2, 3);
        nodes.start("old", 1, 2, 3);
        nodes.awaitWell(3);
        write(nodes.options(), 2);
        copy(nodes.data(1), in("running", 1));
        backUp(nodes, "tuesday", 1, 2, 3);
        refusesBadBackups(nodes);

        driftwood().succeeds("restore --from monday --to new --cluster new");
        for (String folder : List.of("monday", "new")) {
            copy(in(folder, 1), nodes.data(1));
            nodes.start(folder.equals("new") ? "new" : "old", 1);
            assertNotEquals(0, nodes.awaitExit(1));
            nodes.awaitLog(1, "is from another time");
        }

        putBack(nodes, "monday", 1, 2, 3);
        nodes.start("old", 1, 2, 3);
        nodes.awaitLog(1, "put back from a copy");
        driftwood().succeeds("status --seeds " + nodes.seeds(), "driftwood restore");
        nodes.stop(1, 2, 3);

        putBack(nodes, "new", 1, 2, 3);
        nodes.start("new", 1, 2, 3);
        nodes.awaitWell(3);
        assertHolds(nodes.options(), 1, 3);

        backUp(nodes, "wednesday", 1);
        putBack(nodes, "wednesday", 1);
        nodes.start("new", 1);
        await("one copy to be accepted", () -> nodes.log(1).contains("is node 1"));
    }

    @Test
    void aCopyThatIsIncompleteStaysSoThoughANodeHasBeenStartedOnIt() throws IOException {
        Deployment nodes = deploy(1, 2, 3);
        backUp(nodes, "monday", 1, 2, 3);
        putBack(nodes, "monday", 1);
        for (String file : List.of("head.0", "head.1", "end-0", "end-1"))
            Files.delete(nodes.data(1).resolve("record-" + file));
        for (int start = 0; start < 2; start++) {
            nodes.start("old", 1);
            nodes.awaitLog(1, "put back from a copy");
            nodes.stop(1);
        }
        LocalCluster.delete(in("monday", 1));
        copy(nodes.data(1), in("monday", 1));
        driftwood().fails("restore --from monday", "incomplete");
    }

    /**
     * To open a named pipe blocks, as a disk that hangs does. If the scrubber opens it too, the write fails and its retry hangs.
     * The status then names the failure in place of the stall.
     */
    @Test
    void aNodeWhoseDiskHangsEndsWhenItIsToldToAndLeavesNoSeal() throws Exception {
        Deployment nodes = deploy(1, 2, 3);
        Path pipe = directory().resolve("pipe");
        makePipe(pipe);
        Files.move(pipe, nodes.data(1).resolve("record-end-0"), StandardCopyOption.ATOMIC_MOVE);
        try (Driftwood heap = nodes.connect()) {
            await("the disk to hang", () -> {
                heap.operator().collect();
                return heap.operator().status().problems().toString().contains("because it can't write");
            });
        }
        nodes.stop(1);
        assertEquals(70, nodes.awaitExit(1));
        assertFalse(Files.exists(nodes.data(1).resolve("stopped")));
    }

    @Test
    void oneWhoseOutputHangsStopsCleanly() throws Exception {
        Deployment nodes = closing(new Deployment(directory(), lowestPort()));
        makePipe(nodes.logFile(1));
        try (var pipe = FileChannel.open(nodes.logFile(1), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            nodes.start("old", 1, 2, 3);
            driftwood().succeeds("init --cluster old --wait 90s --seeds " + nodes.seeds());
            nodes.awaitWell(3);
            // It fills the pipe, which nobody reads, and ends when that is closed.
            var filling = new FutureTask<>(() -> pipe.write(ByteBuffer.allocate(4 << 20)));
            Thread.ofPlatform().daemon().start(filling);
            assertThrows(TimeoutException.class, () -> filling.get(2, TimeUnit.SECONDS));
            nodes.stop(1);
            assertEquals(0, nodes.awaitExit(1));
        }
    }

    private static void makePipe(Path path) throws IOException, InterruptedException {
        assertEquals(0, new ProcessBuilder("mkfifo", path.toString()).start().waitFor());
    }

    private void refusesBadBackups(Deployment nodes) throws IOException {
        String into = " --to new --cluster new";
        driftwood().succeeds("restore --from monday", "can be restored");
        driftwood().fails("restore --from monday --to new --cluster old", "that of the backup");
        driftwood().fails("restore --from monday --to tuesday --cluster new", "not empty");
        driftwood().fails("restore --from running" + into, "may have been running");
        for (int node = 1; node <= 2; node++) copy(in("monday", node), in("bad", node));
        driftwood().fails("restore --from bad" + into, "partial", "--without " + nodes.address(3));
        copy(in("tuesday", 3), in("bad", 3));
        driftwood().fails("restore --from bad" + into, "mixed");
        copy(in("monday", 3), in("bad", 3));
        driftwood().fails("restore --from bad" + into, "from another time");
        LocalCluster.delete(in("bad", 3));
        copy(in("monday", 3), in("bad", 3));
        Files.delete(in("bad", 3).resolve("log-1"));
        driftwood().fails("restore --from bad" + into, "lacks log-1");
        assertFalse(Files.exists(directory().resolve("new")));
    }

    @Test
    void aLocalClusterIsRestoredFromACopyOfItsDirectory() throws IOException {
        LocalCluster first = start(plan(3).tls(true));
        write(first.options().connectTimeout(PATIENCE), 1);
        for (int node = 1; node <= 3; node++) first.stop(node);
        copy(directory().resolve("cluster"), directory().resolve("backup"));
        driftwood().succeeds("restore --from backup --to new --cluster new", "cluster up --dir new");
        closing(() -> LocalCluster.stopAll(directory().resolve("new")));
        driftwood().succeeds("cluster up --dir new --memory 1g", "Credentials");
        Options restored = Options.seeds(first.seeds()).cluster("new").connectTimeout(PATIENCE);
        assertHolds(restored.credentials(Objects.requireNonNull(first.programCredentials())), 1, 3);
    }
}
