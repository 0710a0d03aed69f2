package io.driftwood.bench;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.local.LocalCluster;
import java.io.PrintWriter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Kills a node of the cluster that a job started, and brings it back. */
final class NodeKiller {
    private final @Nullable LocalCluster cluster;
    private final PrintWriter out;

    /** @param cluster null if it is somebody else's */
    NodeKiller(@Nullable LocalCluster cluster, PrintWriter out) {
        this.cluster = cluster;
        this.out = out;
    }

    void kill(int number) {
        out.printf("  * Killing node %d (kill -9).%n", number);
        own().kill(number);
    }

    void restart(int number) {
        out.printf("  * Starting node %d again.%n", number);
        own().start(number);
    }

    void awaitSettled() {
        own().awaitSettled(Duration.ofMinutes(2));
    }

    /** Throws if a node has ended that was not killed. */
    void checkAlive() {
        if (cluster != null) cluster.checkAlive();
    }

    private LocalCluster own() {
        if (cluster == null)
            throw new CommandException("only a node of a cluster that this command started can be killed");
        return cluster;
    }
}
