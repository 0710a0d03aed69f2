package io.driftwood.convert;

import io.driftwood.convert.Survey.Copy;
import io.driftwood.convert.Survey.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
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
        for (List<Integer> voters : possibleVoters(best.copy, committed)) checkMostAreWhole(shard, voters, byNode);
        Position latest = lackedByMost(best.copy, copies, committed);
        if (latest != null)
            throw refusal(
                    shard,
                    "had committed its entry " + latest.index()
                            + ", which most of its copies lack. Some directory is from an earlier time than the rest");
        return best;
    }

    private static void checkMostAreWhole(int shard, List<Integer> voters, Map<Integer, Survey> byNode) {
        List<Integer> lacking = new ArrayList<>();
        List<String> putBack = new ArrayList<>();
        boolean isAnyLost = false;
        for (int node : voters) {
            Survey survey = byNode.get(node);
            Copy copy = survey == null || survey.age().isCopy() ? null : survey.copyOf(shard);
            if (survey != null && survey.age().isCopy()) putBack.add(survey.address());
            isAnyLost |= copy == null || !copy.isWhole();
            if (copy == null || !copy.isWhole() || copy.isEndInDoubt()) lacking.add(node);
        }
        // A power cut can leave every end in doubt, and the release then goes on. But beside a lost copy, an end
        // that is in doubt does not prove that nothing is lost.
        if (!isAnyLost || lacking.size() <= voters.size() / 2) return;
        String doubt = "may have confirmed writes on nodes " + lacking + " alone, and ";
        if (putBack.isEmpty()) throw refusal(shard, doubt + "their copies are missing or may not be whole");
        throw new ConversionException("shard " + shard + " " + doubt + "the data of " + String.join(" and ", putBack)
                + " was put back from a copy, so to convert it could lose data. Use the nodes' own directories, or"
                + " `convert backup` for a copy of the whole cluster. If a copy is its node's latest data, delete the"
                + " files `stopped` and `copied` in it, and convert again");
    }

    /** The nodes whose copies come to the same state as this one, which is among them. */
    List<Integer> alike(Map<Integer, Survey> byNode) {
        var copies = copiesOf(copy.group(), byNode);
        copies.values().removeIf(other -> !digestOf(other).equals(digestOf(copy)));
        return List.copyOf(copies.keySet());
    }

    private static String digestOf(Copy copy) {
        return ((Survey.OfShard) copy.content()).digest();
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
