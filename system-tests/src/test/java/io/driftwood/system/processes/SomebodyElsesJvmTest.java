package io.driftwood.system.processes;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.server.Certificates;
import io.driftwood.wire.AdminCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The client is a guest in its JVM: it leaves nothing there, and needs nothing of it. The applications are in {@link Guest}. */
class SomebodyElsesJvmTest extends ClusterCase {
    private Process launch(Class<?> main, String application) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:SoftRefLRUPolicyMSPerMB=0",
                        "-cp",
                        System.getProperty("java.class.path"),
                        main.getName(),
                        application,
                        cluster().address(1).replace("127.0.0.1", "localhost"),
                        Objects.toString(cluster().programCredentials(), ""))
                .redirectErrorStream(true)
                .redirectOutput(directory().resolve("output").toFile())
                .start();
        closing(process::destroyForcibly);
        return process;
    }

    private String output() {
        try {
            return Files.readString(directory().resolve("output"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void assertEndsWell(Process process) throws InterruptedException {
        assertTrue(process.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS), this::output);
        assertEquals(0, process.exitValue(), this::output);
    }

    /** A shutdown hook or a thread-local that was left would show as memory, or keep the class loader. */
    @Test
    void closedClientsAndFailedConnectsLeaveNoMemoryThreadDescriptorOrClassLoader() throws Exception {
        start(plan(3).tls(true));
        assertEndsWell(launch(Guest.class, "jobs"));
        assertEndsWell(launch(Guest.Container.class, "deployed"));
    }

    @Test
    void theClientNeedsNeitherTheCommonPoolNorTheJdksTimer() throws Exception {
        LocalCluster cluster = start(plan(3).tls(true));
        Process guest = launch(Guest.class, "blocks the JDK's threads");
        await("the program to start", () -> output().contains("ready") || !guest.isAlive());
        assertTrue(output().contains("ready"), output());
        // The nodes take a certificate that the program does not trust. Its connections go on, but it can make no more.
        Path inUse = directory().resolve("cluster/credentials");
        Path fresh = directory().resolve("fresh");
        Certificates.make(fresh, Certificates.FOR_EVER);
        String authority = Files.readString(fresh.resolve("node/ca.pem"));
        for (String file : List.of("node/ca.pem", "operator/ca.pem"))
            Files.writeString(inUse.resolve(file), authority, APPEND);
        for (String file : List.of("node/node.pem", "node/node.key"))
            Files.copy(fresh.resolve(file), inUse.resolve(file), REPLACE_EXISTING);
        awaitEveryNode("", authority, Files.readString(inUse.resolve("operator/token")));
        int id = cluster.await("list it", PATIENCE, status -> !status.programs().isEmpty())
                .programs()
                .getFirst()
                .id();
        cluster.operator().ask(AdminCommand.EVICT, String.valueOf(id));
        await("a try at joining again to fail", () -> output().contains("could not join again"));
        Files.writeString(inUse.resolve("program/ca.pem"), authority, APPEND);
        assertEndsWell(guest);
        assertFalse(output().contains("the JVM is exiting"), output());
    }

    @Test
    void theLogNamesTheCallbackThatHasBlockedTheLoop() throws Exception {
        start(plan(3));
        assertEndsWell(launch(Guest.class, "blocks the loop"));
        assertTrue(output().contains("has held up the client's loop"), output());
        assertTrue(output().contains("Guest.theCulprit"), output());
    }
}
