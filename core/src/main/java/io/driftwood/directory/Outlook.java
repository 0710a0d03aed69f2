package io.driftwood.directory;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.CycleStatus;
import java.util.List;

/**
 * What the coordinator knew at one moment. It is cheap to take, never changes, and so may be read on any thread.
 *
 * @param census a frozen one
 * @param editing whether changes to the map were waiting, or on their way into the log
 */
public record Outlook(
        int coordinator,
        ClusterMap map,
        Census census,
        DirectorySettings settings,
        boolean editing,
        CycleCounts counts,
        CycleStatus cycle,
        CycleProgress progress,
        List<ClusterStatus.Program> programs,
        boolean aTokenIsFull) {
    public ClusterStatus status() {
        return new StatusWriter(map, census).byCoordinator(this);
    }

    /** Whether the planner had nothing left to do. */
    boolean isPlanned() {
        return !editing && Planner.areSame(map, Planner.plan(map, census, settings, true));
    }
}
