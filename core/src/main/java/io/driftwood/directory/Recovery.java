package io.driftwood.directory;

import io.driftwood.directory.NodeReport.Member;
import io.driftwood.directory.Observations.Liveness;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's last resort (R4): a group that has lost its majority for good goes on in a new epoch, from the best log
 * that is left. A shard gives each epoch its own generations, so a reference to a lost object never names another.
 */
public final class Recovery {
    /** Each epoch of the directory has its own range of map versions, above all that the one before can have used. */
    private static final int VERSION_EPOCH_SHIFT = 48;

    /** More nodes and shards than maps that no live node has seen can have added. */
    private static final int LOST_NODE_IDS = 1000;

    private static final int LOST_SHARD_IDS = 400;

    /** @param account what is done and what may be lost, for the operator */
    public record Plan(ShardEntry group, String account) {}

    private Recovery() {}

    /** Returns what to commit, or null if it has answered instead: with a refusal, or because this is a dry run. */
    public static @Nullable Plan plan(ClusterMap map, ShardEntry group, Census census, Ask ask) {
        List<Member> survivors = survivors(group, census);
        int[] nodes =
                Planner.placeRecovered(map, survivors.stream().map(Member::node).toList(), census);
        String objection = objection(group, census, survivors, nodes);
        if (objection != null) {
            ask.refuse(Words.capital(Words.group(group.id())) + " " + objection);
            return null;
        }
        long[] founders = survivors.isEmpty()
                ? Arrays.stream(nodes).mapToLong(census::incarnation).toArray()
                : new long[0];
        ShardEntry next = new ShardEntry(group.id(), nodes, true, group.limitBytes(), group.epoch() + 1, founders);
        String account = account(next, survivors, census);
        if (ask.isForced()) return new Plan(next, account);
        ask.say("Nothing has been done yet. A node that is not heard from may be only cut off, and still serving."
                + " If the missing nodes have stopped and can't be brought back, --force does this: " + account);
        return null;
    }

    /** The members that are up and have some of the group's log, the best first. */
    private static List<Member> survivors(ShardEntry group, Census census) {
        Comparator<Member> best = Comparator.<Member>comparingLong(
                        member -> member.status().term())
                .thenComparingLong(member -> member.status().lastIndex())
                .thenComparingInt(member -> -member.node());
        return census.members(group.id()).stream()
                .filter(member -> census.liveness(member.node()) == Liveness.UP
                        && member.status().lastIndex() > 0)
                .sorted(best.reversed())
                .toList();
    }

    private static @Nullable String objection(ShardEntry group, Census census, List<Member> survivors, int[] nodes) {
        if (!census.isComplete()) return "can't be judged until every node has had time to report. Try again.";
        if (census.leaderNode(group) != 0) return "has a leader, so it needs no recovery.";
        if (isComingBack(group, census, survivors))
            return "has all the nodes that it needs, and is recovering by itself.";
        if (group.epoch() >= GroupPlacement.MAX_EPOCH)
            return "cannot be forced again: " + Limit.FORCED_RECOVERIES.reached() + ".";
        if (nodes.length < 2) return "needs at least two nodes that are up. Start another.";
        return null;
    }

    /** True too while a forced recovery is under way, so that a repeat of the command does not force another. */
    private static boolean isComingBack(ShardEntry group, Census census, List<Member> survivors) {
        int[] nodes = group.nodes();
        if (Arrays.stream(nodes).anyMatch(node -> census.liveness(node) != Liveness.UP)) return false;
        for (int i = 0; i < group.founders().length; i++) {
            if (census.incarnation(nodes[i]) == group.founders()[i]) return true;
        }
        return !survivors.isEmpty()
                && survivors.stream()
                        .map(Member::status)
                        .noneMatch(status -> status.epoch() >= group.epoch() && isStuck(status, census));
    }

    /** Whether it waits for a node that is not up, or has heard from them all and still can't go on. */
    private static boolean isStuck(MemberStatus status, Census census) {
        if (status.waitingFor().isEmpty()) return !status.problem().isEmpty();
        return status.waitingFor().stream().anyMatch(node -> census.liveness(node) != Liveness.UP);
    }

    private static String account(ShardEntry next, List<Member> survivors, Census census) {
        boolean directory = next.id() == Refs.DIRECTORY;
        String start = Words.capital(Words.group(next.id())) + " goes on in epoch " + next.epoch() + " on "
                + Words.nodes(next.nodes());
        if (survivors.isEmpty()) {
            return start + ", EMPTY: no node that is heard from has any of its data. "
                    + (directory
                            ? "Every program is expired. No object is lost."
                            : "All its objects are lost, with any named roots that it kept. References to them will"
                                    + " report 'freed', and what only they led to will be collected.");
        }
        Member best = survivors.getFirst();
        long kept = best.status().lastIndex();
        long seen = census.members(next.id()).stream()
                .mapToLong(member -> member.status().appliedIndex())
                .max()
                .orElse(0);
        return start + ", from the log of node " + best.node() + ", which ends at entry " + kept + ". "
                + (seen > kept
                        ? "A member that is gone had applied " + (seen - kept) + " later entries, which are lost. "
                        : "Any later entries, which only the missing members had, are lost. ")
                + (directory
                        ? "Programs that joined in them are expired. No object is lost."
                        : "Writes in them are undone, even acknowledged ones. References to objects made in them, and"
                                + " references that they had overwritten, may report 'freed'; none names another object.");
    }

    /**
     * The map that forces the directory on. No log orders it, so its version also names its author: two operators
     * who force at once make two maps, of which every node prefers the same one.
     */
    public static ClusterMap forceDirectory(ClusterMap map, ShardEntry directory, int author) {
        long version = (long) directory.epoch() << VERSION_EPOCH_SHIFT | (long) (author & 0xFFFF) << 32;
        return map.withDirectory(directory).withVersion(version);
    }

    /** Leaves room for the ids that lost maps gave out. Call before listing any node outside the log. */
    public static ClusterMap skipLostNodes(ClusterMap map) {
        return map.withNodes(map.nodes(), map.highestNode() + LOST_NODE_IDS);
    }

    /** The first map of a directory that has lost entries, made from the latest that the nodes have. */
    static ClusterMap resume(ClusterMap map) {
        // A lost map may have opened a shard that this one shows as opening. Giving it up would lose its objects.
        List<ShardEntry> shards = map.shards().stream()
                .map(shard ->
                        shard.open() ? shard : new ShardEntry(shard.id(), shard.nodes(), true, shard.limitBytes()))
                .toList();
        return map.withShards(shards, Math.min(Refs.MAX_SHARD, map.highestShard() + LOST_SHARD_IDS))
                .withVersion(map.version() + 1);
    }
}
