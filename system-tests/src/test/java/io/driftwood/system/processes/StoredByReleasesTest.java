package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.RefusedException;
import io.driftwood.wire.VersionRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the releases of today's disk format have stored opens by every way that the manual gives. */
class StoredByReleasesTest extends ReleaseCase {
    private static final String OF_PROTOCOL_9 = "c0f53b60";
    private static final String OF_PROTOCOL_10 = "d0293a16";
    private static final String OF_PROTOCOL_11 = "6d3f2db9";
    private static final String IN_FORCE = "Protocol version " + VersionRange.SPOKEN.newest() + " is in force";

    @Test
    void byTheReleaseOfProtocol9() throws Exception {
        loadUntil(jarsOf(OF_PROTOCOL_9), this::stop);
        keepCopies();
        leaveProtocol9();
        checkEveryWay();
    }

    @Test
    void byTheReleaseOfProtocol10WhereItsUpgradeWasNeverFinished() throws Exception {
        release = jarsOf(OF_PROTOCOL_9);
        startOnTheRelease();
        stop();
        loadUntil(jarsOf(OF_PROTOCOL_10), this::stop);
        keepCopies();
        leaveProtocol9();
        checkEveryWay();
    }

    @Test
    void byTheReleaseOfProtocol10() throws Exception {
        loadUntil(jarsOf(OF_PROTOCOL_10), this::stop);
        keepCopies();
        leaveProtocol10();
        checkEveryWay();
    }

    @Test
    void byTheLastRelease() throws Exception {
        loadUntil(jarsOf(OF_PROTOCOL_11), this::stop);
        keepCopies();
        checkEveryWay();
    }

    private void stop() {
        LocalCluster.stopAll(home());
    }

    /** Leaves a copy of the stopped cluster in "stopped", and the release's own backup in "backup". */
    private void keepCopies() throws IOException {
        closing(this::stop);
        assertEquals(
                "",
                output(List.of(
                        "cp",
                        "-R",
                        home().toString(),
                        directory().resolve("stopped").toString())));
        startOnTheRelease();
        // The program was killed, and would hold its objects and its last message for the rest of its lease.
        for (String line :
                ofRelease(List.of("programs", "--dir", home().toString())).split("\n", -1))
            if (line.matches(" *\\d+ .*"))
                assertReleaseSays("evict " + line.strip().split(" ", 2)[0], "rogram");
        assertReleaseSays("backup --to " + directory().resolve("backup"), "shards");
        stop();
    }

    private Options options() {
        return Options.seeds(seeds().split(",", -1)).deadline(PATIENCE);
    }

    private void assertReleaseSays(String line, String piece) throws IOException {
        String said = ofRelease(List.of((line + " --dir " + home()).split(" ", -1)));
        assertTrue(said.contains(piece), said);
    }

    private void leaveProtocol9() throws IOException {
        finishUpgradeOn("0.1.0", OF_PROTOCOL_10, 10);
        stop();
        leaveProtocol10();
    }

    private void leaveProtocol10() throws IOException {
        finishUpgradeOn("0.2.0", OF_PROTOCOL_11, 11);
        stop();
    }

    /** Does what the refusals say. */
    private void finishUpgradeOn(String name, String commit, int protocol) throws IOException {
        String advice = "First run every node on release " + name + " (commit " + commit + ")";
        Map<String, Integer> before = nodesFiles(data(1));
        driftwood().fails("cluster up --dir cluster --memory 512m", advice, "driftwood restore");
        assertEquals(before, nodesFiles(data(1)));

        release = jarsOf(commit);
        startOnTheRelease();
        if (VersionRange.SPOKEN.contains(protocol)) {
            String refusal = String.valueOf(assertThrows(
                            RefusedException.class,
                            () -> Driftwood.connect(options().connectTimeout(Duration.ofSeconds(5))))
                    .getMessage());
            assertTrue(refusal.contains(advice), refusal);
        }
        assertReleaseSays("finish-upgrade", "Protocol version " + protocol + " is in force");
    }

    private void checkEveryWay() throws IOException {
        driftwood().runs(PROGRAMS.resolve("DepotBackup.java"), "backup " + confirmed(), "All is there.");
        checkThatNoReleaseMisreadsAPlan();

        driftwood().succeeds("restore --from stopped --to copied --cluster copied");
        checkAndFinish("copied");
        driftwood().succeeds("restore --from backup --to restored --cluster restored --local 4 --port " + lowestPort());
        checkAndFinish("restored");

        start(new ClusterPlan(home(), NODES).basePort(lowestPort()).memory(512 << 20));
        cluster().awaitSettled(PATIENCE);
        cluster().kill(NODES);
        String salvage = "salvage --dir cluster --cluster salvaged --force --without " + address(NODES);
        driftwood().succeeds(salvage, "Nothing that was confirmed has been lost");
        check();
        driftwood().succeeds("finish-upgrade --dir cluster", IN_FORCE);
        cluster().close();
    }

    private void checkAndFinish(String name) {
        startAndCheck(directory().resolve(name));
        assertEquals(VersionRange.SPOKEN.oldest(), cluster().status().protocol());
        driftwood().succeeds("finish-upgrade --dir " + name, IN_FORCE);
        cluster().close();
    }

    private void checkThatNoReleaseMisreadsAPlan() throws IOException {
        Path plan = directory().resolve("plan");
        driftwood().succeeds("restore --from backup --cluster planned --nodes " + seeds() + " --plan " + plan);
        for (String commit : List.of(OF_PROTOCOL_9, OF_PROTOCOL_10, OF_PROTOCOL_11)) {
            release = jarsOf(commit);
            String line = "restore --from %s --plan %s --node %s --to %s"
                    .formatted(
                            directory().resolve("backup"),
                            plan,
                            address(1),
                            directory().resolve("planned"));
            String said = ofRelease(List.of(line.split(" ", -1)));
            assertTrue(said.contains("is not a whole plan that this release has made"), said);
        }
    }
}
