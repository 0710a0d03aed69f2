package io.driftwood.directory.coordinator;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.directory.placement.PlacementPlanner;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Terms;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An operator's last resort (R4): a group that has lost its majority for good goes on in a new epoch, from the best log
 * that is left. A shard gives each epoch its own generations, so a reference to a lost object never names another.
 */
public final class ForcedRecovery {
    /** Each epoch of the directory has its own range of map versions, above all that the one before can have used. */
    private static final int VERSION_EPOCH_SHIFT = 48;

    /** Within that range, so has each node that may have forced it. The versions below them all are not yet adopted. */
    private static final int VERSION_AUTHOR_SHIFT = 32;

    private static final int MAX_AUTHOR = 0xFFFF;

    /** More nodes and shards than maps that no live node has seen can have added. */
    private static final int LOST_NODE_IDS = 1000;

    private static final int LOST_SHARD_IDS = 400;

    private static final String EVICTION = " Every program is evicted, since it may remember what is lost.";

    /**
     * @param evicts whether it may lose writes, and so evicts every program (H5)
     * @param explanation what is done and what may be lost, for the operator
     */
    public record RecoveryPlan(ShardEntry group, boolean evicts, String explanation) {}

    private ForcedRecovery() {}

    /** Returns what to commit, or null if it has answered instead: with a refusal, or because this is a dry run. */
    public static @Nullable RecoveryPlan plan(
            ClusterMap map, ShardEntry group, NodeLiveness liveness, AdminRequest request) {
        List<MemberReport> survivors = Survivors.of(group, liveness);
        ShardEntry next = successor(map, group, liveness);
        String objection = objection(group, liveness, survivors, next.nodes());
        if (objection != null) {
            request.refuse(StatusFormat.capital(StatusFormat.group(group.id())) + " " + objection);
            return null;
        }
        boolean evicts = group.id() != Refs.DIRECTORY && mayLoseWrites(group, liveness, survivors);
        String explanation =
                explain(next, survivors, liveness) + (evicts ? EVICTION : "") + aboutUnknownNodes(map, group, liveness);
        if (request.isForced()) return new RecoveryPlan(next, evicts, explanation);
        boolean isEveryNodeUp = map.nodes().stream().allMatch(node -> liveness.stateOf(node.id()) == Liveness.UP);
        String condition = isEveryNodeUp && !survivors.isEmpty()
                ? "Every node is up, but some have lost their disks, or are on old copies. If their latest disks"
                : "A node that is not heard from may be only cut off, and still serving."
                        + " If the missing nodes have stopped and";
        request.answerText("Nothing has been done yet. " + condition + " can't be brought back, --force does this: "
                + explanation);
        return null;
    }

    /** The proof is for a group that only waits for some node. One that is stuck for another reason may be on old disks. */
    private static boolean mayLoseWrites(ShardEntry group, NodeLiveness liveness, List<MemberReport> survivors) {
        return !NodeRemoval.losesNothing(group, liveness)
                || survivors.stream()
                        .allMatch(member -> member.status().waitingFor().isEmpty());
    }

    /** What a loss in this group means for programs, after a space; or nothing. */
    static String aboutPrograms(int group) {
        return group == Refs.DIRECTORY ? "" : EVICTION;
    }

    /** The group in its next epoch. */
    public static ShardEntry successor(ClusterMap map, ShardEntry group, NodeLiveness liveness) {
        List<MemberReport> survivors = Survivors.of(group, liveness);
        int[] nodes = PlacementPlanner.placeRecovered(
                LeftOutCopies.listIn(map, liveness),
                group.id(),
                survivors.stream().map(MemberReport::node).toList(),
                liveness);
        long[] founders = Arrays.stream(nodes)
                .mapToLong(node -> hasWholeCopy(node, survivors) ? 0 : liveness.incarnation(node))
                .toArray();
        if (Arrays.stream(founders).allMatch(founder -> founder == 0)) founders = new long[0];
        return new ShardEntry(group.id(), nodes, true, group.limitBytes(), group.epoch() + 1, founders);
    }

    private static boolean hasWholeCopy(int node, List<MemberReport> survivors) {
        return survivors.stream()
                .anyMatch(member -> member.node() == node && member.status().whole());
    }

