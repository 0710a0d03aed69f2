package io.driftwood.server;

import io.driftwood.directory.AttemptTotals;
import io.driftwood.directory.status.StatusSnapshot;
import io.driftwood.node.LoopTimes;
import io.driftwood.node.NodeHealth;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.TimeHistogram;
import io.driftwood.routing.RoutingMeter;
import io.driftwood.shard.ShardTimes;
import io.driftwood.shard.activity.ContentionCounts;
import io.driftwood.transport.Traffic;
import io.driftwood.wire.Build;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.MemberState;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.DiskWrites;
import io.driftwood.wire.ProcessStats;
import io.driftwood.wire.ShardStats;
import io.driftwood.wire.Shortage;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * One observation of a node, in Prometheus's format. The registry lasts for one scrape: shards come and go, and a node
 * that nobody scrapes never loads any of this.
 */
final class Metrics {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Map<String, HistogramSnapshot.Builder> histograms = new TreeMap<>();
    private Tags tags = Tags.empty();

    /** @param cluster null unless this node is the coordinator */
    record Observation(
            NodeHealth health,
            ClusterStatus status,
            @Nullable StatusSnapshot cluster,
            List<LoopTimes> times,
            Traffic traffic,
            RoutingMeter routing,
            long framesRelayed,
            List<MemoryBudget.Usage> budget,
            Map<String, Duration> certificatesLeft,
            boolean areCredentialsLoaded) {}

    private Metrics() {}

    static String scrape(Observation seen) {
        var metrics = new Metrics();
        ClusterStatus status = seen.status();
        int self = seen.health().node();
        metrics.health(seen.health());
        metrics.traffic(seen.traffic());
        metrics.routing(seen.routing(), seen.framesRelayed());
        metrics.gauge(
                "credentials.loaded",
                seen.areCredentialsLoaded() ? 1 : 0,
                "0 while changed files of credentials can't be used");
        for (var node : status.nodes()) {
            if (node.id() != self) continue;
            metrics.process(node.process(), node.memoryLimitBytes());
            metrics.disk(node.disk());
            metrics.gauge("protocol.in.force", status.protocol(), "The version of the protocol that its cluster uses");
            metrics.gauge("protocol.newest", node.build().protocols().newest(), "The newest that this node speaks");
        }
        if (seen.cluster() != null) {
            metrics.attempts(seen.cluster().attempts());
            metrics.cluster(seen.cluster().status());
        }
        for (var share : seen.budget()) metrics.budget(share);
        seen.certificatesLeft().forEach(metrics::certificate);
        seen.times().forEach(metrics::times);
        metrics.group(status.directory(), self);
        for (var shard : status.shards()) metrics.group(shard, self);
        return metrics.finish();
    }

    /** For a node that is still reading its disk. */
    static String scrapeStarting(NodeHealth health) {
        var metrics = new Metrics();
        metrics.health(health);
        return metrics.finish();
    }

    private String finish() {
        for (HistogramSnapshot.Builder each : histograms.values())
            registry.getPrometheusRegistry().register((Collector) each::build);
        String text = registry.scrape();
        registry.close();
        return text;
    }

    private void health(NodeHealth health) {
        gauge("healthy", health.healthy() ? 1 : 0, "0 if this node needs an operator");
        gauge("ready", health.ready() ? 1 : 0, "1 if /ready says so");
        tags = Tags.of("version", Build.VERSION);
        gauge("build.info", 1, "Always 1. Its label has the version of this build");
        tags = Tags.empty();
    }

    private void traffic(Traffic traffic) {
        counter("sent.packets", traffic.packetsSent(), "Writes to sockets");
        counter("received.packets", traffic.packetsReceived(), "Reads from sockets");
        counter("sent.bytes", traffic.bytesSent(), "Bytes sent, before TLS");
        counter("received.bytes", traffic.bytesReceived(), "Bytes received, after TLS");
        counter("dropped.frames", traffic.framesDropped(), "Frames that met a full queue or a closed link");
        counter("refused.peers", traffic.peersRefused(), "Connections refused for their credentials or version");
        gauge("connections", traffic.connections(), "Open connections");
        counter("turns", traffic.turns(), "Turns of the loop");
        counter("slow.turns", traffic.slowTurns(), "Turns that took over 5 ms");
        gauge("longest.turn.seconds", traffic.longestTurnNs() / 1e9, "The longest turn since the node started");
    }

