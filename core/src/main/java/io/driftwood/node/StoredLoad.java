package io.driftwood.node;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.storage.Disk;
import io.driftwood.storage.DiskPart;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * M3: what a data directory says that its node will have to load. It is found without reading the logs, so that the Java heap can be
 * sized before the node starts.
 *
 * @param members of shards, by the node's latest map
 */
public record StoredLoad(long members, int logs) {
    public static final StoredLoad NONE = new StoredLoad(0, 1);

    /** It blocks. */
    public static StoredLoad of(Disk disk) {
        var records = Storage.recordsOn(new DiskPart(disk, 0));
        FoundingPlan plan = FoundingPlan.pendingIn(records);
        if (plan != null) return of(disk, plan.map(), null);
        SavedCluster saved = SavedCluster.loadFrom(records);
        if (saved == null) return NONE;
        ClusterMap map = saved.identity().map();
        return of(disk, map, map.nodeAt(saved.address()));
    }

    /** @param self null if it may turn out to be any of the nodes */
    private static StoredLoad of(Disk disk, ClusterMap map, @Nullable NodeEntry self) {
        long most = 0;
        for (NodeEntry node : self == null ? map.nodes() : List.of(self))
            most = Math.max(most, map.membersOn(node.id()));
        return new StoredLoad(most, DiskPart.count(disk));
    }
}
