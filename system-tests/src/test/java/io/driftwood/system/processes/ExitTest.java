package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.wire.ClusterStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A program that ends without closing its client must not hold up full cycles for the rest of its lease (T3). */
class ExitTest extends ClusterCase {
    @Test
    void aProgramLeavesWhenItsJvmExits() throws Exception {
        LocalCluster cluster = start(plan(3));
        for (String ending : List.of("returns", "exits on the loop", "uses a hook")) {
            Process program = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            Forgetful.class.getName(),
                            cluster.address(1),
                            ending)
                    .redirectErrorStream(true)
                    .redirectOutput(directory().resolve(ending).toFile())
                    .start();
            assertEquals(0, program.waitFor(), ending);
        }
        // One that exits from the client's own loop can't say so, but it must still end.
        cluster.await(
                "hear that they left",
                PATIENCE,
                status -> status.programs().stream()
                        .map(ClusterStatus.Program::name)
                        .allMatch("exits on the loop"::equals));
        assertEquals(List.of("saved at exit"), connect().automatic().listRoots("", 10));
    }

    static final class Forgetful {
        private Forgetful() {}

        static void main(String[] arguments) throws InterruptedException {
            String ending = arguments[1];
            Options options = Options.seeds(arguments[0])
                    .name(ending)
                    .connectTimeout(PATIENCE)
                    .deadline(PATIENCE);
            Driftwood heap = Driftwood.connect(ending.equals("uses a hook") ? options.stayOpenAtExit() : options);
            heap.automatic().allocate(Draft.of());
            if (ending.equals("uses a hook")) {
                Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                    heap.automatic().setRoot("saved at exit", heap.automatic().allocate(Draft.of()));
                    heap.close();
                }));
            } else if (ending.equals("exits on the loop")) {
                var _ = heap.after(Duration.ofMillis(100)).thenRun(() -> System.exit(0));
                Thread.sleep(PATIENCE);
            }
        }
    }
}
