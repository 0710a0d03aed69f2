package io.driftwood.directory.coordinator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.driftwood.directory.DirectoryState;
import io.driftwood.wire.ClusterMap;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Counts down the time for which nodes' repair is held off. The map has what is left rather than a date, since nodes share no clock.
 * It is brought up to date once a minute, so a change of coordinator lengthens a maintenance by that much at most.
 */
final class Maintenance {
    private static final long UPDATE_EVERY_MS = 60_000;

    private final DirectoryState state;
    private final MapEditor editor;
    private final LongSupplier clockNs;
    private long countedToMs;
    private boolean isUpdating;

    Maintenance(DirectoryState state, MapEditor editor, LongSupplier clockNs) {
        this.state = state;
        this.editor = editor;
        this.clockNs = clockNs;
        countedToMs = nowMs();
    }

    private long nowMs() {
        return NANOSECONDS.toMillis(clockNs.getAsLong());
    }

    /** The edit that gives these nodes so long from now. */
    ClusterMap set(ClusterMap map, List<Integer> nodes, long forMs) {
        return countedDown(map).withEachNode(node -> nodes.contains(node.id()) ? node.withMaintenanceMs(forMs) : node);
    }

    void tick() {
        long passedMs = nowMs() - countedToMs;
        if (isUpdating
                || state.map().nodes().stream()
                        .noneMatch(node -> node.maintenanceMs() > 0
                                && passedMs >= Math.min(node.maintenanceMs(), UPDATE_EVERY_MS))) return;
        isUpdating = true;
        editor.edit(this::countedDown, () -> isUpdating = false);
    }

    private ClusterMap countedDown(ClusterMap map) {
        long passedMs = nowMs() - countedToMs;
        countedToMs += passedMs;
        return map.withEachNode(node -> node.withMaintenanceMs(Math.max(0, node.maintenanceMs() - passedMs)));
    }
}
