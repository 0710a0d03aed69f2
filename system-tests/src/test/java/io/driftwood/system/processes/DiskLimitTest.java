package io.driftwood.system.processes;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Place;
import io.driftwood.client.Scope;
import io.driftwood.wire.ClusterStatus;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** S8 and S9 with real processes. */
class DiskLimitTest extends ClusterCase {
    private static final long DISK_BYTES = 128 << 20;
    private static final int PAGE_BYTES = 128 << 10;
    private static final int PAGES_PER_MB = (1 << 20) / PAGE_BYTES;

    private long mostBytes;

    @Test
    void nodesKeepWithinTheirSettingAndSayWhenObjectsOutgrowIt() throws Exception {
        LocalCluster cluster = start(plan(3).nodeOptions("--disk=" + DISK_BYTES));
        assertTrue(logOf(1).contains("too little disk"), logOf(1));
        Driftwood heap = connect();
        AckedObjects writes = closing(new AckedObjects(heap)).start();
        store(heap, 0, 30);
        churn(heap, 200);
        cluster.kill(3);
        churn(heap, 100); // so that it needs whole copies, beside those that it has
        cluster.start(3);
        churn(heap, 100);
        writes.verify(connect());
        awaitMembersAgree();

        store(heap, 30, 40);
        cluster.await("warn", PATIENCE, DiskLimitTest::blamesTheDisk);
        assertThrows(HeapFullException.class, () -> store(heap, 40, 64));
        assertTrue(blamesTheDisk(cluster.status()));

        try (Scope scope = heap.scope(PATIENCE)) {
            for (int page = 0; page < 64 * PAGES_PER_MB; page++) scope.setRoot("page-" + page, null);
        }
        churn(heap, 50);
        assertTrue(mostBytes > DISK_BYTES / 2 && mostBytes <= DISK_BYTES, "the files took " + mostBytes);
        for (var node : cluster.status().nodes())
            assertEquals(DISK_BYTES, node.disk().limitBytes());
    }

    @Test
    void nodesGetOutOfDisksThatSomethingElseHasFilled() throws Exception {
        List<Path> disks = new ArrayList<>();
        try {
            for (int node = 1; node <= 3; node++) {
                Path disk = Files.createDirectories(directory().resolve("cluster/node-" + node + "/data"));
                assumeTrue(
                        succeeds("mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", disk.toString()),
                        "no right to mount");
                disks.add(disk);
            }
            LocalCluster cluster = start(plan(3));
            Driftwood heap = connect();
            AckedObjects writes = closing(new AckedObjects(heap)).start();
            store(heap, 0, 30);
            await(
                    "each node's reserve",
                    () -> disks.stream()
                            .allMatch(disk -> disk.resolve("reserve").toFile().length() > 32 << 20));

            for (Path disk : disks) fill(disk);
            churn(heap, 200);
            writes.stop();
            cluster.killAll();
            for (int node = 1; node <= 3; node++) cluster.start(node);
            writes.start();
            churn(heap, 200);
            writes.verify(connect());
            awaitMembersAgree();
            for (int node = 1; node <= 3; node++) assertFalse(logOf(node).contains("is set aside"), logOf(node));
        } finally {
            for (Path disk : disks) succeeds("umount", "--lazy", disk.toString());
        }
    }

    private static boolean blamesTheDisk(ClusterStatus status) {
        return status.problems().stream().anyMatch(problem -> problem.startsWith("The disk of node"));
    }

    /** Adds live data, from one megabyte up to another. */
    private void store(Driftwood heap, int from, int to) {
        for (int page = from * PAGES_PER_MB; page < to * PAGES_PER_MB; page++) put(heap, "page-" + page, page);
    }

    /** Logs so many megabytes, and keeps next to none. */
    private void churn(Driftwood heap, int megabytes) {
        for (int page = 0; page < megabytes * PAGES_PER_MB; page++) {
            int number = page;
            insist(() -> put(heap, "scratch", number));
        }
    }

    private void put(Driftwood heap, String root, int number) {
        List<Integer> shards = shardsOf(heap);
        try (Scope scope = heap.scope(PATIENCE)) {
            Place place = Place.onShard(shards.get(number % shards.size()));
            scope.replaceRoot(root, scope.allocate(place, Draft.of().bytes(solid(PAGE_BYTES - 256))));
        }
        File[] files = requireNonNull(cluster().data(number % 3 + 1).toFile().listFiles());
        mostBytes =
                Math.max(mostBytes, Arrays.stream(files).mapToLong(File::length).sum());
    }

    private static void fill(Path disk) throws IOException {
        try (OutputStream out = Files.newOutputStream(
                Files.createDirectory(disk.resolve("other")).resolve("filler"))) {
            while (true) out.write(new byte[1 << 20]);
        } catch (IOException full) {
            if (!String.valueOf(full.getMessage()).contains("No space")) throw full;
        }
    }

    private static boolean succeeds(String... command) throws InterruptedException {
        try {
            return new ProcessBuilder(command).start().waitFor() == 0;
        } catch (IOException noSuchCommand) {
            return false;
        }
    }

    /** Zeros would take next to no room on the disk. */
    private static byte[] solid(int length) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) 1);
        return bytes;
    }
}
