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
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * N6: a node that leads a shard loses its link to the coordinator, and no other. Full cycles must go on, the status must
 * name the link, and whatever it advises is written down. Then the same with no way around, so that the shard goes on serving
 * where the coordinator can't see it.
 */
public record CoordinatorLinkCut(Testbed testbed, StatusPoller poller, Recorder recorder, SplittableRandom random) {
    /** Into the time when the node is taken for dead. */
    private static final int CUT_MS = (ClusterRepair.GRACE_S + 8) * 1000;

    private static final Pattern ADVICE =
            Pattern.compile("driftwood recover (\\d+)|(?:^Shard (\\d+) |^The directory ).*driftwood recover --gone");

    public void perform() {
        cutOneLink();
        hideALeader();
    }

    private void cutOneLink() {
        ClusterStatus status = poller.last();
        List<ClusterStatus.Group> shards = new ArrayList<>(status.shards());
        Collections.shuffle(shards, random);
        int leader = shards.stream()
                .mapToInt(ClusterStatus.Group::leader)
                .filter(node -> node != 0 && node != status.coordinator())
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("only the coordinator leads a shard"));
        NodeProcess node = find(status, leader);
        NodeProcess coordinator = find(status, status.coordinator());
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
            noteAdvice(node);
        }
        cycles.value(watch.cycles()).done(watch.longestGapUs());
        if (!isNamed)
            recorder.begin(LoadNames.WATCH, "broken", Promise.STATUS.name())
                    .note("the status never said that the " + link)
                    .done(0);
        testbed.proxy().lift(rules);
        fault.note("from " + coordinator.name()).done(0);
    }

    /** The leader keeps its link to one follower, and to no other node. That follower is cut off from the coordinator. */
    private void hideALeader() {
        ClusterStatus status = poller.last();
        List<ClusterStatus.Group> shards = new ArrayList<>(status.shards());
        Collections.shuffle(shards, random);
        ClusterStatus.Group shard = shards.stream()
                .filter(group -> group.leader() != 0 && group.leader() != status.coordinator())
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("only the coordinator leads a shard"));
        NodeProcess leader = find(status, shard.leader());
        NodeProcess coordinator = find(status, status.coordinator());
        // If it can be helped, the coordinator keeps its majority.
        NodeProcess follower = find(
                status,
                Arrays.stream(shard.nodes())
                        .filter(node -> node != shard.leader() && node != status.coordinator())
                        .boxed()
                        .min(Comparator.comparing(node ->
                                Arrays.stream(status.directory().nodes()).anyMatch(member -> member == node)))
                        .orElseThrow());
        List<String> others = testbed.nodes().stream()
                .filter(node -> node != leader && node != follower)
                .map(NodeProcess::name)
                .toList();
        LinkFault cut = new LinkFault.Cut(random.nextBoolean());
        List<Rule> rules = new ArrayList<>(NetworkFaults.between(List.of(leader.name()), others, cut));
        rules.addAll(NetworkFaults.between(List.of(follower.name()), List.of(coordinator.name()), cut));
        Recorder.Entry fault = recorder.begin(LoadNames.FAULT, "coordinator-link-cut", leader.name());
        testbed.proxy().impose(rules);
        for (BooleanSupplier going = StatusPoller.within(CUT_MS); going.getAsBoolean(); Clock.sleepMs(200))
            noteAdvice(leader);
        testbed.proxy().lift(rules);
        fault.note("from all but " + follower.name() + ", and that from " + coordinator.name())
                .done(0);
    }

    private NodeProcess find(ClusterStatus status, int node) {
        return FaultContext.find(testbed, status, node).findFirst().orElseThrow();
    }

    /** Advice that names nodes is for the group that its sentence begins with. */
    private static int advisedGroup(MatchResult advice) {
        String id = advice.group(1) != null ? advice.group(1) : advice.group(2);
        return id == null ? Refs.DIRECTORY : Integer.parseInt(id);
    }

    private void noteAdvice(NodeProcess cutOff) {
        noteAdvice("the coordinator", poller.last());
        try {
            noteAdvice(cutOff.name(), poller.operator().nodeStatus(cutOff.address()));
        } catch (DriftwoodException silent) {
            // Then it has advised nothing.
        }
    }

    private void noteAdvice(String source, ClusterStatus status) {
        for (String problem : status.problems()) {
            ADVICE.matcher(problem)
                    .results()
                    .forEach(advice -> recorder.begin(LoadNames.WATCH, "advice", source)
                            .shard(advisedGroup(advice))
                            .note(problem)
                            .done(0));
        }
    }
}
