package io.driftwood.salvage;

import static java.util.Objects.requireNonNull;

import io.driftwood.directory.Placements;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.founding.FoundingPlan;
import io.driftwood.founding.ShardCopy;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.message.RecoveryReport;
import io.driftwood.raft.recovery.Outlook;
import io.driftwood.raft.recovery.RecoveryDecision;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a cluster would be if it were salvaged from these nodes.
 *
 * @param former the latest map that any of them has, with those of them that it does not list added
 * @param absent the listed nodes that take no part
 * @param copies every log that the others have
 * @param losses by group, why it may lack a confirmed write. Any other group has them all, unless a disk is old
 * @param mayRun the absent nodes that may be only cut off, for all that is known
 */
public record Assessment(
        ClusterMap former,
        List<NodeEntry> absent,
        List<ShardCopy> copies,
        SortedMap<Integer, String> losses,
        List<NodeEntry> mayRun) {

    /** @throws SalvageException if a shard has two pasts among them, since only an operator can say which is wanted */
    static Assessment of(ClusterMap latest, List<Standing> parties, List<NodeEntry> mayRun) {
        ClusterMap map = listing(latest, parties);
        SortedMap<Integer, SortedMap<Integer, RecoveryReport>> reports = new TreeMap<>();
        reports.put(Refs.DIRECTORY, new TreeMap<>());
        for (ShardEntry shard : map.shards()) reports.put(shard.id(), new TreeMap<>());
        for (Standing party : parties) {
            int id = requireNonNull(map.nodeAt(party.address())).id();
            party.reports().forEach((group, report) -> {
                // A node that was forgotten has logs under an id that is no longer its own, and no group counts on
                // those.
                if (report.node() == id && !map.hasGivenUp(group) && (reports.containsKey(group) || !report.isEmpty()))
                    reports.computeIfAbsent(group, _ -> new TreeMap<>()).put(id, report);
            });
        }
        List<ShardCopy> copies = new ArrayList<>();
        SortedMap<Integer, String> losses = new TreeMap<>();
        reports.forEach((group, found) -> {
            if (group != Refs.DIRECTORY) refuseTwoPasts(group, found.values());
            String doubt = doubt(map, group, found, parties);
            if (!doubt.isEmpty()) losses.put(group, doubt);
            for (RecoveryReport report : found.values())
                if (!report.isEmpty())
                    copies.add(new ShardCopy(group, report.node(), report.end().abridged()));
        });
        List<NodeEntry> absent = map.nodes().stream()
                .filter(node ->
                        parties.stream().noneMatch(party -> party.address().equals(node.address())))
                .toList();
        return new Assessment(map, absent, copies, losses, mayRun);
    }

    private static ClusterMap listing(ClusterMap map, List<Standing> parties) {
        List<NodeEntry> nodes = new ArrayList<>(map.nodes());
        int highest = map.highestNode();
        for (Standing party : parties) {
            NodeEntry node = party.node();
            if (map.nodeAt(node.address()) == null) nodes.add(node.withId(++highest));
        }
        return map.withNodes(nodes, highest);
    }

    /** The proof is the one that the group's own members would need to go on without the rest (R4). */
    private static String doubt(
            ClusterMap map, int group, SortedMap<Integer, RecoveryReport> found, List<Standing> parties) {
        if (found.isEmpty()) return Outlook.NO_DATA.doubt();
        ShardEntry entry = group == Refs.DIRECTORY ? map.directoryGroup() : map.shard(group);
        int epoch = entry == null ? 0 : entry.epoch();
        for (RecoveryReport report : found.values()) epoch = Math.max(epoch, Terms.epoch(report.term()));
        GroupPlacement placement = entry == null || entry.epoch() != epoch
                ? new GroupPlacement(List.of(), epoch, List.of())
                : Placements.of(entry, map);
        RecoveryDecision decision = RecoveryDecision.of(found, epoch, placement);
        // The nodes answer one after another, so a witness may be ahead of a group that is still being written to.
        if (!decision.outlook().doubt().isEmpty() || found.values().stream().anyMatch(RecoveryReport::leads))
            return decision.outlook().doubt();
        LogPosition end = decision.best().end();
        return Stream.concat(
                        found.values().stream().map(RecoveryReport::committed),
                        parties.stream().map(party -> party.witnessed().getOrDefault(group, LogPosition.START)))
                .filter(committed -> committed.isAfter(end) || committed.contradicts(end))
                .findFirst()
                .map(committed -> "A node knows that an entry " + committed.index()
                        + " was committed, which the best log that is left does not have.")
                .orElse("");
    }

    private static void refuseTwoPasts(int shard, Collection<RecoveryReport> found) {
        List<RecoveryReport> copies =
                found.stream().filter(report -> !report.isEmpty()).toList();
        for (RecoveryReport one : copies) {
            List<RecoveryReport> others = contradicting(one, copies);
            if (others.isEmpty()) continue;
            throw new SalvageException("shard " + shard + " has TWO PASTS: one on "
                    + describe(contradicting(others.getFirst(), copies)) + ", and one on " + describe(others)
                    + ". Name the nodes that have the one to be given up with --without");
        }
    }

    private static List<RecoveryReport> contradicting(RecoveryReport one, List<RecoveryReport> copies) {
        return copies.stream()
                .filter(other -> other.committed().contradicts(one.committed()))
                .toList();
    }

    private static String describe(List<RecoveryReport> past) {
        long end = past.stream().mapToLong(report -> report.end().index()).max().orElse(0);
        return StatusFormat.nodes(past.stream().map(RecoveryReport::node).toList()) + ", up to entry " + end;
    }

    /** @throws SalvageException if no cluster can be founded on these nodes */
    FoundingPlan plan(String name, RandomGenerator random) {
        Set<Integer> ids = absent.stream().map(NodeEntry::id).collect(Collectors.toSet());
        if (former.nodes().size() - ids.size() < 2)
            throw new SalvageException(
                    "a write needs two disks, and only one node is left. Start another, and name it with --add");
        try {
            return FoundingPlan.draw(name, former, ids, copies, losses.keySet(), FoundingPlan.OtherCopies.KEEP, random)
                    .forgetting();
        } catch (IllegalArgumentException impossible) {
            throw new SalvageException(String.valueOf(impossible.getMessage()));
        }
    }

    /** What the operator has yet to say before it can be done, besides accepting the losses. */
    public List<String> questions() {
        List<String> questions = new ArrayList<>();
        // With no loss, every group has a majority here, so the rest can confirm nothing once these are frozen.
        if (!losses.isEmpty() && !mayRun.isEmpty()) {
            List<Integer> ids = mayRun.stream().map(NodeEntry::id).toList();
            questions.add("There is no answer from " + StatusFormat.nodes(ids)
                    + ". A node that is only cut off may GO ON CONFIRMING WRITES that the new cluster will never have."
                    + " Make sure that each has stopped, or stop every program that can reach it. Then add --stopped "
                    + ids.stream().map(String::valueOf).collect(Collectors.joining(",")));
        }
        return questions;
    }

    /** For an operator who has yet to accept it. */
    public List<String> describe() {
        List<String> lines = new ArrayList<>();
        for (NodeEntry node : absent)
            lines.add("Node " + node.id() + " (" + node.address()
                    + ") is left out. If it comes back, its data is set aside.");
        losses.forEach((group, doubt) -> lines.add(
                group == Refs.DIRECTORY
                        ? "The directory (0) may have listed shards that no node here knows of. They would be lost. "
                                + doubt
                        : "Shard " + group
                                + (hasCopy(group)
                                        ? " MAY LOSE CONFIRMED WRITES. "
                                        : " LOSES ALL ITS OBJECTS, and any damaged copy that a node has set aside. ")
                                + doubt));
        if (losses.containsKey(former.rootShard()))
            lines.add("Shard " + former.rootShard() + " keeps the NAMED ROOTS. "
                    + (hasCopy(former.rootShard())
                            ? "Those that were set in its lost writes are lost."
                            : "All of them are lost, so THE WHOLE HEAP IS ORPHANED, but for what tickets hold."));
        if (!losses.isEmpty())
            lines.add(
                    "Every object that is left is held, even if only lost data led to it, until `driftwood release-held`.");
        lines.add((losses.isEmpty() ? "Nothing" : "Nothing else")
                + " that was confirmed is lost, provided that no node was started on an old copy of its disk.");
        if (!losses.isEmpty() && former.ancestry().isFounding()) lines.add(StatusFormat.FOUND_AGAIN);
        return lines;
    }

    private boolean hasCopy(int shard) {
        return copies.stream().anyMatch(copy -> copy.shard() == shard);
    }
}
