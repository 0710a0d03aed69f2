package io.driftwood.torture.fault;

import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.util.function.Predicate;

/** What docs/operating/maintenance.md says can be done to a healthy cluster with no call failing, done just as it says. */
public record MaintenanceScenario(Testbed testbed, StatusPoller poller, Recorder recorder) {
    private static final long STEP_LIMIT_MS = 120_000;

    /** A stop may take longer only if it has to wait for a member that is away. */
    private static final int STOP_LIMIT_S = 10;

    public void perform() {
        Recorder.Entry scenario = recorder.begin(LoadNames.WATCH, "maintenance", "");
        restartInTurn();
        if (testbed.nodes().size() > 3) drainCoordinator();
        scenario.done(0);
    }

    private void restartInTurn() {
        for (NodeProcess node : testbed.nodes()) restart(node);
    }

    private void restart(NodeProcess node) {
        long before = await("the cluster was not whole", StatusPoller::isWhole).nodes().stream()
                .filter(known -> known.address().equals(node.address()))
                .mapToLong(ClusterStatus.Node::incarnation)
                .sum();
        Recorder.Entry fault = recorder.begin(LoadNames.FAULT, "rolling-restart", node.name());
        node.stopWithin(STOP_LIMIT_S);
        node.start();
        fault.done(0);
        await(
                node.name() + " had not come back",
                status -> StatusPoller.isWhole(status)
                        && status.nodes().stream()
                                .anyMatch(known ->
                                        known.address().equals(node.address()) && known.incarnation() != before));
    }

    private void drainCoordinator() {
        int id = poller.last().coordinator();
        Recorder.Entry fault = recorder.begin(LoadNames.FAULT, "drain", "node with id " + id);
        poller.operator().ask(AdminCommand.DRAIN, Integer.toString(id));
        fault.done(0);
        await(
                "a node was not drained",
                status -> status.nodes().stream()
                        .anyMatch(node -> node.id() == id && node.state() == ClusterStatus.NodeState.DRAINED));
        poller.operator().ask(AdminCommand.UNDRAIN, Integer.toString(id));
        await("the cluster was not whole after a drain", StatusPoller::isWhole);
    }

    ClusterStatus await(String failure, Predicate<ClusterStatus> test) {
        return poller.await(test, STEP_LIMIT_MS)
                .orElseThrow(() -> new IllegalStateException(failure + " after " + STEP_LIMIT_MS / 1000 + " s"));
    }
}
