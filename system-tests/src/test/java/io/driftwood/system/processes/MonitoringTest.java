package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Place;
import io.driftwood.client.Scope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The dashboard and the alert rules ask only for what real nodes give. */
class MonitoringTest extends ClusterCase {
    private static final Path MONITORING = Path.of("../monitoring");

    @Test
    void everyMetricAndLabelThatIsAskedForIsGiven() throws IOException {
        // Some metrics are given only by a cluster that has certificates, and some only by one that is short of room.
        start(plan(3).tls(true).memory(32 << 20));
        Driftwood heap = closing(
                Driftwood.connect(cluster().options().connectTimeout(PATIENCE).deadline(PATIENCE)));
        closing(new AckedObjects(heap)).start().stop();
        for (int shard : shardsOf(heap)) {
            awaitTimes("shard_request", "group=\"" + shard + "\",kind=\"read\"");
            awaitTimes("shard_request", "group=\"" + shard + "\",kind=\"write\"");
            awaitTimes("shard_commit", "group=\"" + shard + "\"");
        }
        awaitTimes("log_sync", "loop=\"0\"");
        assertTrue(total("driftwood_line_wait_seconds_count{line=\"urgent\"") >= 30, "each reply has had a turn");
        assertTrue(total("driftwood_routes ") > 0);

        Scope scope = closing(heap.scope());
        assertThrows(HeapFullException.class, () -> {
            while (true)
                scope.allocate(
                        Place.onShard(shardsOf(heap).getFirst()), Draft.of().bytes(new byte[60_000]));
        });
        Map<String, Set<String>> given = new TreeMap<>();
        await("a shortage", () -> {
            samples()
                    .forEach(line -> given.computeIfAbsent(
                                    found("^(\\w+)", line).getFirst(), _ -> new TreeSet<>(Set.of("job", "instance")))
                            .addAll(labelsIn(line)));
            return given.containsKey("driftwood_shortage_shards");
        });
        given.put("up", Set.of("job", "instance"));

        List<String> queries = queries();
        assertTrue(queries.size() > 50, queries::toString);
        for (String query : queries) {
            Set<String> labels = new TreeSet<>(labelsIn(query));
            for (String metric : found("\\b(driftwood_\\w+|up(?=\\{))", query)) {
                assertTrue(given.containsKey(metric), "no node gives " + metric + ", which is in " + query);
                labels.removeAll(given.getOrDefault(metric, Set.of()));
            }
            assertEquals(Set.of(), labels, "these are labels of no metric in " + query);
        }
    }

    /** The load has made at least 30 reads and writes on each shard, one after another. */
    private void awaitTimes(String name, String labels) {
        await(name + " to count " + labels, () -> total("driftwood_" + name + "_seconds_count{" + labels) >= 30);
        double meanSeconds = total("driftwood_" + name + "_seconds_sum{" + labels)
                / total("driftwood_" + name + "_seconds_count{" + labels);
        assertTrue(meanSeconds > 0 && meanSeconds < PATIENCE.toSeconds(), name + " takes " + meanSeconds);
    }

    private double total(String series) {
        return samples()
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private Stream<String> samples() {
        return Stream.of(1, 2, 3).flatMap(node -> metricsOf(node).lines()).filter(line -> !line.startsWith("#"));
    }

    /** Each query of the dashboard, and each rule together with its message. */
    private static List<String> queries() throws IOException {
        JsonNode dashboard =
                new ObjectMapper().readTree(MONITORING.resolve("dashboard.json").toFile());
        List<String> queries = new ArrayList<>(dashboard.findValuesAsText("expr"));
        queries.addAll(dashboard.findValuesAsText("query"));
        queries.addAll(found("(?s)expr: (.*?summary: [^\\n]*)", Files.readString(MONITORING.resolve("alerts.yml"))));
        return queries;
    }

    private static List<String> labelsIn(String text) {
        return Stream.of("(\\w+)[=!][=~]?\"", "by \\(([^)]*)\\)", "\\$labels\\.(\\w+)", "label_values\\(.*, (\\w+)\\)")
                .flatMap(use -> found(use, text).stream())
                .flatMap(names -> Stream.of(names.split(", ", -1)))
                .toList();
    }

    private static List<String> found(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
