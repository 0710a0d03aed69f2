package io.driftwood.torture.fault;

import io.driftwood.client.DriftwoodException;
import io.driftwood.torture.check.Promise;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.FaultProxy.LinkFault;
import io.driftwood.torture.machine.FaultProxy.Rule;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * N6: a node that leads a shard loses its link to the coordinator, and no other. Full cycles must go on, the status must
 * name the link, and whatever it advises is written down.
 */
public record CoordinatorLinkCut(Testbed testbed, StatusPoller poller, Recorder recorder, SplittableRandom random) {
    /** Into the time when the node is taken for dead. */
    private static final int CUT_MS = (ClusterRepair.GRACE_S + 8) * 1000;

    private static final Pattern ADVICE = Pattern.compile("driftwood recover (\\d+)");

    public void perform() {
        ClusterStatus status = poller.last();
        List<ClusterStatus.Group> shards = new ArrayList<>(status.shards());
        Collections.shuffle(shards, random);
        int leader = shards.stream()
                .mapToInt(ClusterStatus.Group::leader)
                .filter(node -> node != 0 && node != status.coordinator())
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("only the coordinator leads a shard"));
        NodeProcess node =
                FaultContext.find(testbed, status, leader).findFirst().orElseThrow();
        NodeProcess coordinator = FaultContext.find(testbed, status, status.coordinator())
                .findFirst()
                .orElseThrow();
        List<Rule> rules = NetworkFaults.between(
                List.of(node.name()), List.of(coordinator.name()), new LinkFault.Cut(random.nextBoolean()));
        Recorder.Entry fault = recorder.begin(LoadNames.FAULT, "coordinator-link-cut", node.name());
        testbed.proxy().impose(rules);
        Recorder.Entry cycles = recorder.begin(LoadNames.WATCH, "link-cut", node.name());
        var watch = new CycleWatch(poller, recorder.clock());
        String link = "link between node %d and node %d is down"
                .formatted(Math.min(leader, status.coordinator()), Math.max(leader, status.coordinator()));
        boolean isNamed = false;
        for (BooleanSupplier going = StatusPoller.within(CUT_MS); going.getAsBoolean(); Clock.sleepMs(200)) {
            watch.look();
            isNamed |= poller.last().problems().toString().contains(link);
            noteAdvice("the coordinator", poller.last());
            try {
                noteAdvice(node.name(), poller.operator().nodeStatus(node.address()));
            } catch (DriftwoodException silent) {
                // Then it has advised nothing.
            }
        }
        cycles.value(watch.cycles()).done(watch.longestGapUs());
        if (!isNamed)
            recorder.begin(LoadNames.WATCH, "broken", Promise.STATUS.name())
                    .note("the status never said that the " + link)
                    .done(0);
        testbed.proxy().lift(rules);
        fault.note("from " + coordinator.name()).done(0);
    }

    private void noteAdvice(String source, ClusterStatus status) {
        for (String problem : status.problems()) {
            ADVICE.matcher(problem)
                    .results()
                    .forEach(advice -> recorder.begin(LoadNames.WATCH, "advice", source)
                            .shard(Integer.parseInt(advice.group(1)))
                            .note(problem)
                            .done(0));
        }
    }
}