    private static @Nullable String objection(
            ShardEntry group, NodeLiveness liveness, List<MemberReport> survivors, int[] nodes) {
        if (!liveness.isComplete()) return "can't be judged until every node has " + AdminCommand.TOO_SOON;
        if (liveness.leaderNode(group) != 0)
            return "has a leader, so it needs no recovery." + LeftOutCopies.about(group, liveness);
        String twoPasts = Survivors.twoPasts(group, survivors);
        if (twoPasts != null) return twoPasts;
        if (isComingBack(group, liveness, survivors))
            return "has all the nodes that it needs, and is recovering by itself.";
        String leftOut = leftOut(group, liveness);
        if (leftOut != null) return leftOut;
        if (group.epoch() >= GroupPlacement.MAX_EPOCH)
            return "cannot be forced again: " + Limit.FORCED_RECOVERIES.reached() + ".";
        if (nodes.length < 2)
            return "needs at least two nodes that are up. Start another." + LeftOutCopies.about(group, liveness);
        return null;
    }

    /** R8. A node whose disk is failing takes no part, and its copy would be replaced. But the fault may pass. */
    static @Nullable String leftOut(ShardEntry group, NodeLiveness liveness) {
        List<Integer> nodes = liveness.members(group.id()).stream()
                .filter(member -> member.status().lastIndex() > 0)
                .map(MemberReport::node)
                .filter(node -> liveness.isHeard(node) && liveness.stateOf(node) != Liveness.UP)
                .sorted()
                .toList();
        return nodes.isEmpty()
                ? null
                : "has a copy that may be the best on " + StatusFormat.nodes(nodes)
                        + ", where the disk can't be used just now. Mend that, or stop the node to give its copy up.";
    }

    /** True too while a forced recovery is under way, so that a repeat of the command does not force another. */
    private static boolean isComingBack(ShardEntry group, NodeLiveness liveness, List<MemberReport> survivors) {
        int[] nodes = group.nodes();
        if (Arrays.stream(nodes).anyMatch(node -> liveness.stateOf(node) != Liveness.UP)) return false;
        if (LeftOutCopies.holdUp(group, liveness)) return false;
        List<MemberStatus> inEpoch = survivors.stream()
                .map(MemberReport::status)
                .filter(status -> Terms.epoch(status.term()) >= group.epoch())
                .toList();
        return inEpoch.isEmpty()
                ? mayBeginEpoch(group, liveness, survivors)
                : inEpoch.stream().noneMatch(status -> isStuck(status, liveness));
    }

    /** R4. An order lapses if a node has no whole copy, and not the disk that it names. After a restart, only the members can tell. */
    private static boolean mayBeginEpoch(ShardEntry group, NodeLiveness liveness, List<MemberReport> survivors) {
        for (int i = 0; i < group.nodes().length; i++) {
            int node = group.nodes()[i];
            boolean isNamed = i < group.founders().length && group.founders()[i] == liveness.incarnation(node);
            if (!isNamed && !hasWholeCopy(node, survivors) && !hasNoProblem(node, group, liveness)) return false;
        }
        return true;
    }

    private static boolean hasNoProblem(int node, ShardEntry group, NodeLiveness liveness) {
        return liveness.members(group.id()).stream()
                .anyMatch(member ->
                        member.node() == node && member.status().problem().isEmpty());
    }

    /** Whether it waits for a node that is not up, or has heard from them all and still can't go on. */
    private static boolean isStuck(MemberStatus status, NodeLiveness liveness) {
        if (status.waitingFor().isEmpty()) return !status.problem().isEmpty();
        return status.waitingFor().stream().anyMatch(node -> liveness.stateOf(node) != Liveness.UP);
    }

    private static String explain(ShardEntry next, List<MemberReport> survivors, NodeLiveness liveness) {
        String start = StatusFormat.capital(StatusFormat.group(next.id())) + " goes on in epoch " + next.epoch()
                + " on " + StatusFormat.nodes(next.nodes());
        if (survivors.isEmpty()) return start + ", EMPTY: " + costOfEmpty(next.id());
        MemberReport best = survivors.getFirst();
        long kept = best.status().lastIndex();
        long seen = liveness.members(next.id()).stream()
                .filter(member -> !liveness.isHeard(member.node())
                        && member.status().epoch() == best.status().epoch())
                .mapToLong(member -> member.status().appliedIndex())
                .max()
                .orElse(0);
        return start + ", from the log of node " + best.node() + ", which ends at entry " + kept + ". "
                + (seen > kept
                        ? "A member that is gone had applied " + (seen - kept) + " later entries, which are lost. "
                        : "Any later entries, which only the missing members or disks had, are lost. ")
                + costOfLostEntries(next.id()) + LeftOutCopies.about(next, liveness);
    }

