package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Directories that the release itself wrote under load are converted as the manual says, and all that it confirmed reads back. */
class ConvertTest extends ReleaseCase {
    @Test
    void aClusterThatWasStoppedCleanlyIsConvertedInPlace() throws Exception {
        loadUntil(7, () -> LocalCluster.stopAll(home()));
        Map<String, Integer> before = nodesFiles(data(1));
        driftwood().fails("cluster up --dir cluster --memory 512m", "is in format 7", "driftwood convert");
        assertEquals(before, nodesFiles(data(1)));

        driftwood().succeeds("convert --dir cluster", "4 shards", "Converted");
        driftwood().succeeds("convert --dir cluster", "already");
        assertEquals(before, nodesFiles(data(1).resolve("format-7")));
        startAndCheck(home());

        // The files that are kept are no part of a later backup.
        for (int node = 1; node <= NODES; node++) cluster().stop(node);
        driftwood().succeeds("restore --from cluster", "can be restored");

        driftwood().succeeds("convert undo --dir cluster", "is as it was before");
        driftwood().succeeds("convert undo --dir cluster", "has nothing to undo");
        LocalCluster.delete(data(1).resolve("format-8.undone"));
        assertEquals(before, nodesFiles(data(1)));
    }

    @Test
    void oneThatWasKilledIsConvertedMachineByMachine() throws Exception {
        loadUntil(7, this::killNodes);
        Files.createDirectory(directory().resolve("surveys"));
        String ofRelease = " --release " + release;
        for (int node = 1; node <= NODES; node++) {
            if (node == NODES) driftwood().fails("convert plan --surveys surveys --to plan", "add --without");
            driftwood().succeeds("convert survey --data " + data(node) + " --to surveys/" + node + ofRelease);
        }
        assertTrue(ofRelease(List.of("cluster", "up", "--dir", home().toString(), "--memory", "512m"))
                .contains("is in format 0"));

        driftwood().succeeds("convert plan --surveys surveys --to plan", "4 shards");
        driftwood().fails("convert plan --surveys surveys --to plan", "the same plan");
        driftwood().fails("convert apply --data " + data(1) + " --plan surveys/1", "is not a whole plan");
        for (int node = 1; node <= NODES; node++)
            driftwood().succeeds("convert apply --data " + data(node) + " --plan plan" + ofRelease, "Converted");
        startAndCheck(home());
    }

    @Test
    void aBackupThatLacksANodeIsRestoredUnderANewName() throws Exception {
        loadUntil(7, () -> LocalCluster.stopAll(home()));
        Path backup = directory().resolve("backup");
        assertEquals("", output(List.of("cp", "-R", home().toString(), backup.toString())));
        LocalCluster.delete(backup.resolve("node-2/data"));
        Map<String, Integer> before = nodesFiles(backup.resolve("node-1/data"));

        driftwood().fails("restore --from backup", "is in format 7", "driftwood convert");
        String line = "convert backup --from backup --to restored --cluster again --release " + release;
        driftwood().fails(line, "partial", "--without");
        driftwood().succeeds(line + " --without " + address(2), "cluster up --dir restored");
        assertEquals(before, nodesFiles(backup.resolve("node-1/data")));
        startAndCheck(directory().resolve("restored"));
    }

    @Test
    void oneOfTheReleaseBeforeIsConvertedToo() throws Exception {
        loadUntil(3, this::killNodes);
        driftwood().succeeds("convert --dir cluster", "format 3", "Converted");
        startAndCheck(home());
    }

    @Test
    void fiveNodesOfAReleaseThatKeptNoProofNeedTheOperatorsWord() throws Exception {
        nodes = 5;
        loadUntil(3, this::killNodes);
        Map<String, Integer> before = nodesFiles(data(1));
        driftwood()
                .fails("convert --dir cluster", "Last write: " + address(1), "Last write: " + address(5), "--one-stop");
        assertEquals(before, nodesFiles(data(1)));
        driftwood().succeeds("convert --dir cluster --one-stop", "Last write: " + address(1), "Converted");
        startAndCheck(home());
    }

    @Test
    void oneOfTheFirstReleaseThatWasStoppedCleanlyKeepsItsCollections() throws Exception {
        workload = Workload.yard();
        loadUntil(2, () -> LocalCluster.stopAll(home()));
        Map<String, Integer> before = nodesFiles(data(1));
        assertTrue(before.keySet().stream().anyMatch(file -> file.startsWith("checkpoint-")), before::toString);
        driftwood().fails("cluster up --dir cluster --memory 512m", "is in format 2", "driftwood convert");
        driftwood().succeeds("convert --dir cluster", "format 2", "Converted");
        assertEquals(before, nodesFiles(data(1).resolve("format-2")));
        startAndCheck(home());
    }

    @Test
    void oneOfTheFirstReleaseThatWasKilledIsConvertedMachineByMachine() throws Exception {
        workload = Workload.yard();
        loadUntil(2, this::killNodes);
        Files.createDirectory(directory().resolve("surveys"));
        for (int node = 1; node <= NODES; node++)
            driftwood().succeeds("convert survey --data " + data(node) + " --to surveys/" + node);
        String said = ofRelease(List.of("cluster", "up", "--dir", home().toString(), "--memory", "512m"));
        assertTrue(said.contains("format 0"), said);
        driftwood()
                .succeeds(
                        "convert plan --surveys surveys --to plan --cluster "
                                + LocalCluster.nameOf(home()).orElseThrow(),
                        "4 shards");
        for (int node = 1; node <= NODES; node++)
            driftwood().succeeds("convert apply --data " + data(node) + " --plan plan", "Converted");
        startAndCheck(home());
    }
}
