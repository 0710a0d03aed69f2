package io.driftwood.torture.fault;

import io.driftwood.torture.machine.IoErrors;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.record.Clock;
import io.driftwood.wire.ClusterStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Errors that pass, on many nodes at once, at the two times when nodes read their disks. No byte is harmed, so a node that
 * takes an error for damage throws away a good copy.
 */
final class IoFaults {
    private static final int AT_START_MS = 2_000;
    private static final int IN_REPAIR_MS = 4_000;
    private static final int START_LIMIT_MS = 10_000;

    private IoFaults() {}

    /** Not from launch, since the JVM itself could not start. */
    static void openErrorsAtStart(FaultContext context) {
        boolean early = context.random().nextBoolean();
        context.details().add(early ? "once listening" : "once running");
        restartAll(context, node -> {
            if (early) node.awaitListening(START_LIMIT_MS);
            else node.awaitRunning(START_LIMIT_MS);
            return node.failOpens();
        });
    }

    static void readErrorsAtStart(FaultContext context) {
        boolean fromLaunch = context.random().nextBoolean();
        context.details().add(fromLaunch ? "from launch" : "once running");
        restartAll(context, node -> {
            if (!fromLaunch) node.awaitRunning(START_LIMIT_MS);
            IoErrors errors = node.failReads();
            if (fromLaunch) node.awaitListening(START_LIMIT_MS / 2);
            return errors;
        });
    }

    private static void restartAll(FaultContext context, Function<NodeProcess, IoErrors> begin) {
        NodeFaults.killAtOnce(context);
        onEach(context, context.testbed().nodes(), AT_START_MS, node -> {
            node.start();
            return begin.apply(node);
        });
    }

    /** The victim falls behind, or loses its disk. The errors are on all those that it could catch up from. */
    static void inRepair(FaultContext context, Function<NodeProcess, IoErrors> begin) {
        NodeProcess victim = context.node();
        long incarnation = incarnation(context.poller().last(), victim);
        victim.kill();
        if (context.random().nextBoolean()) {
            context.details().add("it returns with an empty disk");
            victim.disk().erase();
        }
        context.lastFor(2_000, 5_000);
        victim.start();
        // A node that can't open a file can't accept a connection either, so the victim must get in touch first.
        context.poller().await(status -> incarnation(status, victim) != incarnation, START_LIMIT_MS);
        onEach(
                context,
                context.testbed().nodes().stream()
                        .filter(node -> node != victim)
                        .toList(),
                IN_REPAIR_MS,
                begin);
    }

    private static long incarnation(ClusterStatus status, NodeProcess node) {
        return status.nodes().stream()
                .filter(known -> known.address().equals(node.address()))
                .mapToLong(ClusterStatus.Node::incarnation)
                .sum();
    }

    private static void onEach(
            FaultContext context, List<NodeProcess> nodes, int lengthMs, Function<NodeProcess, IoErrors> begin) {
        List<CompletableFuture<String>> spells = nodes.stream()
                .map(node -> CompletableFuture.supplyAsync(
                        () -> {
                            IoErrors errors = begin.apply(node);
                            Clock.sleepMs(lengthMs);
                            return node.name() + errors.end();
                        },
                        task -> Thread.ofPlatform().daemon().start(task)))
                .toList();
        context.details()
                .add("on " + spells.stream().map(CompletableFuture::join).toList());
    }
}
