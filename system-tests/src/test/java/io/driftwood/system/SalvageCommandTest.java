package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.SalvagedNodes;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.client.Place;
import io.driftwood.client.Scope;
import io.driftwood.salvage.OperatorsWord;
import io.driftwood.salvage.Salvage;
import io.driftwood.salvage.SalvageOrder;
import io.driftwood.salvage.Standing;
import io.driftwood.transport.SeedList;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A salvage with real processes, which is interrupted between the nodes' switches, and after which the absent nodes come back. */
@Timeout(600)
class SalvageCommandTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Test
    void itIsFinishedAfterEveryProcessIsKilledAndTheLatecomersKeepTheirData(@TempDir Path directory)
            throws IOException {
        var driftwood = new Commands(directory);
        try (LocalCluster cluster =
                LocalCluster.start(PortRange.planOnOwnPorts(directory.resolve(".driftwood/cluster"), 3))) {
            cluster.awaitSettled(PATIENCE);
            long former = cluster.status().cluster();
            String formerSeeds = cluster.namedSeeds();
            writeWhileOneNodeIsBehind(cluster);
            cluster.addNode();
            awaitListening(cluster, 3);
            awaitListening(cluster, 4);
            String salvage = "salvage --cluster second --add " + cluster.address(4);
            driftwood.fails(salvage, "name the rest: --without 1,2");
            salvage += " --without 1,2";
            driftwood.fails(
                    salvage + " --seeds other@" + cluster.address(3), "no seed that answers is of the cluster 'other'");
            driftwood.fails(salvage + " --seeds 127.0.0.1:1," + cluster.address(3), "must be named");
            driftwood.eventuallySucceeds(salvage, "Shard 1 MAY LOSE CONFIRMED WRITES", "--force --accept-loss 0,1,2,3");
            driftwood.fails(salvage + " --force --accept-loss 1", "nothing has been done");

            switchOneNodeOnly(cluster);
            cluster.kill(3);
            cluster.kill(4);
            cluster.start(4);
            awaitListening(cluster, 4);
            driftwood.fails("status --check --seeds " + cluster.address(4), "frozen by `driftwood salvage`");
            cluster.start(3);
            driftwood.eventuallySucceeds(salvage + " --force", "The cluster is now 'second'");
            driftwood.succeeds(salvage + " --force", "The cluster is now 'second'");

            cluster.start(1);
            cluster.start(2);
            cluster.await(
                    "take the latecomers in",
                    PATIENCE,
                    status -> status.settled() && status.nodes().size() == 4);
            assertNotEquals(former, cluster.status().cluster());
            assertOnlyTheLastWritesAreLost(cluster);
            driftwood.succeeds("status", "second@");
            driftwood.fails("status --seeds " + formerSeeds, "the cluster there is 'second'");
            for (int number = 1; number <= 2; number++) {
                try (Stream<Path> files = Files.list(cluster.data(number).resolve("set-aside-1"))) {
                    assertTrue(files.anyMatch(
                            file -> String.valueOf(file.getFileName()).startsWith("log-")));
                }
            }
        }
        // As the last release leaves a local cluster that it has salvaged.
        Files.delete(directory.resolve(".driftwood/cluster").resolve(ClusterOptions.SALVAGED_NAME_FILE));
        try {
            driftwood.succeeds("cluster up --memory 256m", "second@");
        } finally {
            LocalCluster.stopAll(directory.resolve(".driftwood/cluster"));
        }
    }

    /** Then the other two are killed. An object on each shard has the value 1 on every node, and 2 only on those two. */
    private static void writeWhileOneNodeIsBehind(LocalCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options());
                Scope scope = heap.scope()) {
            for (int shard = 1; shard <= 3; shard++)
                scope.setRoot(
                        "counter " + shard,
                        scope.allocate(Place.onShard(shard), Draft.of().longs(1)));
            cluster.await("replicate", PATIENCE, SalvageCommandTest::hasObjectsOnEveryMember);
            cluster.stop(3);
            for (int shard = 1; shard <= 3; shard++)
                scope.setLong(requireNonNull(scope.getRoot("counter " + shard)), 0, 2);
        }
        cluster.kill(1);
        cluster.kill(2);
        cluster.start(3);
    }

    /** Starting a node does not wait for its JVM. */
    private static void awaitListening(LocalCluster cluster, int number) {
        try (Operator operator = Operator.connect(cluster.options().deadline(PATIENCE))) {
            operator.askNodeAsync(cluster.address(number), AdminCommand.NODE_STATUS, "")
                    .join();
        }
    }

    private static boolean hasObjectsOnEveryMember(ClusterStatus status) {
        return status.shards().stream()
                .allMatch(shard -> shard.objects() > 0
                        && shard.members().stream()
                                .allMatch(member -> member.stats().objects() == shard.objects()));
    }

    /** The command's own steps, as far as the first node's switch. The other node is stopped, so that it can't hear of that. */
    private static void switchOneNodeOnly(LocalCluster cluster) {
        try (Operator operator = Operator.connect(cluster.options().deadline(Duration.ofSeconds(3)))) {
            var real = new SalvagedNodes(operator, SeedList.parse(cluster.namedSeeds()), PATIENCE);
            var interrupted = new Salvage.Nodes() {
                @Override
                public Map<String, Standing> ask(Map<String, SalvageOrder> orders) {
                    if (!(orders.get(cluster.address(3)) instanceof SalvageOrder.Switch order)) return real.ask(orders);
                    cluster.pause(4);
                    real.ask(Map.of(cluster.address(3), order));
                    throw new CancellationException();
                }

                @Override
                public boolean pause() {
                    return real.pause();
                }
            };
            var salvage = new Salvage(
                    interrupted,
                    List.of(cluster.address(3), cluster.address(4)),
                    OperatorsWord.gone(Set.of("1", "2")),
                    new SecureRandom(),
                    _ -> {});
            assertThrows(CancellationException.class, () -> salvage.run("second", Set.of(0, 1, 2, 3)));
        }
    }

    private static void assertOnlyTheLastWritesAreLost(LocalCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options());
                Scope scope = heap.scope()) {
            for (int shard = 1; shard <= 3; shard++)
                assertEquals(1, scope.getAndAdd(requireNonNull(scope.getRoot("counter " + shard)), 0, 1));
        }
    }
}
