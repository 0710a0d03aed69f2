package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.system.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster is founded once, on purpose, and keeps apart from its neighbours. */
class FoundingTest extends ClusterCase {
    @Test
    void seedsThatStartBeforeTheirVolumesAreMountedFoundNothing() throws IOException {
        var driftwood = new Commands(directory());
        Deployment nodes = closing(new Deployment(directory(), lowestPort()));
        nodes.start("freight", 1, 2, 3);
        driftwood.fails("init --cluster other --seeds " + nodes.seeds(), "is set up for the cluster 'freight'");
        driftwood.succeeds("init --cluster freight --seeds " + nodes.address(2), "Founded");
        driftwood.fails("init --cluster freight --seeds " + nodes.seeds(), "exists already");
        nodes.awaitWell(3);
        writeRoot(nodes.options());

        nodes.kill(1, 2, 3);
        for (int node = 1; node <= 3; node++)
            Files.move(nodes.data(node), directory().resolve("volume-" + node));
        nodes.start("freight", 1, 2, 3);
        for (int node = 1; node <= 3; node++) {
            nodes.awaitLog(node, "has not found the cluster 'freight'");
            assertEquals(0, nodes.clusterOf(node));
        }

        nodes.kill(1, 2, 3);
        for (int node = 1; node <= 3; node++) {
            LocalCluster.delete(nodes.data(node));
            Files.move(directory().resolve("volume-" + node), nodes.data(node));
        }
        nodes.start("freight", 1, 2, 3);
        try (Driftwood heap = nodes.connect();
                Scope scope = heap.scope(PATIENCE)) {
            assertNotNull(scope.getRoot("orders"));
        }
    }

    private static void writeRoot(Options options) {
        try (Driftwood heap = Driftwood.connect(options.connectTimeout(PATIENCE));
                Scope scope = heap.scope(PATIENCE)) {
            scope.setRoot("orders", scope.allocate(Draft.of().longs(1)));
        }
    }

    @Test
    void aLocalClusterOnThePortOfANeighboursDeadNodeKeepsApart() {
        LocalCluster first = start(plan(3).basePort(lowestPort()));
        writeRoot(first.options());
        first.kill(3);
        Path other = directory().resolve("b");
        closing(() -> LocalCluster.stopAll(other));
        var driftwood = new Commands(directory());
        driftwood.fails("cluster up --dir b --port " + lowestPort(), "is in use");
        assertFalse(Files.exists(other));
        driftwood.succeeds(
                "cluster up --dir b --nodes 4 --memory 256m --port " + (lowestPort() + 4), "4 of 4 nodes up");
        try (Driftwood heap = Driftwood.connect(Options.seeds(first.address(3)).connectTimeout(PATIENCE));
                Scope scope = heap.scope(PATIENCE)) {
            assertNull(scope.getRoot("orders"));
            assertNotEquals(first.status().cluster(), heap.operator().status().cluster());
        }
        assertEquals(3, first.status().nodes().size());

        new Commands(directory(), Map.of("DRIFTWOOD_SEEDS", first.address(1)))
                .succeeds("status --dir b", "4 of 4 nodes up");
        driftwood.fails("status --dir b --seeds " + first.address(1), "not both");
    }

    @Test
    void anOperatorsCommandNeverReachesAnotherClusterThatHasTakenTheAddresses() {
        LocalCluster first = start(plan(3).basePort(lowestPort()));
        first.killAll();
        closing(() -> LocalCluster.stopAll(directory().resolve("b")));
        new Commands(directory())
                .succeeds("cluster up --dir b --nodes 3 --memory 256m --port " + lowestPort(), "3 of 3 nodes up");
        assertThrows(RefusedException.class, first::status);
    }

    @Test
    void aLocalClusterIsNotFoundedAgainAndIsStoppedWhateverIsMissing() throws IOException {
        Path home = directory().resolve("b");
        closing(() -> LocalCluster.stopAll(home));
        var driftwood = new Commands(directory());
        driftwood.succeeds("cluster up --dir b --nodes 4 --memory 256m --port " + lowestPort(), "Started");
        LocalCluster.stopAll(home);
        LocalCluster.delete(home.resolve("node-2"));
        // A lost disk and a restart together take a command, which takes running nodes.
        driftwood.fails("cluster up --dir b --memory 256m", "needs an operator", "left running");
        ProcessHandle second = ProcessHandle.of(Long.parseLong(
                        Files.readString(home.resolve("node-2/pid")).split(" ", 2)[0]))
                .orElseThrow();
        second.destroyForcibly();
        LocalCluster.delete(home.resolve("node-2"));
        driftwood.succeeds("cluster down --dir b", "Stopped 3 nodes");

        for (int node = 1; node <= 4; node++)
            LocalCluster.delete(home.resolve("node-" + node).resolve("data"));
        driftwood.fails("cluster up --dir b --memory 256m", "no node has any data");
        LocalCluster.delete(home.resolve("node-2"));
        driftwood.succeeds("cluster down --dir b --wipe");
        assertFalse(Files.exists(home));
    }
}
