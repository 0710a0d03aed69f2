package io.driftwood.cli.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.cli.admin.CommandException;
import io.driftwood.freight.Workload;
import io.driftwood.freight.fleet.Tally;
import io.driftwood.freight.fleet.Tally.Count;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A benchmark's result. docs/benchmark.md says what each figure means.
 *
 * @param limitMs the limit on p99 that the search worked to. Only 10 ms qualifies.
 * @param earlier the trials that led up to this one
 */
record Report(
        Workload workload,
        int nodes,
        JobOptions options,
        double limitMs,
        List<Trial> earlier,
        Trial trial,
        Verdict verdict) {
    private static final double MIN_REMOTE_SHARE = 0.27;
    private static final double MIN_SPANNING_SHARE = 0.75;

    /** Empty if it qualifies under this limit. */
    List<String> shortfalls(double p99LimitMs) {
        List<String> shortfalls = trial.strains(p99LimitMs);
        if (verdict.wrong() > 0) shortfalls.add(verdict.wrong() + " answers were wrong");
        if (trial.cluster().cycles() < Trial.MIN_CYCLES)
            shortfalls.add("it spans fewer than " + Trial.MIN_CYCLES + " cycles");
        if (verdict.findings().remoteShare() < MIN_REMOTE_SHARE) shortfalls.add("under 27% of links cross nodes");
        if (verdict.findings().spanningShare() < MIN_SPANNING_SHARE) shortfalls.add("under 75% of plans span nodes");
        return shortfalls;
    }

    ObjectNode json() {
        ObjectMapper mapper = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
        ObjectNode json = mapper.createObjectNode();
        json.put("qualifies", shortfalls(Trial.P99_LIMIT_MS).isEmpty());
        shortfalls(Trial.P99_LIMIT_MS).forEach(json.putArray("shortfalls")::add);
        if (limitMs != Trial.P99_LIMIT_MS)
            json.put("relaxed_p99_limit_ms", round(limitMs))
                    .put("meets_relaxed_limit", shortfalls(limitMs).isEmpty());
        replans(json);
        cluster(json);
        json.put("remote_share", round(verdict.findings().remoteShare()))
                .put("spanning_share", round(verdict.findings().spanningShare()))
                .put("wrong", verdict.wrong())
                .put("live", trial.live())
                .put("reachable_at_end", verdict.reachable())
                .put("stored_at_end", verdict.stored())
                .put("nodes", nodes)
                .put("planners", options.allPlanners())
                .put("tls", options.tls)
                .put("node_cores", options.nodeCores)
                .put("planner_cores", options.plannerCores)
                .put("chain", options.chain)
                .set("workload", mapper.valueToTree(workload));
        var search = json.putArray("search");
        for (Trial probe : earlier) {
            search.addObject()
                    .put("offered_per_s", round(probe.rate()))
                    .put("replans_per_s", round(probe.replansPerS()))
                    .put("seconds", round(probe.planners().seconds()))
                    .put("p99_ms", probe.p99Ms())
                    .put("stored_over_live_max", round(probe.storedOverLive()));
        }
        return json.set("timeline", mapper.valueToTree(trial.timeline()));
    }

    private void replans(ObjectNode json) {
        Tally tally = trial.tally();
        json.put("replans_per_s", round(trial.replansPerS()))
                .put("won_per_s", round(tally.get(Count.WON) / trial.planners().seconds()))
                .put("offered_per_s", round(trial.rate()))
                .put(
                        "replans_per_server_cpu_s",
                        ratio(trial.replansPerS(), trial.cluster().coresBusy()))
                .put(
                        "replans_per_client_cpu_s",
                        ratio(trial.replansPerS(), trial.planners().cores()))
                .put("p50_ms", tally.percentileMs(50))
                .put("p99_ms", tally.percentileMs(99))
                .put("p999_ms", tally.percentileMs(99.9))
                .put("max_ms", tally.percentileMs(100))
                .put("max_acknowledged_ms", tally.slowestAcknowledgedMs())
                .put("acknowledged", tally.acknowledged())
                .put("missed", tally.get(Count.MISSED))
                .put("handed_off", tally.get(Count.HANDED_OFF))
                .put("migrated", tally.get(Count.MIGRATED))
                .put("seconds", round(trial.planners().seconds()))
                .put("warm_up_s", trial.warmUpS());
    }

    private void cluster(ObjectNode json) {
        Usage usage = trial.cluster();
        json.put("stored_over_live_max", round(trial.storedOverLive()))
                .put("cycles", usage.cycles())
                .put("partial_cycles", usage.partialCycles())
                .put("cycle_s_max", usage.longestCycleS())
                .put("collector_pause_ms_max", round(Math.max(usage.longestSliceMs(), usage.longestJvmPauseMs())))
                .put("collector_slice_ms_max", round(usage.longestSliceMs()))
                .put("node_turn_ms_max", round(usage.longestTurnMs()))
                .put("node_jvm_pause_ms_max", round(usage.longestJvmPauseMs()))
                .put(
                        "collector_cores_per_node",
                        ratio(usage.collectorCpuS(), trial.planners().seconds() * nodes))
                .put("server_cores_busy", round(usage.coresBusy()))
                .put("client_cores_busy", round(trial.planners().cores()))
                .put("bytes_per_object_copy", round(usage.bytesPerObjectCopy()))
                .put("node_resident_mb_max", usage.nodeResidentBytesMax() / 1_000_000)
                .put(
                        "packets_per_replan",
                        ratio(usage.packetsPerS() + trial.planners().packetsPerS(), trial.replansPerS()));
    }

    void write(Path jsonFile, Path chartFile) {
        String title = "%,.0f replans/s on %d nodes, p99 %.1f ms".formatted(trial.replansPerS(), nodes, trial.p99Ms());
        try {
            Files.createDirectories(jsonFile.toAbsolutePath().getParent());
            Files.createDirectories(chartFile.toAbsolutePath().getParent());
            Files.writeString(jsonFile, json().toPrettyString() + "\n");
            Files.writeString(chartFile, Chart.draw(title, trial.timeline(), limitMs));
        } catch (IOException e) {
            throw new CommandException("cannot write the results: " + e);
        }
    }

    void summarize(PrintWriter out) {
        ObjectNode json = json();
        List<String> lines = List.of(
                "nodes planners seconds warm_up_s offered_per_s",
                "cycles cycle_s_max stored_over_live_max collector_pause_ms_max",
                "remote_share bytes_per_object_copy packets_per_replan",
                "server_cores_busy replans_per_server_cpu_s client_cores_busy replans_per_client_cpu_s",
                "p50_ms p99_ms p999_ms max_ms missed wrong",
                "replans_per_s won_per_s qualifies");
        for (String line : lines) {
            out.println(String.join(
                    "  ",
                    Stream.of(line.split(" ", -1))
                            .map(key -> key + "=" + json.get(key))
                            .toList()));
        }
        List<String> shortfalls = shortfalls(Trial.P99_LIMIT_MS);
        if (!shortfalls.isEmpty()) out.println("It does not qualify: " + String.join("; ", shortfalls) + ".");
        if (limitMs != Trial.P99_LIMIT_MS) out.printf("RELAXED: the limit on p99 was %.1f ms, not 10.%n", limitMs);
    }

    private static double ratio(double amount, double per) {
        return per == 0 ? 0 : round(amount / per);
    }

    private static double round(double value) {
        double scale = value >= 1000 ? 1 : 1000;
        return Math.round(value * scale) / scale;
    }
}
