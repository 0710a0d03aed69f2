package io.driftwood.torture.fault;

import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.Departures;
import io.driftwood.torture.load.KeptShipments;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Loads that are too heavy or too unruly for every round.
 *
 * @param faults strikes while the load runs, and returns when the cluster is whole again
 */
public record LoadScenarios(StatusPoller poller, Recorder recorder, ClusterAccess access, Runnable faults) {
    private static final int EVICTION_MS = 30_000;

    public void largeHeap(SplittableRandom random) {
        List<ClusterStatus.Group> shards = poller.last().shards();
        int shard = shards.get(random.nextInt(shards.size())).id();
        try (KeptShipments shipments = new KeptShipments(access, recorder, shard)) {
            shipments.start();
            faults.run();
        }
    }

    /** @param root the name from which the round's objects hang */
    public void departures(String root) {
        try (Departures departures = new Departures(access, recorder, root)) {
            try {
                departures.start();
                faults.run();
            } finally {
                departures.stop();
            }
            poller.await(this::evictVisitors, EVICTION_MS);
        }
    }

    /** True if there were none. A visitor that closed during a fault may not have been heard to leave. */
    private boolean evictVisitors(ClusterStatus status) {
        List<ClusterStatus.Program> visitors = status.programs().stream()
                .filter(program -> program.name().equals(Departures.VISITOR))
                .toList();
        for (ClusterStatus.Program visitor : visitors)
            ClusterRepair.command(poller, recorder, AdminCommand.EVICT, Integer.toString(visitor.id()));
        return visitors.isEmpty();
    }
}
