package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.wire.ClusterStatus;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Planned changes, with real processes under load. Any call that fails, or gives a wrong answer, fails the test. */
@Timeout(600)
class MaintenanceTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static LocalCluster start(Path directory, int nodes) {
        return LocalCluster.start(plan(directory, nodes));
    }

    private static ClusterPlan plan(Path directory, int nodes) {
        return PortRange.planOnOwnPorts(directory.resolve(".driftwood/cluster"), nodes);
    }

    @Test
    void aRollingRestartFailsNoCall(@TempDir Path directory) {
        try (LocalCluster cluster = start(directory, 4);
                var load = new Load(cluster)) {
            for (int number = 1; number <= cluster.size(); number++) {
                String http = cluster.httpAddress(number);
                cluster.stop(number);
                cluster.start(number);
                // Readiness alone decides when the next may stop, as it does for an orchestrator.
                cluster.await("get its node back", PATIENCE, _ -> isReady(http));
            }
            cluster.awaitSettled(PATIENCE);
            load.check();
        }
    }

    private static boolean isReady(String address) {
        try {
            var connection = (HttpURLConnection)
                    URI.create("http://" + address + "/ready").toURL().openConnection();
            return connection.getResponseCode() == 200;
        } catch (IOException e) {
            return false;
        }
    }

    @Test
    void aNewNodeTakesItsShareAndADrainedOneCanGo(@TempDir Path directory) {
        var driftwood = new Commands(directory);
        try (LocalCluster cluster = start(directory, 3);
                var load = new Load(cluster)) {
            int added = cluster.addNode();
            cluster.await(
                    "give the new node a shard to lead",
                    PATIENCE,
                    status -> status.shards().stream().anyMatch(shard -> shard.leader() == added));
            driftwood.succeeds("drain 1 --wait 2m", "holds nothing");
            cluster.kill(1);
            ClusterStatus status = cluster.awaitSettled(PATIENCE);
            for (var shard : status.shards())
                assertTrue(shard.members().stream().noneMatch(member -> member.node() == 1));
            load.check();
        }
    }

    @Test
    void anOperatorRecoversFromALostMajorityAndForgetsTheDead(@TempDir Path directory) {
        var driftwood = new Commands(directory);
        try (LocalCluster cluster = LocalCluster.start(plan(directory, 3).nodeOptions("--grace=5s"))) {
            try (Driftwood heap = Driftwood.connect(cluster.options());
                    Scope scope = heap.scope()) {
                scope.setRoot("kept", scope.allocate(Place.onNode(1), Draft.of().longs(271_828)));
            }
            cluster.awaitSettled(PATIENCE);
            cluster.kill(2);
            cluster.kill(3);
            cluster.await("miss its coordinator", PATIENCE, status -> status.coordinator() == 0);
            driftwood.succeeds(
                    "status",
                    "whether the directory has a leader, since it does not hear from nodes 2, 3",
                    "When things fail");
            driftwood.fails("recover 1", "no coordinator answers");
            driftwood.fails("recover --gone 2,3 --force", "driftwood salvage --cluster NEW-NAME --without 2,3");
            driftwood.fails("salvage --cluster second --without 2,3", "Start another");
            cluster.addNode();
            cluster.addNode();
            String salvage =
                    "salvage --cluster second --without 2,3 --add " + cluster.address(4) + "," + cluster.address(5);
            driftwood.eventuallySucceeds(salvage, "Nothing has been done yet", "--accept-loss 0,1,2,3");
            driftwood.succeeds(salvage + " --force --accept-loss 0,1,2,3", "The cluster is now 'second'");
            driftwood.eventuallySucceeds("status --check", "3 of 3 nodes up");
            driftwood.succeeds("get kept", "271828");
        }
    }

    /** Each worker counts in an object of its own, and keeps a fresh object on the next shard that repeats the count. */
    private static final class Load implements AutoCloseable {
        private final Driftwood heap;
        private final List<CompletableFuture<Long>> workers = new ArrayList<>();
        private volatile boolean stopping;

        Load(LocalCluster cluster) {
            heap = Driftwood.connect(cluster.options());
            int nodes = cluster.size();
            for (int i = 0; i < 4 * nodes; i++) {
                Ref counter = heap.automatic().allocate(Place.onShard(1 + i % nodes), Draft.of(0, 1, 1, 0));
                Place next = Place.onShard(1 + (i + 1) % nodes);
                workers.add(CompletableFuture.supplyAsync(() -> work(counter, next), Thread::startVirtualThread));
            }
        }

        private long work(Ref counter, Place next) {
            long count = 0;
            for (; !stopping; count++) {
                try (Scope scope = heap.scope()) {
                    assertEquals(count, scope.getAndAdd(counter, 0, 1));
                    Ref old = scope.swapRef(
                            counter, 0, scope.allocate(next, Draft.of().longs(count)));
                    if (count > 0) assertEquals(count - 1, scope.getLong(Objects.requireNonNull(old), 0));
                }
                LockSupport.parkNanos(2_000_000);
            }
            return count;
        }

        void check() {
            stopping = true;
            for (var worker : workers) assertTrue(worker.join() > 10);
        }

        @Override
        public void close() {
            stopping = true;
            heap.close();
        }
    }
}
