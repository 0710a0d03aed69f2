package io.driftwood.directory.placement;

import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;

/** A move of one member that is being considered. */
record MemberMove(GroupModel shard, NodeModel from, NodeModel to) {
    /** Data is spread between two nodes once the parts of their memory that are in use differ by this much. */
    static final double MAX_FILL_GAP = 0.25;

    /** Whether it can start now, and leaves the shard as widely spread. */
    boolean isPossible(Separation separation) {
        return !shard.members.contains(to)
                && shard.isAtRest()
                && to.canTake(shard)
                && shard.sharing(to, from) <= shard.sharing(from, from)
                && separation.admits(shard, from).test(to);
    }

    /** How much nearer it brings the nodes to trios, each of which holds the same shards. */
    int tiesGained() {
        return to.ties(shard, from) - from.ties(shard, null);
    }

    /** Whether it is worth making in order to spread data. */
    boolean narrowsGap() {
        return narrows(gapBefore(), gapAfter());
    }

    /** Whether it would be worth undoing in order to spread data. */
    boolean opensGap() {
        return narrows(-gapAfter(), gapBefore());
    }

    private double gapBefore() {
        return from.fill(0) - to.fill(0);
    }

    private double gapAfter() {
        return from.fill(-shard.bytes) - to.fill(shard.bytes);
    }

    /** By a margin, since sizes rise and fall with garbage, and a member must not go to and fro with them. */
    private static boolean narrows(double before, double after) {
        return before >= MAX_FILL_GAP && Math.abs(after) <= before - MAX_FILL_GAP / 4;
    }
}
