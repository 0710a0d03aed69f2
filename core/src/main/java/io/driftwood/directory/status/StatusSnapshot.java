package io.driftwood.directory.status;

import io.driftwood.directory.AttemptTotals;
import io.driftwood.directory.CycleCounts;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.placement.PlacementPlanner;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.Shortage;
import java.util.List;

/**
 * What the coordinator knew at one moment. It is cheap to take, never changes, and so may be read on any thread.
 *
 * @param liveness a snapshot
 * @param editing whether changes to the map were waiting, or on their way into the log
 */
public record StatusSnapshot(
        int coordinator,
        ClusterMap map,
        NodeLiveness liveness,
        DirectorySettings settings,
        boolean editing,
        CycleCounts counts,
        CycleStatus cycle,
        CycleProgress progress,
        List<Shortage> shortages,
        List<ClusterStatus.Program> programs,
        boolean aTokenIsFull,
        AttemptTotals attempts) {
    public ClusterStatus status() {
        return new StatusBuilder(map, liveness).byCoordinator(this);
    }

    /** Whether the planner had nothing left to do. */
    boolean isPlanned() {
        return !editing && PlacementPlanner.areSame(map, PlacementPlanner.plan(map, liveness, settings, true));
    }
}
