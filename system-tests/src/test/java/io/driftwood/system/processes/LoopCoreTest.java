package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.driftwood.admin.local.LocalCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A node knows the JVM's threads only by name, and would not notice if a new JDK renamed them. */
@EnabledOnOs(OS.LINUX)
class LoopCoreTest extends ClusterCase {
    private static final Path SELF = Path.of("/proc/self");

    private record Placement(String cores, int niceness) {}

    @Test
    void eachThreadHasItsCoreAndItsNiceness() throws IOException, InterruptedException {
        Placement ours = placement(SELF);
        // The first and the last of a list such as "0-3,8".
        List<String> bounds =
                Pattern.compile("[-,]").splitAsStream(ours.cores()).toList();
        assumeTrue(bounds.size() > 1 && ours.niceness() == 0);
        String loop = bounds.getFirst();
        String other = bounds.getLast();
        LocalCluster cluster = start(plan(3).cores(number -> number == 1 ? loop + "," + other : "", true));
        Map<String, Placement> expected = new TreeMap<>(Map.of(
                "driftwood-node", new Placement(loop, 0),
                "VM Thread", new Placement(loop, 0),
                "ZDirector", new Placement(loop, 0),
                "ZDriverMinor", new Placement(loop, 0),
                "ZDriverMajor", new Placement(loop, 0),
                "disk-log", new Placement(other, 0),
                "right-of-way", new Placement(other, 0),
                "ZWorkerYoung#0", new Placement(other, 3),
                "C1 CompilerThre", new Placement(other, 0),
                "C2 CompilerThre", new Placement(other, 3)));
        awaitPlacements(cluster, expected);
        expected.put("C2 CompilerThre", new Placement(other, 10));
        awaitPlacements(cluster, expected);
    }

    private static void awaitPlacements(LocalCluster cluster, Map<String, Placement> expected)
            throws IOException, InterruptedException {
        Map<String, Placement> found = Map.of();
        for (long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
                !expected.equals(found) && System.nanoTime() < deadlineNs;
                Thread.sleep(200)) {
            found = placements(cluster.pid(1));
            found.keySet().retainAll(expected.keySet());
        }
        assertEquals(expected, found);
    }

    private static Map<String, Placement> placements(long pid) throws IOException {
        Map<String, Placement> byName = new TreeMap<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
            for (Path thread : threads) {
                try {
                    byName.put(Files.readString(thread.resolve("comm")).strip(), placement(thread));
                } catch (IOException e) {
                    if (Files.exists(thread)) throw e;
                }
            }
        }
        return byName;
    }

    private static Placement placement(Path thread) throws IOException {
        String cores =
                Files.readString(thread.resolve("status")).replaceAll("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
        String stat = Files.readString(thread.resolve("stat"));
        String[] afterName = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return new Placement(cores, Integer.parseInt(afterName[16]));
    }
}