    static String costOfEmpty(int group) {
        return "no node that is heard from has any of its data in use. A copy that one has set aside"
                + " is then deleted, so save its files first. "
                + (group == Refs.DIRECTORY
                        ? "Every program is expired. No object is lost."
                        : "All its objects are lost, with any named roots that it kept. References to them will"
                                + " report 'freed', and what only they led to will be collected.");
    }

    static String costOfLostEntries(int group) {
        return group == Refs.DIRECTORY
                ? "Programs that joined in them are expired. No object is lost."
                : "Writes in them are undone, even acknowledged ones. References to objects made in them, and"
                        + " references that they had overwritten, may report 'freed'; none names another object.";
    }

    /** S12. After a space; or nothing. */
    static String aboutDoubtedEnds(ShardEntry group, NodeLiveness liveness) {
        var nodes = new TreeSet<>(Survivors.of(group, liveness).stream()
                .filter(member -> member.status().endInDoubt())
                .map(MemberReport::node)
                .toList());
        if (nodes.isEmpty()) return "";
        return " The last write to the disk of " + StatusFormat.nodes(nodes)
                + " can't be read. If a power cut tore it, it was"
                + " never confirmed. If its files were damaged or repaired, it may have been.";
    }

    /** What the operator must know of nodes that only lost maps have listed, after a space; or nothing. */
    static String aboutUnknownNodes(ClusterMap map, ShardEntry group, NodeLiveness liveness) {
        if (group.id() != Refs.DIRECTORY)
            return map.lost().awaited()
                    ? " A node that is not listed may have a later copy, which would then be deleted: start every node first."
                    : "";
        return NodeRemoval.losesNothing(group, liveness)
                ? ""
                : " Nodes that it no longer lists may hold shards, which are listed again when those start. No cycle runs"
                        + " until 'driftwood recover --all-started'.";
    }

    /**
     * The map that forces the directory on. No log orders it, so its version also names its author: two operators
     * who force at once make two maps, of which every node prefers the same one. Once a directory has adopted either,
     * the other is void, since its version is lower.
     */
    public static ClusterMap forceDirectory(ClusterMap map, ShardEntry directory, int author, NodeLiveness liveness) {
        boolean awaited = map.lost().awaited() || !NodeRemoval.losesNothing(map.directoryGroup(), liveness);
        return map.withDirectory(directory)
                .withLost(map.lost().withAwaited(awaited))
                .withVersion((long) directory.epoch() << VERSION_EPOCH_SHIFT | (1 + author % MAX_AUTHOR));
    }

    /** Leaves room for the ids that lost maps gave out. Call before listing any node outside the log. */
    public static ClusterMap skipLostNodes(ClusterMap map) {
        return map.withNodes(map.nodes(), map.highestNode() + LOST_NODE_IDS);
    }

    /**
     * The first map of a directory that may have lost entries.
     *
     * @param known the latest that the nodes have
     * @param logged the latest in the log. It may be ahead of what was forced, if no node had applied it
     */
    static ClusterMap resume(ClusterMap known, ClusterMap logged) {
        long epochStart = (long) known.directoryGroup().epoch() << VERSION_EPOCH_SHIFT;
        long author = known.version() - epochStart;
        boolean isForced = epochStart > 0 && author <= MAX_AUTHOR;
        boolean awaited = known.lost().awaited()
                || !isForced
                || logged.shards().stream().anyMatch(shard -> shard.open() && known.shard(shard.id()) == null);
        // A lost map may have opened a shard that this one shows as opening. Giving it up would lose its objects.
        List<ShardEntry> shards = known.shards().stream()
                .map(shard -> shard.open() || !(awaited || isOpen(logged.shard(shard.id())))
                        ? shard
                        : new ShardEntry(shard.id(), shard.nodes(), true, shard.limitBytes()))
                .toList();
        int highest = Math.min(Refs.MAX_SHARD, known.highestShard() + LOST_SHARD_IDS);
        return known.withShards(shards, highest)
                .withLost(known.lost().with(known.highestShard() + 1, highest).withAwaited(awaited))
                .withVersion(isForced ? epochStart | (author << VERSION_AUTHOR_SHIFT) : known.version() + 1);
    }

    private static boolean isOpen(@Nullable ShardEntry shard) {
        return shard != null && shard.open();
    }
}
