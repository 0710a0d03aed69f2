package io.driftwood.bench;

import static io.driftwood.bench.TrialFigures.round;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.freight.FreightWorkload;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.Stream;

/**
 * A benchmark's result. bench/README.md says what each figure means.
 *
 * @param limitMs the limit on p99 that the search worked to. Only 10 ms qualifies.
 * @param searchedPerS what the search found, if there was one
 * @param earlier the trials that led up to this one
 */
record BenchReport(
        FreightWorkload workload,
        int nodes,
        JobOptions options,
        double limitMs,
        OptionalDouble searchedPerS,
        List<Trial> earlier,
        Trial trial,
        AuditResult result) {
    private static final double MIN_REMOTE_SHARE = 0.27;
    private static final double MIN_SPANNING_SHARE = 0.75;

    /** Empty if it qualifies under this limit. */
    List<String> shortfalls(double p99LimitMs) {
        List<String> shortfalls = trial.strains(p99LimitMs);
        if (result.wrong() > 0) shortfalls.add(result.wrong() + " answers were wrong");
        if (trial.cluster().cycles() < Trial.MIN_CYCLES)
            shortfalls.add("it spans fewer than " + Trial.MIN_CYCLES + " cycles");
        if (result.findings().remoteShare() < MIN_REMOTE_SHARE) shortfalls.add("under 27% of links cross nodes");
        if (result.findings().spanningShare() < MIN_SPANNING_SHARE) shortfalls.add("under 75% of plans span nodes");
        return shortfalls;
    }

    ObjectNode json() {
        ObjectNode json = TrialFigures.MAPPER.createObjectNode();
        json.put("qualifies", shortfalls(Trial.P99_LIMIT_MS).isEmpty());
        shortfalls(Trial.P99_LIMIT_MS).forEach(json.putArray("shortfalls")::add);
        if (limitMs != Trial.P99_LIMIT_MS)
            json.put("relaxed_p99_limit_ms", round(limitMs))
                    .put("meets_relaxed_limit", shortfalls(limitMs).isEmpty());
        json.setAll(new TrialFigures(trial, nodes).json());
        json.put("remote_share", round(result.findings().remoteShare()))
                .put("spanning_share", round(result.findings().spanningShare()))
                .put("wrong", result.wrong())
                .put("hub_referrers", result.findings().hubReferrers())
                .put("reachable_at_end", result.reachable())
                .put("stored_at_end", result.stored())
                .put("planners", options.allPlanners())
                .put("blocking", options.blocking)
                .put("tls", options.tls)
                .put("delay_ms", options.delayMs)
                .put("node_cores", options.nodeCores)
                .put("planner_cores", options.plannerCores)
                .put("chain", options.chain)
                .put("chain_shape", options.chainShape.name())
                .set("workload", TrialFigures.MAPPER.valueToTree(workload));
        searchedPerS.ifPresent(rate -> json.put("search_per_s", Math.round(rate)));
        var search = json.putArray("search");
        for (Trial probe : earlier) {
            search.addObject()
                    .put("offered_per_s", round(probe.rate()))
                    .put("replans_per_s", round(probe.replansPerS()))
                    .put("won_per_s", round(probe.wonPerS()))
                    .put("seconds", round(probe.planners().seconds()))
                    .put("p99_ms", probe.p99Ms())
                    .put("stored_over_live_max", round(probe.storedOverLive()))
                    .set("machine", TrialFigures.MAPPER.valueToTree(probe.machine()));
        }
        return json;
    }

    void write(Path jsonFile, Path chartFile) {
        new TrialFigures(trial, nodes).write(json(), jsonFile, chartFile, limitMs);
    }

    void summarize(PrintWriter out) {
        ObjectNode json = json();
        List<String> lines = List.of(
                "nodes planners seconds warm_up_s offered_per_s",
                "cycles cycle_s_max stored_over_live_max collector_pause_ms_max",
                "collector_slice_ms_max collector_slice_cpu_ms_max",
                "remote_share bytes_per_object_copy packets_per_replan",
                "server_cores_busy replans_per_server_cpu_s client_cores_busy replans_per_client_cpu_s",
                "disk_bytes_per_replan syncs_per_s sync_ms_mean java_garbage_mb_per_s",
                "disk_stalled_percent seconds_with_disk_stalls p999_ms_without_disk_stalls",
                "round_trip_ms p50_round_trips",
                "p50_ms p99_ms p999_ms max_ms missed wrong",
                "replans_per_s won_per_s qualifies");
        for (String line : lines) {
            out.println(String.join(
                    "  ",
                    Stream.of(line.split(" ", -1))
                            .map(key -> key + "=" + json.get(key))
                            .toList()));
        }
        searchedPerS.ifPresent(rate -> out.println("search_per_s=" + Math.round(rate)));
        List<String> shortfalls = shortfalls(Trial.P99_LIMIT_MS);
        if (!shortfalls.isEmpty()) out.println("It does not qualify: " + String.join("; ", shortfalls) + ".");
        if (limitMs != Trial.P99_LIMIT_MS) out.printf("RELAXED: the limit on p99 was %.1f ms, not 10.%n", limitMs);
    }
}
