package io.driftwood.node;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.raft.RestoreRoom;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Routes;
import io.driftwood.wire.VersionRange;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the members on one of a node's loops share. Only that loop uses it.
 *
 * @param number 0 for the main loop
 * @param routes with the latest map that this loop has been given
 * @param linkTo the direct link to a node, for replication, or null if its address is not known yet
 * @param sendNow sends what is queued on its links, without waiting for the end of the turn
 * @param versions those that the node's build speaks
 */
record LoopContext(
        int number,
        NodeSettings settings,
        LoopLayout layout,
        Loop loop,
        Storage storage,
        MemoryBudget budget,
        RestoreRoom restoreRoom,
        Routes routes,
        IntFunction<@Nullable Link> linkTo,
        Runnable sendNow,
        VersionRange versions) {
    boolean holds(int group) {
        return layout.loopOf(group) == number;
    }

    ClusterMap map() {
        return routes.map();
    }
}
