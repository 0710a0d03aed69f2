package io.driftwood.directory.placement;

import static java.util.stream.Collectors.groupingBy;

import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import io.driftwood.wire.LoneDeaths;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Tells a zone that is down, and may come back whole, from one that has lost its nodes one by one. */
final class ZoneLosses {
    private final List<NodeModel> nodes;
    private final SortedSet<Integer> diedAlone = new TreeSet<>();

    ZoneLosses(PlacementModel model) {
        nodes = model.nodes;
        for (NodeModel node : nodes) {
            if (node.liveness != Liveness.UP && model.base.loneDeaths().nodes().contains(node.id()))
                diedAlone.add(node.id());
        }
        nodes.stream().collect(groupingBy(node -> node.zone)).values().forEach(this::noteDeaths);
    }

    /** In an outage every node is at least suspect by the time that the first is dead. */
    private void noteDeaths(List<NodeModel> zone) {
        List<NodeModel> counted = zone.stream().filter(this::counts).toList();
        if (counted.size() > 1 && counted.stream().noneMatch(node -> node.liveness == Liveness.UP)) return;
        for (NodeModel node : counted) {
            if (node.liveness == Liveness.DEAD) diedAlone.add(node.id());
        }
    }

    private boolean counts(NodeModel node) {
        return !diedAlone.contains(node.id());
    }

    /** Whether its zone has another node that is up, or that may come back when an outage ends. */
    boolean hasCompany(NodeModel node) {
        return nodes.stream().anyMatch(other -> other != node && other.zone == node.zone && counts(other));
    }

    LoneDeaths toRecord() {
        return new LoneDeaths(List.copyOf(diedAlone));
    }
}
