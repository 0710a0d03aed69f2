package io.driftwood.directory.coordinator;

import io.driftwood.directory.DirectoryRecord;
import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.placement.PlacementPlanner;
import io.driftwood.founding.FoundingDriver;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.FoundingProgress;
import io.driftwood.wire.Salvages;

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
        return !liveness.isComplete() || editor.isEditing() || PlacementPlanner.canSpreadFurther(map(), liveness);
    }

    @Override
    public void open(int typesInUse, Runnable done) {
        editor.edit(map -> map.withAncestry(map.ancestry().opened(typesInUse)), done);
    }
}
