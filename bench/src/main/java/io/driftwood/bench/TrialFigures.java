package io.driftwood.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.admin.CommandException;
import io.driftwood.bench.load.Effort.Counter;
import io.driftwood.bench.load.Tally;
import io.driftwood.bench.load.Tally.Count;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What one trial measured, as JSON and as a chart. bench/README.md says what each figure means. */
record TrialFigures(Trial trial, int nodes) {
    static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    ObjectNode json() {
        ObjectNode json = MAPPER.createObjectNode();
        replans(json);
        cluster(json);
        json.set("failures", new FailureFigures(trial.planners()).json());
        json.set("tail", new TailFigures(trial.planners()).json());
        return json.put("live", trial.live()).put("nodes", nodes).set("machine", MAPPER.valueToTree(trial.machine()));
    }

    private void replans(ObjectNode json) {
        Tally tally = trial.tally();
        json.put("replans_per_s", round(trial.replansPerS()))
                .put("won_per_s", round(trial.wonPerS()))
                .put("offered_per_s", round(trial.rate()))
                .put(
                        "replans_per_server_cpu_s",
                        ratio(trial.replansPerS(), trial.cluster().coresBusy()))
                .put(
                        "replans_per_client_cpu_s",
                        ratio(trial.replansPerS(), trial.planners().cores()))
                .put("p50_ms", tally.percentileMs(50))
                .put("round_trip_ms", tally.roundTripMs())
                .put("p50_round_trips", ratio(tally.percentileMs(50), tally.roundTripMs()))
                .put("p99_ms", tally.percentileMs(99))
                .put("p999_ms", tally.percentileMs(99.9))
                .put("p999_ms_without_disk_stalls", trial.calm().tally().percentileMs(99.9))
                .put("seconds_with_disk_stalls", trial.calm().stalledSeconds())
                .put("max_ms", tally.percentileMs(100))
                .put("max_acknowledged_ms", tally.slowestAcknowledgedMs())
                .put("acknowledged", tally.acknowledged())
                .put("missed", tally.get(Count.MISSED))
                .put("refused", tally.refused())
                .put("refusal_p99_ms", tally.refusalPercentileMs(99))
                .put("handed_off", tally.get(Count.HANDED_OFF))
                .put("migrated", tally.get(Count.MIGRATED))
                .put("seconds", round(trial.planners().seconds()))
                .put("warm_up_s", trial.warmUpS());
    }

    private void cluster(ObjectNode json) {
        ClusterUsage usage = trial.cluster();
        json.put("stored_over_live_max", round(trial.storedOverLive()))
                .put("cycles", usage.cycles())
                .put("partial_cycles", usage.partialCycles())
                .put("cycle_s_max", usage.longestCycleS())
                .<ObjectNode>set("cycles_s", MAPPER.valueToTree(usage.cyclesS()))
                .put(
                        "collector_pause_ms_max",
                        usage.longestJvmPauseMs()
                                .map(ms -> round(Math.max(ms, usage.longestSliceMs())))
                                .orElse(null))
                .put("collector_slice_ms_max", round(usage.longestSliceMs()))
                .put("collector_slice_cpu_ms_max", round(usage.longestSliceCpuMs()))
                .put("node_turn_ms_max", round(usage.longestTurnMs()))
                .put(
                        "node_jvm_pause_ms_max",
                        usage.longestJvmPauseMs().map(TrialFigures::round).orElse(null))
                .put(
                        "collector_cores_per_node",
                        ratio(usage.collectorCpuS(), trial.planners().seconds() * nodes))
                .put("server_cores_busy", round(usage.coresBusy()))
                .put("node_cores_median", round(usage.nodeCoresAt(0.5)))
                .put("node_cores_max", round(usage.nodeCoresAt(1)))
                .put("client_cores_busy", round(trial.planners().cores()))
                .put("bytes_per_object_copy", round(usage.bytesPerObjectCopy()))
                .put("node_resident_mb_max", usage.nodeResidentBytesMax() / 1_000_000)
                .put(
                        "packets_per_replan",
                        ratio(usage.packetsPerS() + trial.planners().perSecond(Counter.PACKETS), trial.replansPerS()))
                .put("planner_route_changes_per_s", round(trial.planners().perSecond(Counter.ROUTE_CHANGES)))
                .put(
                        "planner_line_ms_mean",
                        ratio(
                                trial.planners().perSecond(Counter.IN_LINE_NS) / 1e6,
                                trial.planners().perSecond(Counter.TURNS)))
                .put("disk_bytes_per_replan", ratio(usage.diskBytesPerS(), trial.replansPerS()))
                .put("syncs_per_s", round(usage.syncsPerS()))
                .put("sync_ms_mean", ratio(usage.syncingMsPerS(), usage.syncsPerS()))
                .put("disk_stalled_percent", round(100 * usage.stalledShare()))
                .put("java_garbage_mb_per_s", round(usage.javaGarbageBytesPerS() / 1e6))
                .put("marks_received_by_hub_shard", usage.marksReceived(trial.hubShard()))
                .put("marks_received_median", usage.marksReceivedAt(0.5))
                .put("marks_received_max", usage.marksReceivedAt(1));
    }

    /** @param json these figures, with whatever the caller has added */
    void write(ObjectNode json, Path jsonFile, Path chartFile, double limitMs) {
        json.set("timeline", MAPPER.valueToTree(trial.timeline()));
        String title = "%,.0f replans/s on %d nodes, p99 %.1f ms".formatted(trial.replansPerS(), nodes, trial.p99Ms());
        save(jsonFile, json.toPrettyString() + "\n");
        save(chartFile, TimelineChart.draw(title, trial.timeline(), limitMs));
    }

    static void save(Path file, String text) {
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            Files.writeString(file, text);
        } catch (IOException e) {
            throw new CommandException("cannot write the results: " + e);
        }
    }

    static double ratio(double amount, double per) {
        return per == 0 ? 0 : round(amount / per);
    }

    static double round(double value) {
        double scale = value >= 1000 ? 1 : 1000;
        return Math.round(value * scale) / scale;
    }
}
