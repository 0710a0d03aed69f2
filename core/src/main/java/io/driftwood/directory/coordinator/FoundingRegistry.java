package io.driftwood.directory.coordinator;

import static java.util.Objects.requireNonNull;

import io.driftwood.directory.DirectoryRecord;
import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.placement.PlacementPlanner;
import io.driftwood.founding.FoundingDriver;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.FoundingProgress;
import io.driftwood.wire.Salvages;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** What the driver of a founding may know and do. */
record FoundingRegistry(DirectoryState state, ProposalQueue proposals, MapEditor editor, NodeLiveness liveness)
        implements FoundingDriver.Directory {
    @Override
    public ClusterMap map() {
        return state.map();
    }

    @Override
    public FoundingProgress progress() {
        return state.founding();
    }

    @Override
    public void advance(FoundingProgress next, Runnable done) {
        proposals.commit(new DirectoryRecord.AdvanceFounding(next), done);
    }

    @Override
    public void count(Salvages.Hold hold, Runnable done) {
        editor.edit(map -> map.withAncestry(map.ancestry().with(hold)), done);
    }

    @Override
    public boolean isSpreading() {
        return !liveness.isComplete() || editor.isAdmitting() || PlacementPlanner.isSpreading(map(), liveness);
    }

    @Override
    public boolean extendTo(int shard, Runnable done) {
        ClusterMap map = state.map();
        if (shard > map.highestShard()) return add(shard, done);
        int[] ready = map.shards().stream()
                .filter(each -> !each.open() && each.id() <= shard && liveness.isSettled(each))
                .mapToInt(ShardEntry::id)
                .toArray();
        if (ready.length > 0) editor.edit(latest -> withEmptied(latest, ready), done);
        return ready.length > 0;
    }

    /** They begin beside the roots' shard, which every map has, and the planner moves them later. */
    private boolean add(int highest, Runnable done) {
        ShardEntry model = requireNonNull(state.map().shard(state.map().rootShard()));
        long[] founders =
                IntStream.of(model.nodes()).mapToLong(liveness::incarnation).toArray();
        if (LongStream.of(founders).anyMatch(incarnation -> incarnation == 0)) return false;
        editor.edit(
                map -> {
                    if (IntStream.of(model.nodes()).anyMatch(node -> map.node(node) == null)) return map;
                    List<ShardEntry> shards = new ArrayList<>(map.shards());
                    for (int id = map.highestShard() + 1; id <= highest; id++)
                        shards.add(new ShardEntry(id, model.nodes(), false, 0, 0, founders));
                    return map.withShards(shards, Math.max(highest, map.highestShard()));
                },
                done);
        return true;
    }

    private static ClusterMap withEmptied(ClusterMap map, int[] ids) {
        List<ShardEntry> shards = map.shards().stream()
                .map(each -> IntStream.of(ids).anyMatch(id -> id == each.id())
                        ? new ShardEntry(each.id(), each.nodes(), true, each.limitBytes())
                        : each)
                .toList();
        return map.withShards(shards, map.highestShard())
                .withAncestry(map.ancestry().withEmptied(ids));
    }

    @Override
    public void open(int typesInUse, Runnable done) {
        editor.edit(map -> map.withAncestry(map.ancestry().opened(typesInUse)), done);
    }
}