    private void routing(RoutingMeter routing, long framesRelayed) {
        gauge("routes", routing.routes(), "Nodes that it has had a reason to reach");
        gauge("relayed.routes", routing.relayedRoutes(), "Those that it now reaches through a relay");
        counter("route.changes", routing.routeChanges(), "Times that a route took a relay, left one or took another");
        counter("relayed.frames", framesRelayed, "Frames that it was asked to pass on for others");
        String ofWaits = "How long a link stood in line for its turn to send";
        histogram("line_wait", Labels.of("line", "urgent"), routing.urgentWaits, ofWaits);
        histogram("line_wait", Labels.of("line", "background"), routing.backgroundWaits, ofWaits);
    }

    private void process(ProcessStats process, long memoryLimitBytes) {
        counter("cpu.seconds", process.cpuNs() / 1e9, "Processor time");
        counter("java.allocated.bytes", process.javaAllocatedBytes(), "All that it has allocated on the Java heap");
        DiskWrites writes = process.diskWrites();
        counter("disk.written.bytes", writes.bytes(), "Written to all its files");
        counter("disk.syncs", writes.syncs(), "Syncs of its log");
        counter("disk.sync.seconds", writes.syncNs() / 1e9, "The time that those took");
        counter("disk.stalled.seconds", writes.stalledNs() / 1e9, "The time that went on syncs of over 10 ms");
        gauge("resident.bytes", process.residentBytes(), "Resident memory");
        gauge("memory.limit.bytes", memoryLimitBytes, "The node's --memory, or what its disk can hold if that is less");
        if (process.longestJvmPauseNs() != ProcessStats.UNKNOWN)
            gauge("longest.jvm.pause.seconds", process.longestJvmPauseNs() / 1e9, "The JVM's longest pause");
    }

    private void disk(DiskStats disk) {
        gauge("disk.used.bytes", disk.usedBytes(), "What its files take, spare ones included");
        gauge("disk.limit.bytes", disk.limitBytes(), "Its --disk, or what it uses and is free if that is less");
        gauge("disk.state.bytes", disk.stateBytes(), "What a checkpoint of each of its members would take");
        gauge("disk.state.limit.bytes", disk.stateLimitBytes(), "The most of that which the limit is sure to hold");
        if (disk.leftMs() != DiskStats.NOT_FILLING)
            gauge("disk.left.seconds", disk.leftMs() / 1e3, "When that will be reached, at the recent rate");
    }

    private void cluster(ClusterStatus status) {
        counter("cycles.full", status.fullCycles(), "Cycles that every shard has swept");
        counter("cycles.partial", status.partialCycles(), "Cycles completed without an absent shard or program");
        gauge("cycle.last.seconds", status.cycle().lastCycleMs() / 1e3, "How long the latest cycle took");
        gauge("cycle.phase.seconds", status.cycle().phaseMs() / 1e3, "How long the cycle has been in its phase");
        gauge("cluster.problems", status.problems().size(), "How many problems `driftwood status` would list");
        gauge("programs", status.programs().size(), "Programs that have a lease");
        status.shortages().forEach(this::shortage);
    }

    private void attempts(AttemptTotals totals) {
        counter("attempts.committed", totals.committed(), "Attempts of transactions that committed, by programs' word");
        counter("attempts.lost", totals.lost(), "Those that lost a conflict, at a shard or in their own program");
    }

    private void contention(ContentionCounts counts) {
        counter("shard.conflicts", counts.conflicts, "Requests that found that something had changed");
        counter("shard.aborts", counts.aborts, "Prepared transactions that ended without committing");
        counter("shard.lock.waits", counts.lockWaits, "Requests that met a transaction's lock");
        counter("shard.queue.waits", counts.queueWaits, "Requests that gave way to queueing transactions");
    }

    private void shortage(Shortage shortage) {
        tags = Tags.of("cause", shortage.cause().name().toLowerCase(Locale.ROOT));
        gauge("shortage.shards", shortage.shards().length, "Shards that are running out of room, for this cause");
        if (shortage.fullInMs() != Shortage.UNKNOWN)
            gauge("shortage.left.seconds", shortage.fullInMs() / 1e3, "Until the first of them is full, at this rate");
    }

    private void certificate(String name, Duration left) {
        tags = Tags.of("certificate", name);
        gauge("certificate.left.seconds", left.toSeconds(), "Until it expires, and negative once it has");
    }

