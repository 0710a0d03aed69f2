package io.driftwood.convert;

import io.driftwood.convert.Survey.Copy;
import io.driftwood.convert.Survey.OfDirectory;
import io.driftwood.convert.Survey.OfShard;
import io.driftwood.convert.Survey.Position;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Checks that the directories are all from one stop of their cluster. Shards from different stops would point to each other's freed
 * objects. {@link CopyChoice} sees a mixture only among the members of one shard, and the directory is what ties the shards together.
 */
final class OneStop {
    /** Nodes that are told to stop at one moment end up to 3 s apart, since each first tries to hand its groups over. */
    private static final long MAX_STAGGER_MS = 4000;

    /** Among fewer, any two shards of three members share two nodes, and so a mixture shows among the copies of one shard. */
    private static final int MIN_NODES_TO_HIDE_A_MIXTURE = 5;

    private OneStop() {}

    /**
     * @param copies those of the directory, by node
     * @param committed all that any node knew to be committed in the directory
     * @param shards the chosen copy of each
     */
    static void check(Map<Integer, Copy> copies, List<Position> committed, Collection<Copy> shards) {
        Copy best = copies.values().stream()
                .max(Comparator.comparing(Copy::end, Position.ORDER))
                .orElse(null);
        if (best == null) return;
        Position lacking = CopyChoice.lackedByMost(best, copies, committed);
        if (lacking != null)
            throw mixed("the directory had committed its entry " + lacking.index() + ", which most of its copies lack");

        OfDirectory directory = (OfDirectory) best.content();
        boolean hasEveryEntry = best.end().voters().stream()
                .map(copies::get)
                .allMatch(copy -> copy != null && copy.isWhole() && !copy.isEndInDoubt());
        for (Copy shard : shards) {
            long cycle = ((OfShard) shard.content()).cycle();
            String seen = "shard " + shard.group() + " is at cycle " + cycle + ", but the directory ";
            // A cycle is in the directory's log before any shard hears of it.
            if (hasEveryEntry && cycle > directory.lastBegunCycle())
                throw mixed(seen + "has begun only " + directory.lastBegunCycle());
            // A full cycle is in the log of every shard that was open. A forced recovery may have taken it out again.
            if (cycle > 0 && shard.end().epoch() == 0 && cycle < directory.lastFullCycle())
                throw mixed(seen + "has seen every shard complete " + directory.lastFullCycle());
        }
    }

    /** An allocation is committed before anyone learns its reference, so only a forced recovery leaves one that points past a shard's end. */
    static void checkReferences(Collection<Copy> shards) {
        for (Copy target : shards) {
            if (target.end().epoch() > 0) continue;
            int slots = ((OfShard) target.content()).extent().slots();
            for (Copy source : shards) {
                if (((OfShard) source.content()).extent().furthest().getOrDefault(target.group(), -1) >= slots)
                    throw mixed("shard " + source.group() + " points to an object that shard " + target.group()
                            + " has never made");
            }
        }
    }

    /**
     * For a release that kept no proof. Its coordinator begins a cycle whenever it starts, so shards of two stops are at different
     * cycles. Besides, their nodes last wrote at different times, and the later shard has restarted since the other's cycle. Nodes that
     * were stopped in turn, or just after a start, can show that too, and only the operator can tell it from a mixture.
     */
    static void checkStoppedTogether(Collection<Copy> shards, Collection<Survey> surveys) {
        Map<Integer, List<Survey>> holders = new HashMap<>();
        for (Survey survey : surveys)
            for (Copy copy : survey.copies())
                holders.computeIfAbsent(copy.group(), _ -> new ArrayList<>()).add(survey);
        for (Copy behind : shards) {
            List<Survey> its = holders.getOrDefault(behind.group(), List.of());
            for (Copy ahead : shards) {
                if (((OfShard) ahead.content()).cycle() <= ((OfShard) behind.content()).cycle()) continue;
                List<Survey> others = holders.getOrDefault(ahead.group(), List.of()).stream()
                        .filter(one -> !its.contains(one))
                        .toList();
                List<Survey> apart = others.stream()
                        .filter(one -> its.stream().allMatch(other -> areApart(one, other)))
                        .toList();
                // It takes two nodes to confirm a write.
                if (apart.size() >= 2)
                    throw suspect(
                            ahead,
                            behind,
                            "their nodes last wrote at different times: " + times(apart) + ", but " + times(its));
                if (others.size() >= 2
                        && ((OfShard) behind.content()).cycle() < ((OfShard) ahead.content()).firstCycleOfRun())
                    throw suspect(ahead, behind, "its nodes may have been restarted in between");
            }
        }
    }

    /** For a release that kept no proof. No further sign could tell every mixture, so the operator is asked, and none is to be added. */
    static void checkNeedsNoWord(int nodes) {
        if (nodes >= MIN_NODES_TO_HIDE_A_MIXTURE)
            throw new ConversionException("that release kept no proof that the directories of " + nodes
                    + " nodes are from one stop. If some are from an earlier time than the rest, to convert them could"
                    + " lose data. Compare the times of their last writes, and if you know that they are of one stop, add"
                    + " --one-stop");
    }

    static String lastWrite(Survey survey) {
        return "Last write: " + times(List.of(survey));
    }

    private static ConversionException suspect(Copy ahead, Copy behind, String sign) {
        return new ConversionException("shard " + ahead.group() + " has had a later cycle than shard " + behind.group()
                + ", and " + sign
                + ". Some data directory may be from an earlier time than the rest, so to convert these could lose"
                + " data. Use the directories of one stop. If you know that they are, add --allow-staggered");
    }

    /** Either may be the later, since a copy that is put back may get new times. */
    private static boolean areApart(Survey one, Survey other) {
        return Math.abs(one.age().writtenMs() - other.age().writtenMs()) > MAX_STAGGER_MS;
    }

    private static String times(List<Survey> surveys) {
        return surveys.stream()
                .map(survey -> survey.address() + " at "
                        + Instant.ofEpochSecond(survey.age().writtenMs() / 1000))
                .collect(Collectors.joining(", "));
    }

    private static ConversionException mixed(String what) {
        return new ConversionException(what + ". Some data directory is from an earlier time than the rest, so to"
                + " convert these could lose data. Use the directories of one stop");
    }
}
