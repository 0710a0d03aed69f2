package io.driftwood.torture.fault;

import io.driftwood.torture.check.GarbageCheck;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.CalmSpellMonitor;
import io.driftwood.torture.machine.FaultProxy.LinkFault;
import io.driftwood.torture.machine.FaultProxy.Rule;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ProcessStats;
import io.driftwood.wire.ShardStats;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Faults that are staged one at a time on a whole cluster, because something is measured while they last. */
public record MeasuredScenarios(Testbed testbed, StatusPoller poller, Recorder recorder, SplittableRandom random) {
    private static final int CALM_MS = 5_000;
    private static final int SETTLE_MS = 100;
    private static final int OUTAGE_CYCLES = 20;

    private static final int DIRECTORY_OUTAGE_MS = 9_000;

    private static final int MIN_OUTAGE_MS = 30_000;
    private static final int MAX_OUTAGE_MS = 150_000;

    /** No fault at all: the time in which the probe counts, and the usual waits are measured. */
    public void calm() {
        try (CalmSpellMonitor _ = new CalmSpellMonitor(recorder, testbed.nodes())) {
            Clock.sleepMs(SETTLE_MS);
            Recorder.Entry entry = recorder.begin(LoadNames.WATCH, "calm", "");
            long before = poller.last().fullCycles();
            var _ = poller.operator().collectAsync(); // a spell without a cycle would prove nothing
            Clock.sleepMs(CALM_MS / 2);
            ClusterStatus halfway = poller.last();
            Clock.sleepMs(CALM_MS / 2);
            ClusterStatus after = poller.last();
            entry.done(after.fullCycles() - before);
            noteStalls("first half", halfway);
            noteStalls("second half", after);
        }
    }

    /** The nodes' own word, to help explain a slow probe. It reaches back three to six seconds, and no check reads it. */
    private void noteStalls(String when, ClusterStatus status) {
        for (ClusterStatus.Node node : status.nodes()) {
            List<ShardStats> members = status.shards().stream()
                    .flatMap(shard -> shard.members().stream())
                    .filter(member -> member.node() == node.id())
                    .map(ClusterStatus.Member::stats)
                    .toList();
            long pauseNs = node.process().recentJvmPauseNs();
            String note = "%s, %d s old: turn %.1f ms, JVM pause %s, slice %.1f (%.1f CPU)"
                    .formatted(
                            when,
                            node.uptimeMs() / 1000,
                            node.process().recentTurnNs() / 1e6,
                            pauseNs == ProcessStats.UNKNOWN ? "unknown" : "%.1f".formatted(pauseNs / 1e6),
                            members.stream()
                                            .mapToLong(ShardStats::recentSliceNs)
                                            .max()
                                            .orElse(0)
                                    / 1e6,
                            members.stream()
                                            .mapToLong(ShardStats::recentSliceCpuNs)
                                            .max()
                                            .orElse(0)
                                    / 1e6);
            recorder.begin(LoadNames.WATCH, "stalls", node.host()).note(note).done(0);
        }
    }

    public void oneNodePaused() {
        ClusterStatus status = poller.last();
        ClusterStatus.Node victim =
                status.nodes().get(random.nextInt(status.nodes().size()));
        String led = status.shards().stream()
                .filter(shard -> shard.leader() == victim.id())
                .map(shard -> Integer.toString(shard.id()))
                .collect(Collectors.joining(" "));
        FaultContext.find(testbed, status, victim.id()).forEach(node -> {
            Recorder.Entry fault = recorder.begin(LoadNames.FAULT, Fault.PAUSE.word(), node.name());
            Recorder.Entry scenario = recorder.begin(LoadNames.WATCH, "one-node-paused", node.name());
            node.pause();
            Clock.sleepMs(NodeFaults.PAUSE_MS);
            node.resume();
            scenario.note(led).done(0);
            fault.note(victim.id() == status.coordinator() ? "measured; at the coordinator" : "measured")
                    .done(0);
        });
        Clock.sleepMs(1_000);
    }

    /** False if every shard would take the directory's majority with it. */
    public boolean shardOutage(long live) {
        long lengthMs = outageMs();
        ClusterStatus status = poller.last();
        List<ClusterStatus.Group> shards = new ArrayList<>(status.shards());
        Collections.shuffle(shards, random);
        for (int size = 3; size >= 2; size--) {
            for (ClusterStatus.Group shard : shards) {
                Optional<List<NodeProcess>> down = spareDirectory(status, shard, size);
                if (down.isEmpty()) continue;
                cutOff(down.get(), shard.id(), live, lengthMs);
                return true;
            }
        }
        return false;
    }

