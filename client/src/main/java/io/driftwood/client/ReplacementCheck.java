package io.driftwood.client;

import io.driftwood.platform.Link;
import io.driftwood.transport.LoopThread;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a cluster that has fallen silent has been replaced, as by a restore, so that the log and the refusals
 * can say so. Another cluster hangs up on the program's key before it has answered, so this asks on a connection that has
 * none, one node at a time. It runs on the program's loop.
 */
final class ReplacementCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ReplacementCheck.class);
    private static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(5);

    private final Connection connection;
    private final Engine engine;
    private final Options options;
    private @Nullable Connection probe;
    private int turn;

    /** The renewal after which another cluster was found. One finding will do for each silence. */
    private @Nullable Long foundAfterNs;

    ReplacementCheck(Connection connection, Options options) {
        this.connection = connection;
        this.engine = connection.engine;
        this.options = options;
    }

    void start() {
        engine.post(() -> {
            turn = engine.loop.random().nextInt(1 << 20);
            engine.loop.schedule(PERIOD_NS, this::look);
            var unused = connection.left.thenRun(this::closeProbe);
        });
    }

    private void look() {
        closeProbe();
        if (connection.left.isDone()) return;
        engine.loop.schedule(PERIOD_NS, this::look);
        long renewedNs = engine.program.leaseRenewedNs();
        if (engine.loop.nanoTime() - renewedNs < PERIOD_NS || (foundAfterNs != null && foundAfterNs == renewedNs))
            return;
        try {
            askNextNode(renewedNs);
        } catch (RuntimeException | OutOfMemoryError e) {
            LoopThread.callBack(() -> LOG.debug("could not ask a node whose it is", e));
        }
    }

    private void askNextNode(long renewedNs) {
        Topology known = engine.topology();
        List<Node> nodes = known.nodes;
        String address = nodes.get(Math.floorMod(turn++, nodes.size())).address();
        Connection opened = Connection.open(options.toRejoin(known), Link.Role.PROGRAM);
        probe = opened;
        Engine asker = opened.engine;
        asker.post(() -> {
            asker.program.askForMap(address);
            asker.loop.schedule(PERIOD_NS / 2, () -> {
                if (asker.program.hasMetAnotherCluster()) engine.post(() -> found(address, renewedNs));
            });
        });
    }

    private void found(String address, long renewedNs) {
        foundAfterNs = renewedNs;
        engine.program.foundAnotherClusterAt(address);
    }

    private void closeProbe() {
        if (probe == null) return;
        var unused = probe.closeAsync();
        probe = null;
    }
}
