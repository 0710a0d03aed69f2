package io.driftwood.torture.fault;

import io.driftwood.torture.load.Watcher;
import io.driftwood.torture.machine.Lab;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.record.Loads;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Verb;
import java.util.function.Predicate;

/** What docs/operations.md says can be done to a healthy cluster with no call failing, done just as it says. */
public record Maintenance(Lab lab, Watcher watcher, Recorder recorder) {
    private static final long STEP_LIMIT_MS = 120_000;

    public void perform() {
        Recorder.Entry scene = recorder.begin(Loads.WATCH, "maintenance", "");
        restartInTurn();
        if (lab.nodes().size() > 3) drainCoordinator();
        scene.done(0);
    }

    void restartInTurn() {
        for (NodeProcess node : lab.nodes()) restart(node);
    }

    private void restart(NodeProcess node) {
        long before = await("the cluster was not whole", Watcher::isWhole).nodes().stream()
                .filter(known -> known.address().equals(node.address()))
                .mapToLong(ClusterStatus.Node::incarnation)
                .sum();
        Recorder.Entry fault = recorder.begin(Loads.FAULT, "rolling-restart", node.name());
        node.stop();
        node.start();
        fault.done(0);
        await(
                node.name() + " had not come back",
                status -> Watcher.isWhole(status)
                        && status.nodes().stream()
                                .anyMatch(known ->
                                        known.address().equals(node.address()) && known.incarnation() != before));
    }

    private void drainCoordinator() {
        int id = watcher.last().coordinator();
        Recorder.Entry fault = recorder.begin(Loads.FAULT, "drain", "node with id " + id);
        watcher.operator().ask(Verb.DRAIN, Integer.toString(id));
        fault.done(0);
        await(
                "a node was not drained",
                status -> status.nodes().stream()
                        .anyMatch(node -> node.id() == id && node.state() == ClusterStatus.NodeState.DRAINED));
        watcher.operator().ask(Verb.UNDRAIN, Integer.toString(id));
        await("the cluster was not whole after a drain", Watcher::isWhole);
    }

    ClusterStatus await(String failure, Predicate<ClusterStatus> test) {
        return watcher.await(test, STEP_LIMIT_MS)
                .orElseThrow(() -> new IllegalStateException(failure + " after " + STEP_LIMIT_MS / 1000 + " s"));
    }
}