    private void budget(MemoryBudget.Usage share) {
        tags = Tags.of("use", share.use().name().toLowerCase(Locale.ROOT));
        gauge("budget.used.bytes", share.bytes(), "Memory held for peers");
        gauge("budget.limit.bytes", share.limitBytes(), "This use's share of the node's budget for that");
        counter("budget.refusals", share.refusals(), "Times that something was dropped or refused to keep within it");
    }

    private void group(ClusterStatus.Group group, int self) {
        for (var member : group.members()) {
            if (member.node() != self || member.state() == MemberState.MISSING) continue;
            boolean leads = member.state() == MemberState.LEADER;
            tags = Tags.of("group", String.valueOf(group.id()));
            gauge("member.leading", leads ? 1 : 0, "1 if this node leads the group; group 0 is the directory");
            gauge("member.voting", leads || member.state() == MemberState.FOLLOWER ? 1 : 0, "0 while it catches up");
            gauge("member.term", member.term(), "Its Raft term");
            gauge("member.applied", member.applied(), "The latest log entry that it has applied");
            if (group.id() != 0) shard(member.stats(), group.limitBytes());
        }
    }

    private void shard(ShardStats stats, long limitBytes) {
        gauge("shard.objects", stats.objects(), "Stored objects, live or not yet freed");
        gauge("shard.bytes", stats.bytes(), "What they take");
        gauge("shard.limit.bytes", limitBytes, "What they may take");
        counter("shard.allocated.objects", stats.allocated(), "Objects created");
        counter("shard.refused.allocations", stats.refusedAllocations(), "Requests that found it full");
        counter("shard.swept.objects", stats.freedBySweeps(), "Objects freed after a global mark");
        counter("shard.locally.freed.objects", stats.freedLocally(), "Objects freed by local collection");
        counter("shard.requests", stats.requests(), "Requests answered as leader");
        counter("shard.sent.marks", stats.marksSent(), "Marks sent to other shards");
        counter("shard.received.marks", stats.marksReceived(), "Marks received");
        counter("shard.collector.seconds", stats.collectorNs() / 1e9, "Time in slices of collection");
        gauge(
                "shard.longest.slice.seconds",
                stats.longestSliceNs() / 1e9,
                "The most collection in one turn of its node");
        gauge("shard.longest.slice.cpu.seconds", stats.longestSliceCpuNs() / 1e9, "The same, in processor time");
        counter("shard.slow.slices", stats.slowSlices(), "Slices that took a turn's collection past 5 ms");
    }

    private void times(LoopTimes loop) {
        Labels ofLoop = Labels.of("loop", String.valueOf(loop.loop()));
        histogram("log_sync", ofLoop, loop.syncs(), "From writing a batch of a loop's log until it is durable");
        for (ShardTimes shard : loop.shards()) {
            Labels ofShard = ofLoop.add("group", String.valueOf(shard.shard()));
            tags = Tags.of("group", String.valueOf(shard.shard()));
            counter(
                    "copy.hits",
                    shard.copies().hits(),
                    "Other shards' objects that reads took from the leader's copies");
            counter("copy.misses", shard.copies().misses(), "Those that reads came to, and that it had no copy of");
            contention(shard.contention());
            String ofRequests = "From a frame of requests reaching the shard's leader until its reply";
            histogram("shard_request", ofShard.add("kind", "read"), shard.reads(), ofRequests);
            histogram("shard_request", ofShard.add("kind", "write"), shard.writes(), ofRequests);
            histogram(
                    "shard_commit",
                    ofShard,
                    shard.commits(),
                    "From proposing a log entry until the leader has applied it");
        }
    }

    /** Micrometer can't be given counts that were kept elsewhere, so these go to the registry beneath it. */
    private void histogram(String name, Labels labels, TimeHistogram times, String help) {
        double[] bounds = DoubleStream.concat(
                        TimeHistogram.boundsNs().mapToDouble(ns -> ns / 1e9), DoubleStream.of(Double.POSITIVE_INFINITY))
                .toArray();
        histograms
                .computeIfAbsent(
                        name,
                        _ -> HistogramSnapshot.builder()
                                .name("driftwood_" + name + "_seconds")
                                .help(help))
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .labels(labels)
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, times.counts()))
                        .sum(times.sumSeconds())
                        .build());
    }

    private void gauge(String name, Number value, String help) {
        Gauge.builder("driftwood." + name, () -> value)
                .description(help)
                .tags(tags)
                .register(registry);
    }

    private void counter(String name, Number value, String help) {
        FunctionCounter.builder("driftwood." + name, registry, _ -> value.doubleValue())
                .description(help)
                .tags(tags)
                .register(registry);
    }
}
