package io.driftwood.torture.fault;

import io.driftwood.torture.check.Promise;
import io.driftwood.torture.load.Watcher;
import io.driftwood.torture.machine.Lab;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.machine.Switchboard.Rule;
import io.driftwood.torture.machine.Switchboard.Trouble;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.Loads;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * G10: a busy program is cut off from one shard's nodes, and still reaches the coordinator. It is not silent, so no cycle
 * may go on without it, and none may wait for the cut to heal.
 */
public record HalfCut(Lab lab, Watcher watcher, Recorder recorder, SplittableRandom random) {
    /** Longer than the program's lease, and than the time after which its connections break. */
    private static final int CUT_MS = 25_000;

    private static final int REST_MS = 3_000;
    private static final String NAME = "program-half-cut";

    /** Once both ways, and once one way. */
    public void perform(ProgramProcess program) {
        cut(program, List.of(0, 1));
        Clock.sleepMs(REST_MS);
        cut(program, List.of(random.nextInt(2)));
    }

    /** G11: the same, from the coordinator's own node, both ways and then each way. It must not expire either. */
    public void fromCoordinator(ProgramProcess program) {
        for (List<Integer> directions : List.of(List.of(0, 1), List.of(0), List.of(1))) {
            ClusterStatus status = watcher.last();
            List<String> names = Strike.find(lab, status, status.coordinator())
                    .map(NodeProcess::name)
                    .toList();
            List<Rule> both =
                    NetworkFaults.between(List.of(program.name()), names, new Trouble.Cut(random.nextBoolean()));
            List<Rule> rules = directions.stream().map(both::get).toList();
            Recorder.Entry fault = recorder.begin(Loads.FAULT, "coordinator-cut", program.name());
            lab.switchboard().impose(rules);
            watchCycles(program, 0, List.of());
            lab.switchboard().lift(rules);
            fault.note("from " + names + ", " + way(directions)).done(0);
            if (!programIds(watcher.last()).containsAll(programIds(status)))
                recorder.begin(Loads.WATCH, "broken", Promise.LEASES.name())
                        .note("a program expired though it could reach every node but one")
                        .done(0);
            Clock.sleepMs(REST_MS);
        }
    }

    private static List<Integer> programIds(ClusterStatus status) {
        return status.programs().stream().map(ClusterStatus.Program::id).toList();
    }

    private static String way(List<Integer> directions) {
        if (directions.size() > 1) return "both ways";
        return directions.contains(0) ? "they don't hear it" : "it doesn't hear them";
    }

    private void cut(ProgramProcess program, List<Integer> directions) {
        ClusterStatus status = watcher.last();
        List<ClusterStatus.Group> shards = status.shards().stream()
                .filter(shard -> shard.leader() != status.coordinator())
                .toList();
        if (shards.isEmpty()) {
            skipped("the coordinator led every shard");
            return;
        }
        ClusterStatus.Group shard = shards.get(random.nextInt(shards.size()));
        List<Integer> lost = shard.members().stream()
                .map(ClusterStatus.Member::node)
                .filter(node -> node != status.coordinator())
                .toList();
        List<String> names = lost.stream()
                .flatMap(id -> Strike.find(lab, status, id))
                .map(NodeProcess::name)
                .toList();
        List<Rule> both = NetworkFaults.between(List.of(program.name()), names, new Trouble.Cut(random.nextBoolean()));
        List<Rule> rules = directions.stream().map(both::get).toList();
        Recorder.Entry fault = recorder.begin(Loads.FAULT, NAME, program.name());
        lab.switchboard().impose(rules);
        watchCycles(program, shard.id(), lost);
        lab.switchboard().lift(rules);
        fault.note("from " + names + ", " + way(directions)).done(0);
    }

    /** It keeps asking for cycles, so that a long gap is a wait and not the pacer's rest. */
    private void watchCycles(ProgramProcess program, int shard, List<Integer> lost) {
        Recorder.Entry entry =
                recorder.begin(Loads.WATCH, "half-cut", program.name()).shard(shard);
        long first = watcher.last().fullCycles();
        long cycles = first;
        long completedUs = recorder.clock().nowUs();
        long longestGapUs = 0;
        var asked = watcher.operator().collectAsync();
        for (BooleanSupplier going = Watcher.within(CUT_MS); going.getAsBoolean(); Clock.sleepMs(40)) {
            if (asked.isDone()) asked = watcher.operator().collectAsync();
            ClusterStatus status = watcher.last();
            if (lost.contains(status.coordinator())) {
                skipped("the coordinator moved behind the cut");
                break;
            }
            long nowUs = recorder.clock().nowUs();
            longestGapUs = Math.max(longestGapUs, nowUs - completedUs);
            if (status.fullCycles() > cycles) completedUs = nowUs;
            cycles = Math.max(cycles, status.fullCycles());
        }
        entry.value(cycles - first).done(longestGapUs);
    }

    private void skipped(String why) {
        recorder.begin(Loads.WATCH, "skipped", "some of " + NAME).note(why).done(0);
    }
}
