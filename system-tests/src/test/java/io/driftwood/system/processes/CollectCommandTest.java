package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.system.Commands;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CollectCommandTest extends ClusterCase {
    @Test
    void itSaysWhomItWaitsForWhileItIsStillWaiting() throws IOException {
        start(plan(3));
        Process program = startIdleProgram();
        int id = cluster()
                .await(
                        "list the program",
                        PATIENCE,
                        status -> !status.programs().isEmpty())
                .programs()
                .getFirst()
                .id();
        program.destroyForcibly().onExit().join();
        String culprit = "has not heard from program " + id;
        var evicted = new CompletableFuture<String>();
        var driftwood = new Commands(directory());
        String dir = " --dir " + directory().resolve("cluster");
        // The command can succeed only if this test learns from it, before it gives up, whom to evict.
        driftwood.succeedsAs(
                "collect" + dir,
                line -> {
                    if (line.contains(culprit) && !evicted.isDone())
                        evicted.complete(driftwood.succeeds("evict " + id + dir));
                },
                "is complete");
        assertTrue(evicted.isDone());
    }
}
