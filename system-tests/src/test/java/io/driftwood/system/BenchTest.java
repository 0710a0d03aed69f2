package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.cli.Main;
import io.driftwood.client.Draft;
import io.driftwood.client.Scope;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchTest extends SmallCluster {
    private static final String KEYS =
            "qualifies replans_per_s won_per_s replans_per_server_cpu_s replans_per_client_cpu_s"
                    + " p50_ms p99_ms p999_ms max_ms remote_share stored_over_live_max cycles cycle_s_max collector_pause_ms_max"
                    + " collector_slice_ms_max collector_slice_cpu_ms_max bytes_per_object_copy packets_per_replan wrong round_trip_ms p50_round_trips";

    /** One planner is the bench's own. The other joins as if from another machine, so their clocks are not trusted. */
    @Test
    void itRunsOnAClusterThatIsInUseAndLeavesItAsItWas(@TempDir Path directory) throws Exception {
        try (Scope scope = heap.scope()) {
            scope.setRoot("somebody-elses", scope.allocate(Draft.of().refs(scope.allocate(Draft.of()))));
        }
        String common = "bench --planners 1 --seeds " + cluster.address(1);
        var joined = CompletableFuture.supplyAsync(() -> run(common + " --join"), Thread::startVirtualThread);
        String measure = " --remote-planners 1 --orders-per-node 1000 --chain 500 --rate 200 --warm-up 2 --seconds 3";
        String steps =
                " --step rate=200,warm-up=0,seconds=1,scatter --step rate=1000,cycles=2,seconds=60,shell-game,hurry"
                        + " --step long-route,warm-up=0,seconds=1 --step move-holds,callers=8,warm-up=0,seconds=1,kill"
                        + " --step rate=200,warm-up=0,seconds=1,owners --step rate=200,warm-up=0,seconds=1,blocking"
                        + " --step rate=200,warm-up=0,seconds=1,bookings,orders=300,vessels=10";
        assertEquals(0, run(common + measure + steps + " --seed 1 --dir " + directory));
        assertEquals(0, joined.get());

        JsonNode json =
                new ObjectMapper().readTree(directory.resolve("bench.json").toFile());
        for (String key : KEYS.split(" ", -1)) assertTrue(json.has(key), key);
        assertEquals(0, json.get("wrong").asLong());
        assertTrue(json.get("handed_off").asLong() > 0);
        assertEquals(0.3, json.get("remote_share").asDouble(), 0.06);
        assertFalse(json.get("qualifies").asBoolean() && json.get("cycles").asLong() < 10);
        assertEquals(5, json.get("timeline").size());
        assertTrue(json.at("/tail/slowest").asLong() > 0);
        for (String stage : List.of("order_read", "remote_reads", "commit"))
            assertTrue(json.at("/tail/all_ms/" + stage).asDouble() > 0, stage);
        assertEquals(
                0.13,
                json.get("hub_referrers").asDouble()
                        / 3
                        / json.at("/workload/orders").asLong(),
                0.03);
        JsonNode game = new ObjectMapper()
                .readTree(directory.resolve("bench-step-2.json").toFile());
        assertTrue(game.get("acknowledged").asLong() > 0
                && game.get("marks_received_by_hub_shard").asLong() > 0);
        JsonNode blocking = new ObjectMapper()
                .readTree(directory.resolve("bench-step-6.json").toFile());
        assertTrue(blocking.get("won_per_s").asDouble() > 0);
        assertTrue(new ObjectMapper()
                        .readTree(directory.resolve("bench-step-7.json").toFile())
                        .get("won_per_s")
                        .asDouble()
                > 0);
        for (int step : new int[] {3, 4}) {
            Path file = directory.resolve("bench-step-" + step + ".json");
            assertTrue(new ObjectMapper().readTree(file.toFile()).get("per_s").asDouble() > 0);
        }
        DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(directory.resolve("bench.svg").toFile());
        try (Scope scope = heap.scope()) {
            assertEquals(List.of("driftwood/types", "somebody-elses"), scope.listRoots("", 10));
        }
    }

    static int run(String command) {
        return Main.commandLine(new Main()).execute(command.split(" ", -1));
    }
}
