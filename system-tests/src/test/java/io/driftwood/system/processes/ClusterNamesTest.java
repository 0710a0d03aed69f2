package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.driftwood.admin.local.LocalNode;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import io.driftwood.system.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Programs and commands name their cluster. */
class ClusterNamesTest extends ClusterCase {
    @Test
    void itsIdDoesAsWellAsItsName() throws IOException {
        Deployment nodes = closing(new Deployment(directory(), lowestPort()));
        nodes.start("freight", 1, 2, 3);
        var commands = new Commands(directory(), Map.of("DRIFTWOOD_SEEDS", nodes.seeds()));
        commands.succeeds("init --cluster freight");
        long id = nodes.clusterOf(1);

        commands.succeeds("status --cluster " + id);
        try (Driftwood byId = Driftwood.connect(id + "@127.0.0.1:1," + nodes.address(2));
                Scope scope = byId.scope(PATIENCE)) {
            scope.setRoot("orders", scope.allocate(Draft.of().longs(1)));
        }
        try (Driftwood byName = Driftwood.connect(nodes.options().cluster("freight"));
                Scope scope = byName.scope(PATIENCE)) {
            assertNotNull(scope.getRoot("orders"));
        }

        // No machine has this address, so the node says which label it has, and then fails to listen.
        nodes.stop(2);
        var unlabelled = new ProcessBuilder(LocalNode.command());
        unlabelled
                .command()
                .addAll(List.of("--cluster=freight", "--seeds=" + nodes.seeds(), "--data=" + nodes.data(2)));
        unlabelled
                .command()
                .addAll(List.of(
                        "--listen=192.0.2.1:7400", "--advertise=" + nodes.address(2), "--insecure", "--memory=256m"));
        Process node = unlabelled
                .redirectErrorStream(true)
                .redirectOutput(nodes.logFile(2).toFile())
                .start();
        closing(node::destroyForcibly);
        nodes.awaitLog(2, "keeps the label 'host-2'");
    }

    @Test
    void theVariableNamesTheClusterUnlessTheProgramOrTheCommandDoes() throws IOException {
        Deployment nodes = closing(new Deployment(directory(), lowestPort()));
        nodes.start("freight", 1, 2, 3);
        String seeds = "127.0.0.1:1," + nodes.address(1);
        var right = new Commands(directory(), Map.of("DRIFTWOOD_CLUSTER", "freight"));
        var wrong = new Commands(directory(), Map.of("DRIFTWOOD_CLUSTER", "staging"));
        nodes.awaitLog(1, "listening on");
        right.succeeds("status --seeds " + seeds, "has not found the cluster 'freight'");
        String line = "Seeds for programs and commands: freight@" + nodes.seeds() + "\n";
        wrong.succeeds("init --cluster freight --seeds " + nodes.seeds(), line);

        right.succeeds("status --seeds " + seeds, line);
        wrong.succeeds("status --seeds freight@" + seeds, line);
        wrong.succeeds("status --cluster freight --seeds " + seeds, line);
        wrong.fails("drain 1 --seeds " + nodes.address(1), "the cluster there is 'freight'");
        right.fails("status --cluster staging --seeds freight@" + seeds, "two clusters are named");
        new Commands(directory(), Map.of("DRIFTWOOD_CLUSTER", "staging", "DRIFTWOOD_SEEDS", "freight@" + seeds))
                .fails("status", "two clusters are named");
        new Commands(directory()).fails("get --seeds " + seeds, "DRIFTWOOD_CLUSTER=freight");

        Path program = Files.writeString(directory().resolve("Join.java"), """
                import io.driftwood.client.*;

                void main(String[] seeds) {
                    try (Driftwood heap = Driftwood.connect(seeds)) {
                        System.out.println("joined " + heap.operator().cluster());
                    } catch (BadArgumentException refused) {
                        System.out.println(refused.getMessage());
                    }
                }
                """);
        right.runs(program, seeds, "joined freight");
        wrong.runs(program, "freight@" + seeds, "joined freight");
        wrong.runs(program, nodes.seeds(), "not 'staging'");
    }
}
