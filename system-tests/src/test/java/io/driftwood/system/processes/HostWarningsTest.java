package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.server.Certificates;
import io.driftwood.system.Commands;
import io.driftwood.testing.Timed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node says when its host does not suit it, and when its certificates run out. */
@Timed
class HostWarningsTest extends ClusterCase {
    @Test
    void statusAndTheLogTellOfATmpfsOfNoEpollAndOfTooLittleMemory() throws IOException {
        Path memory = Path.of("/dev/shm");
        assumeTrue(Files.isWritable(memory) && Files.getFileStore(memory).getUsableSpace() > 512 << 20);
        Path home = Files.createTempDirectory(memory, "driftwood");
        try (LocalCluster cluster = LocalCluster.start(new ClusterPlan(home, 3)
                .freePorts(lowestPort(), lowestPort() + 19)
                .memory(32 << 20)
                .nodeOptions("--disk=128m", "--process-memory=400m")
                .jvmOptions("-Dio.netty.transport.noNative=true"))) {
            List<String> notices = cluster.status().notices();
            assertEquals(3, notices.size(), notices.toString());
            for (String words : List.of("The data directory is on a tmpfs", "Epoll is not", "The process has 400")) {
                assertTrue(notices.toString().contains("Nodes 1, 2, 3: " + words), notices.toString());
                assertTrue(Files.readString(cluster.log(1)).contains(words), words);
            }
        } finally {
            LocalCluster.delete(home);
        }
    }

    @Test
    void statusAMetricAndTheLogTellOfCertificatesBeforeAndAfterTheyExpire() throws IOException {
        Path home = directory().resolve("cluster");
        Certificates.make(home.resolve("credentials"), Duration.ofSeconds(45));
        start(plan(3).tls(true));
        for (String name : List.of("node", "authority")) {
            String early = "The " + name + "'s certificate expires at";
            assertTrue(logOf(1).contains(early), early);
            cluster().await("warn", PATIENCE, status -> (status.notices() + "" + status.problems()).contains(early));
            assertTrue(secondsLeft(name) > 0);
        }
        for (String name : List.of("node", "authority")) {
            String late = "Nodes 1, 2, 3: The " + name + "'s certificate expired at";
            cluster()
                    .await(
                            "say so",
                            PATIENCE,
                            status -> status.problems().toString().contains(late));
            assertTrue(logOf(1).contains("The " + name + "'s certificate expired at"));
            assertTrue(secondsLeft(name) < 0);
        }
        new Commands(directory()).fails("status --dir " + home, "certificate has expired");
    }

    private double secondsLeft(String certificate) {
        String series = "driftwood_certificate_left_seconds{certificate=\"" + certificate + "\"} ";
        return metricsOf(1)
                .lines()
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findAny()
                .orElseThrow();
    }
}
