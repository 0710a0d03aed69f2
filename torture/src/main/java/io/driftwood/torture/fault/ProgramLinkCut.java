package io.driftwood.torture.fault;

import io.driftwood.torture.check.Promise;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.FaultProxy.LinkFault;
import io.driftwood.torture.machine.FaultProxy.Rule;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * N6: a busy program is cut off from one shard's nodes, and still reaches the coordinator. It is not silent, so no cycle
 * may go on without it, and none may wait for the cut to heal.
 */
public record ProgramLinkCut(Testbed testbed, StatusPoller poller, Recorder recorder, SplittableRandom random) {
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

    /** The same, from the coordinator's own node, both ways and then each way. It must not expire either. */
    public void fromCoordinator(ProgramProcess program) {
        for (List<Integer> directions : List.of(List.of(0, 1), List.of(0), List.of(1))) {
            ClusterStatus status = poller.last();
            List<String> names = FaultContext.find(testbed, status, status.coordinator())
                    .map(NodeProcess::name)
                    .toList();
            List<Rule> both =
                    NetworkFaults.between(List.of(program.name()), names, new LinkFault.Cut(random.nextBoolean()));
            List<Rule> rules = directions.stream().map(both::get).toList();
            Recorder.Entry fault = recorder.begin(LoadNames.FAULT, "coordinator-cut", program.name());
            testbed.proxy().impose(rules);
            watchCycles(program, 0, List.of());
            testbed.proxy().lift(rules);
            fault.note("from " + names + ", " + way(directions)).done(0);
            if (!programIds(poller.last()).containsAll(programIds(status)))
                recorder.begin(LoadNames.WATCH, "broken", Promise.LEASES.name())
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
        ClusterStatus status = poller.last();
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
                .flatMap(id -> FaultContext.find(testbed, status, id))
                .map(NodeProcess::name)
                .toList();
        List<Rule> both =
                NetworkFaults.between(List.of(program.name()), names, new LinkFault.Cut(random.nextBoolean()));
        List<Rule> rules = directions.stream().map(both::get).toList();
        Recorder.Entry fault = recorder.begin(LoadNames.FAULT, NAME, program.name());
        testbed.proxy().impose(rules);
        watchCycles(program, shard.id(), lost);
        testbed.proxy().lift(rules);
        fault.note("from " + names + ", " + way(directions)).done(0);
    }

    private void watchCycles(ProgramProcess program, int shard, List<Integer> lost) {
        Recorder.Entry entry =
                recorder.begin(LoadNames.WATCH, "half-cut", program.name()).shard(shard);
        var watch = new CycleWatch(poller, recorder.clock());
        for (BooleanSupplier going = StatusPoller.within(CUT_MS); going.getAsBoolean(); Clock.sleepMs(40)) {
            if (lost.contains(poller.last().coordinator())) {
                skipped("the coordinator moved behind the cut");
                break;
            }
            watch.look();
        }
        entry.value(watch.cycles()).done(watch.longestGapUs());
    }

    private void skipped(String why) {
        recorder.begin(LoadNames.WATCH, "skipped", "some of " + NAME).note(why).done(0);
    }
}
