package io.driftwood.convert;

import io.driftwood.convert.Survey.Copy;
import io.driftwood.convert.Survey.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The copy that a shard goes on from. It is the one that the release's own full-restart recovery would have taken (R4): the latest,
 * with all its entries. Each confirmed write is on a majority of the voters, so that copy has them all unless a majority is missing.
 */
record CopyChoice(int node, Copy copy) {
    static final String ASK_THE_RELEASE =
            "Start the cluster on the earlier release, deal with what `driftwood status` says"
                    + " until `status --check` passes, stop it, and convert again";

    /**
     * @param byNode the surveys of the nodes that the map lists
     * @param committed all that any node knew to be committed in this shard
     * @param placed its nodes in the map
     * @param epoch its epoch there
     * @throws ConversionException if that copy may lack a confirmed write
     */
    static CopyChoice of(
            int shard, Map<Integer, Survey> byNode, List<Position> committed, List<Integer> placed, int epoch) {
        NavigableMap<Integer, Copy> copies = copiesOf(shard, byNode);
        // Among equals the node that should lead does the work, which spreads it evenly.
        CopyChoice best = copies.entrySet().stream()
                .map(each -> new CopyChoice(each.getKey(), each.getValue()))
                .max(Comparator.comparing((CopyChoice each) -> each.copy.end(), Position.ORDER)
                        .thenComparingInt(
                                each -> placed.contains(each.node) ? -placed.indexOf(each.node) : -placed.size()))
                .orElseThrow(() -> refusal(shard, "has no copy in any of these directories"));
        Position end = best.copy.end();
        if (end.epoch() < epoch) throw refusal(shard, "is in the middle of a forced recovery");
        for (Position known : committed) {
            if (Position.ORDER.compare(known, end) > 0)
                throw refusal(shard, "had committed its entry " + known.index() + ", which none of these copies has");
            if (isOfAnotherPast(known, end)) throw refusal(shard, "has two pasts");
        }
        for (List<Integer> voters : possibleVoters(best.copy, committed)) {
            IntPredicate isLost =
                    node -> !copies.containsKey(node) || !copies.get(node).isWhole();
            // A power cut can leave every end in doubt, and the release then goes on. But beside a lost copy, an end
            // that is in doubt does not prove that nothing is lost.
            if (voters.stream().noneMatch(isLost::test)) continue;
            List<Integer> lacking = voters.stream()
                    .filter(node -> isLost.test(node)
                            || Objects.requireNonNull(copies.get(node)).isEndInDoubt())
                    .toList();
            if (lacking.size() > voters.size() / 2)
                throw refusal(
                        shard,
                        "may have confirmed writes on nodes " + lacking
                                + " alone, and their copies are missing or may not be whole");
        }
        Position latest = lackedByMost(best.copy, copies, committed);
        if (latest != null)
            throw refusal(
                    shard,
                    "had committed its entry " + latest.index()
                            + ", which most of its copies lack. Some directory is from an earlier time than the rest");
        return best;
    }

    static NavigableMap<Integer, Copy> copiesOf(int group, Map<Integer, Survey> byNode) {
        NavigableMap<Integer, Copy> copies = new TreeMap<>();
        byNode.forEach((node, survey) -> {
            Copy copy = survey.copyOf(group);
            if (copy != null) copies.put(node, copy);
        });
        return copies;
    }

    /** The latest committed position, if too few of these copies can have it. Or null. */
    static @Nullable Position lackedByMost(Copy best, Map<Integer, Copy> copies, List<Position> committed) {
        return committed.stream()
                .max(Position.ORDER)
                .filter(latest -> latest.epoch() == best.end().epoch())
                .filter(latest -> possibleVoters(best, committed).stream()
                        .noneMatch(voters -> mayHaveCommitted(voters, latest, copies)))
                .orElse(null);
    }

    /**
     * A committed entry is on a majority of the voters' disks. If it is not, one of those is old, and another shard may have no later
     * copy. Nothing else shows that in a release whose nodes kept no word of other groups.
     */
    private static boolean mayHaveCommitted(List<Integer> voters, Position entry, Map<Integer, Copy> copies) {
        long mayHaveIt = voters.stream()
                .map(copies::get)
                .filter(copy -> copy == null
                        || !copy.isWhole()
                        || copy.isEndInDoubt()
                        || Position.ORDER.compare(copy.end(), entry) >= 0)
                .count();
        return mayHaveIt > voters.size() / 2;
    }

    private static boolean isOfAnotherPast(Position committed, Position end) {
        if (committed.epoch() != end.epoch()) return false;
        return (end.index() <= committed.index() && end.term() > committed.term())
                || end.lineage().misses(committed.lineage(), end.index())
                || committed.lineage().misses(end.lineage(), committed.index());
    }

    /** The best log's own last word on its members may be that of a deposed leader. */
    private static List<List<Integer>> possibleVoters(Copy best, List<Position> committed) {
        return Stream.concat(best.recent().stream(), committed.stream().max(Position.ORDER).stream())
                .filter(position -> position.epoch() == best.end().epoch())
                .flatMap(CopyChoice::possibleVoters)
                .toList();
    }

    /** The first entry that the best log lacks may be a change of one voter, which is in force for its own commitment. */
    private static Stream<List<Integer>> possibleVoters(Position position) {
        List<Integer> voters = position.voters();
        List<List<Integer>> all = new ArrayList<>(List.of(voters));
        for (int learner : position.learners())
            all.add(Stream.concat(voters.stream(), Stream.of(learner)).toList());
        if (voters.size() > 2)
            for (int left : voters)
                all.add(voters.stream().filter(node -> node != left).toList());
        return all.stream();
    }

    private static ConversionException refusal(int shard, String what) {
        return new ConversionException(
                "shard " + shard + " " + what + ", so to convert it now could lose data. " + ASK_THE_RELEASE);
    }
}