    private Optional<List<NodeProcess>> spareDirectory(ClusterStatus status, ClusterStatus.Group shard, int size) {
        List<NodeProcess> directory = FaultContext.members(testbed, status, status.directory());
        List<NodeProcess> members = FaultContext.members(testbed, status, shard);
        List<NodeProcess> down = Stream.concat(
                        members.stream().filter(node -> !directory.contains(node)),
                        members.stream().filter(directory::contains))
                .limit(size)
                .toList();
        long lost = down.stream().filter(directory::contains).count();
        return 2 * lost < directory.size() ? Optional.of(down) : Optional.empty();
    }

    private void cutOff(List<NodeProcess> down, int shard, long live, long lengthMs) {
        isolate("shard-outage", down, () -> {
            Recorder.Entry blackout =
                    recorder.begin(LoadNames.WATCH, "unreachable", "").shard(shard);
            watchStored("shard " + shard, live, lengthMs);
            blackout.done(0);
        });
    }

    /** Just enough of the directory's members are cut off that it has no majority, for less than a lease. */
    public void directoryOutage() {
        ClusterStatus status = poller.last();
        List<NodeProcess> members = new ArrayList<>(FaultContext.members(testbed, status, status.directory()));
        Collections.shuffle(members, random);
        // They are cut off from each other too, or they would be a majority on their own side.
        List<NodeProcess> down = members.subList(0, (members.size() + 1) / 2);
        List<String> names = down.stream().map(NodeProcess::name).toList();
        List<Rule> apart = NetworkFaults.between(names, names, new LinkFault.Cut(true));
        testbed.proxy().impose(apart);
        isolate("directory-outage", down, () -> Clock.sleepMs(DIRECTORY_OUTAGE_MS));
        testbed.proxy().lift(apart);
    }

    /** Cuts some nodes off from everybody else meanwhile, and writes down which shards keep a majority outside. */
    private void isolate(String what, List<NodeProcess> down, Runnable meanwhile) {
        ClusterStatus status = poller.last();
        List<String> names = down.stream().map(NodeProcess::name).toList();
        List<String> everyone = Stream.concat(
                        Stream.of("torture"),
                        Stream.concat(
                                testbed.nodes().stream().map(NodeProcess::name),
                                testbed.programs().stream().map(ProgramProcess::name)))
                .filter(name -> !names.contains(name))
                .toList();
        List<Rule> rules = NetworkFaults.between(names, everyone, new LinkFault.Cut(random.nextBoolean()));
        Recorder.Entry fault = recorder.begin(LoadNames.FAULT, what, String.join(" ", names));
        testbed.proxy().impose(rules);
        List<Recorder.Entry> spared = status.shards().stream()
                .filter(shard -> keepsMajority(FaultContext.members(testbed, status, shard), down))
                .map(shard -> recorder.begin(LoadNames.WATCH, "spared", what).shard(shard.id()))
                .toList();
        meanwhile.run();
        spared.forEach(entry -> entry.done(0));
        testbed.proxy().lift(rules);
        fault.done(0);
    }

    private static boolean keepsMajority(List<NodeProcess> members, List<NodeProcess> down) {
        return 2 * members.stream().filter(down::contains).count() < members.size();
    }

    /** The program's lease must outlast this, or its expiry would end the outage. */
    public void programOutage(ProgramProcess program, long live) {
        long lengthMs = outageMs();
        Recorder.Entry fault = recorder.begin(LoadNames.FAULT, "pause-program-outage", program.name());
        program.pause();
        watchStored(program.name(), live, lengthMs);
        program.resume();
        fault.done(0);
    }

    /** Times a few cycles at their own pace. */
    private long outageMs() {
        poller.awaitCycles(1, StatusPoller.within(30_000));
        long start = recorder.clock().nowUs();
        long cycles = poller.awaitCycles(3, StatusPoller.within(30_000)).orElse(1);
        long cycleMs = (recorder.clock().nowUs() - start) / 1000 / cycles;
        return Math.max(MIN_OUTAGE_MS, OUTAGE_CYCLES * cycleMs);
    }

    private void watchStored(String absent, long live, long lengthMs) {
        Recorder.Entry entry = recorder.begin(LoadNames.WATCH, "outage", absent).expect(live);
        long partialBefore = poller.last().partialCycles();
        StoredObjectTracker stock = new StoredObjectTracker(poller.last());
        // With less garbage than this, a collector that did nothing would pass.
        double enough = GarbageCheck.MAX_STORED_OVER_LIVE * live;
        BooleanSupplier tooShort = StatusPoller.within(lengthMs);
        BooleanSupplier notTooLong = StatusPoller.within(MAX_OUTAGE_MS);
        while (tooShort.getAsBoolean() || (stock.allocated() < enough && notTooLong.getAsBoolean())) {
            Clock.sleepMs(40);
            stock.update(poller.last());
        }
        if (stock.allocated() < enough)
            recorder.begin(LoadNames.WATCH, "skipped", "outage of " + absent)
                    .note("the loads made too little garbage to tell")
                    .done(0);
        entry.value(stock.allocated())
                .note(poller.last().partialCycles() - partialBefore + " partial cycles")
                .done(stock.maxStored());
    }
}
