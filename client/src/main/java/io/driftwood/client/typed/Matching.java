package io.driftwood.client.typed;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which stored entry of a collection each written one is taken for. No stored entry is taken twice. */
final class Matching {
    static final int NEW = -1;

    private final int storedCount;
    private final int[] sources;
    private final BitSet taken = new BitSet();

    Matching(int storedCount, int writtenCount) {
        this.storedCount = storedCount;
        sources = new int[writtenCount];
        Arrays.fill(sources, NEW);
    }

    /** Pairs some of the written entries that are left, in order, with stored ones that look the same. Returns those that it took. */
    BitSet pair(IntFunction<@Nullable Object> stored, IntFunction<@Nullable Object> written, IntPredicate takesPart) {
        Map<@Nullable Object, Queue<Integer>> left = new HashMap<>();
        for (int entry = 0; entry < storedCount; entry++)
            if (!isTaken(entry))
                left.computeIfAbsent(stored.apply(entry), look -> new ArrayDeque<>())
                        .add(entry);
        BitSet paired = new BitSet();
        for (int entry = 0; entry < sources.length; entry++) {
            Queue<Integer> same =
                    sources[entry] == NEW && takesPart.test(entry) ? left.get(written.apply(entry)) : null;
            if (same == null || same.isEmpty()) continue;
            sources[entry] = same.remove();
            paired.set(sources[entry]);
        }
        taken.or(paired);
        return paired;
    }

    /**
     * The same for entries that have no look of their own.
     *
     * @param candidates for a written entry. Those that are taken are removed, so that no later search meets them
     * @param isIt is given a stored entry, and then a written one
     */
    void pairBySearch(
            IntPredicate takesPart, IntFunction<Collection<Integer>> candidates, BiPredicate<Integer, Integer> isIt) {
        for (int entry = 0; entry < sources.length; entry++) {
            if (sources[entry] != NEW || !takesPart.test(entry)) continue;
            for (Iterator<Integer> each = candidates.apply(entry).iterator();
                    sources[entry] == NEW && each.hasNext(); ) {
                int stored = each.next();
                if (!isTaken(stored) && isIt.test(stored, entry)) {
                    sources[entry] = stored;
                    taken.set(stored);
                }
                if (isTaken(stored)) each.remove();
            }
        }
    }

    /** The stored entries that are left. */
    List<Integer> left() {
        return IntStream.range(0, storedCount)
                .filter(at -> !isTaken(at))
                .boxed()
                .toList();
    }

    /** The first stored entry that passes, once around from this one, or {@link #NEW}. */
    int search(int first, IntPredicate isIt) {
        for (int step = 0; step < storedCount; step++)
            if (isIt.test((first + step) % storedCount)) return (first + step) % storedCount;
        return NEW;
    }

    int sourceOf(int written) {
        return sources[written];
    }

    boolean isTaken(int stored) {
        return taken.get(stored);
    }

    boolean hasNew() {
        return taken.cardinality() < sources.length;
    }
}
