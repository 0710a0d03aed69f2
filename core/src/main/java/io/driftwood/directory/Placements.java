package io.driftwood.directory;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** What the map says of a group, as replication takes it. */
public final class Placements {
    private Placements() {}

    public static GroupPlacement of(ShardEntry group, ClusterMap map) {
        List<Identity> founders = IntStream.range(0, group.founders().length)
                .mapToObj(i -> new Identity(group.nodes()[i], group.founders()[i]))
                .toList();
        return new GroupPlacement(
                Arrays.stream(group.nodes()).boxed().toList(),
                group.epoch(),
                group.heir(),
                founders,
                Arrays.stream(group.suspended()).boxed().toList(),
                Arrays.stream(group.nodes()).filter(map::isSlow).boxed().toList());
    }
}
