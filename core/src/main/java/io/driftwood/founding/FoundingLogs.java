package io.driftwood.founding;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns one node's logs into those of the new cluster. A crash keeps some of the changes, and to begin again makes the rest. */
public final class FoundingLogs {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingLogs.class);

    private final FoundingPlan plan;
    private final Storage storage;
    private final int node;

    /**
     * The planned voters have no processes yet, so this incarnation stands for all of them. A node marks a shorter log with it,
     * which tells the recovery that the log is short by design, and not because a disk was lost (R4).
     */
    private final long incarnation;

    private FoundingLogs(FoundingPlan plan, Storage storage, int node) {
        this.plan = plan;
        this.storage = storage;
        this.node = node;
        incarnation = plan.map().cluster();
    }

    /**
     * Call it before anything else has looked at the logs.
     *
     * @param node the node's id in the plan, or 0 if that does not list it
     * @param belongs whether a group is kept in this storage, rather than in another of the node's
     */
    public static void prepare(FoundingPlan plan, Storage storage, int node, IntPredicate belongs) {
        NavigableSet<Integer> groups = new TreeSet<>();
        storage.groups().stream().map(GroupLog::id).forEach(groups::add);
        if (plan.map().directoryGroup().isOn(node)) groups.add(Refs.DIRECTORY);
        for (ShardEntry shard : plan.map().shards()) if (shard.isOn(node)) groups.add(shard.id());
        // Whoever made the plan has taken account of what this disk lacks.
        storage.acceptLostEnd();
        for (GroupLog log : storage.groups()) if (!belongs.test(log.id())) log.drop();
        groups.stream().filter(belongs::test).forEach(new FoundingLogs(plan, storage, node)::prepare);
    }

    private void prepare(int group) {
        ShardEntry entry = group == Refs.DIRECTORY
                ? plan.map().directoryGroup()
                : plan.map().shard(group);
        List<Identity> voters = IntStream.of(entry == null ? new int[0] : entry.nodes())
                .mapToObj(id -> new Identity(id, incarnation))
                .toList();
        var log = new RaftLog(group, storage, new EntryCache(1));
        ShardCopy source = plan.sourceOf(group);
        if (source == null || !voters.contains(new Identity(node, incarnation))) {
            giveUp(group, log, List.of());
        } else if (!log.configuration().voters().equals(voters)) {
            if (source.node() == node) goOnFrom(source, log, voters);
            else follow(source, log, voters);
        }
        log.handBack();
    }

    /** A confirmed write stays on two disks throughout, so a copy is given up only if it may be of another past. */
    private void follow(ShardCopy source, RaftLog log, List<Identity> voters) {
        if (plan.otherCopies() == FoundingPlan.OtherCopies.DELETE || log.isEmpty() || !log.leadsTo(source.end()))
            giveUp(source.shard(), log, List.of(incarnation));
        else if (endsAs(source, log)) log.found(voters);
        else log.awaitFounded(incarnation);
    }

    private static boolean endsAs(ShardCopy source, RaftLog log) {
        return LogPosition.ORDER.compare(log.positionAt(log.lastIndex()), source.end()) == 0;
    }

    private void goOnFrom(ShardCopy source, RaftLog log, List<Identity> voters) {
        if (source.end().index() == 0) giveUp(source.shard(), log, List.of());
        if (endsAs(source, log)) {
            log.found(voters);
            return;
        }
        // To go on would lose writes that the plan counts on. The group waits, and an operator can make another plan.
        LOG.error(
                "This node no longer has the copy of shard {} that the cluster '{}' was to be founded on",
                source.shard(),
                plan.name());
        log.startAgain("it is not the copy that the founding chose", List.of());
    }

    private void giveUp(int group, RaftLog log, List<Long> marks) {
        boolean isKept = plan.otherCopies() == FoundingPlan.OtherCopies.KEEP && group != Refs.DIRECTORY;
        log.startAgain(isKept ? "the cluster '" + plan.name() + "' was founded on another copy" : null, marks);
    }
}
