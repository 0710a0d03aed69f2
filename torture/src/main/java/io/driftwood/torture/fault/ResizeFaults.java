package io.driftwood.torture.fault;

import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.NodeState;
import java.util.Optional;

/** The cluster grows and shrinks, as docs/operating/maintenance.md says that it may, while other faults strike. */
final class ResizeFaults {
    private static final int MAX_EXTRA_NODES = 3;
    private static final int DRAIN_MS = 20_000;

    private ResizeFaults() {}

    static void grow(FaultContext context) {
        int room = context.testbed().firstSize()
                + MAX_EXTRA_NODES
                - context.testbed().nodes().size();
        for (int left = Math.min(room, context.random().nextInt(1, MAX_EXTRA_NODES + 1)); left > 0; left--)
            addNode(context);
        context.lastFor(2_000, 5_000);
    }

    private static void addNode(FaultContext context) {
        NodeProcess fresh = context.testbed().addNode();
        context.details().add(fresh.name() + " is added");
        fresh.start();
    }

    /** The cluster never gets smaller than it began, so that the other faults stay possible. */
    static void shrink(FaultContext context) {
        if (context.testbed().nodes().size() <= context.testbed().firstSize()) {
            addNode(context);
            context.lastFor(2_000, 5_000);
        }
        String address = context.node().address();
        ClusterRepair.command(context.poller(), context.recorder(), AdminCommand.DRAIN, address);
        Optional<ClusterStatus> drained = context.poller()
                .await(
                        status -> status.nodes().stream()
                                .anyMatch(node -> node.address().equals(address) && node.state() == NodeState.DRAINED),
                        DRAIN_MS);
        if (drained.isEmpty()) {
            context.details().add("the drain is taken back");
            ClusterRepair.command(context.poller(), context.recorder(), AdminCommand.UNDRAIN, address);
            return;
        }
        context.node().stop();
        context.testbed().destroy(context.node());
        ClusterRepair.command(context.poller(), context.recorder(), AdminCommand.FORGET, address);
    }
}
