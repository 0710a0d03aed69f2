package io.driftwood.convert;

import io.driftwood.convert.Survey.Copy;
import io.driftwood.convert.Survey.OfDirectory;
import io.driftwood.convert.Survey.OfShard;
import io.driftwood.convert.Survey.Position;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Checks that the directories are all from one stop of their cluster. Shards from different stops would point to each other's freed
 * objects. {@link CopyChoice} sees a mixture only among the members of one shard, and the directory is what ties the shards together.
 */
final class OneStop {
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

    private static ConversionException mixed(String what) {
        return new ConversionException(what + ". Some data directory is from an earlier time than the rest, so to"
                + " convert these could lose data. Use the directories of one stop");
    }
}
