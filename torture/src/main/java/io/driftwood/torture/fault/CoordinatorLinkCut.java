package io.driftwood.torture.fault;

import io.driftwood.client.DriftwoodException;
import io.driftwood.torture.load.Watcher;
import io.driftwood.torture.machine.Lab;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.Switchboard.Rule;
import io.driftwood.torture.machine.Switchboard.Trouble;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.Loads;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * A node that leads a shard loses its link to the coordinator, and no other. The shard goes on serving where the
 * coordinator can't see it, and whatever the status then advises is written down. Cycles are not checked here.
 */
public record CoordinatorLinkCut(Lab lab, Watcher watcher, Recorder recorder, SplittableRandom random) {
    /** Into the time when the node is taken for dead. */
    private static final int CUT_MS = (Recovery.GRACE_S + 8) * 1000;

    private static final Pattern ADVICE = Pattern.compile("driftwood recover (\\d+)");

    public void perform() {
        ClusterStatus status = watcher.last();
        List<ClusterStatus.Group> shards = new ArrayList<>(status.shards());
        Collections.shuffle(shards, random);
        int leader = shards.stream()
                .mapToInt(ClusterStatus.Group::leader)
                .filter(node -> node != 0 && node != status.coordinator())
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("only the coordinator leads a shard"));
        NodeProcess node = Strike.find(lab, status, leader).findFirst().orElseThrow();
        NodeProcess coordinator =
                Strike.find(lab, status, status.coordinator()).findFirst().orElseThrow();
        List<Rule> rules = NetworkFaults.between(
                List.of(node.name()), List.of(coordinator.name()), new Trouble.Cut(random.nextBoolean()));
        Recorder.Entry fault = recorder.begin(Loads.FAULT, "coordinator-link-cut", node.name());
        lab.switchboard().impose(rules);
        for (BooleanSupplier going = Watcher.within(CUT_MS); going.getAsBoolean(); Clock.sleepMs(200)) {
            noteAdvice("the coordinator", watcher.last());
            try {
                noteAdvice(node.name(), watcher.operator().nodeStatus(node.address()));
            } catch (DriftwoodException silent) {
                // Then it has advised nothing.
            }
        }
        lab.switchboard().lift(rules);
        fault.note("from " + coordinator.name()).done(0);
    }

    private void noteAdvice(String source, ClusterStatus status) {
        for (String problem : status.problems()) {
            ADVICE.matcher(problem)
                    .results()
                    .forEach(advice -> recorder.begin(Loads.WATCH, "advice", source)
                            .shard(Integer.parseInt(advice.group(1)))
                            .note(problem)
                            .done(0));
        }
    }
}
