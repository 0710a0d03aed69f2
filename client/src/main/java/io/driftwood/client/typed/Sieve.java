package io.driftwood.client.typed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored elements that a written one may be, without trying them all. A {@link Partial} has no look of its own, so they are hashed by
 * the components that it gives. Each element may give others, but as a rule all give the same.
 */
final class Sieve {
    private final Structure structure;
    private final List<Integer> entries;
    private final IntFunction<@Nullable Object> stored;
    private final Map<List<List<String>>, Map<List<?>, Collection<Integer>>> byPaths = new HashMap<>();

    /** @param stored gives the element of each of the entries */
    Sieve(Structure structure, List<Integer> entries, IntFunction<@Nullable Object> stored) {
        this.structure = structure;
        this.entries = entries;
        this.stored = stored;
    }

    /** All that match it are among these. */
    Collection<Integer> like(@Nullable Object written) {
        List<List<String>> paths = new ArrayList<>();
        addPaths(written, List.of(), paths);
        return alikeAt(paths, written);
    }

    /** What the writer of a partial element can see of a stored one. It leaves out collections of records that lack something. */
    static Object seenBy(Partial written, Structure structure, @Nullable Object stored) {
        List<List<String>> paths = new ArrayList<>();
        addPaths(written.asSeen(), List.of(), paths);
        return looksAt(structure, paths, stored);
    }

    private static void addPaths(@Nullable Object written, List<String> at, List<List<String>> paths) {
        if (!(written instanceof Partial partial)) {
            if (written != Partial.LEFT_OUT) paths.add(at);
        } else if (partial.isRecord()) {
            for (KnownRecord.Member member : partial.record().members()) {
                List<String> inner = new ArrayList<>(at);
                inner.add(member.name());
                addPaths(member.plainIn(partial.parts), inner, paths);
            }
        }
    }

    private Collection<Integer> alikeAt(List<List<String>> paths, @Nullable Object written) {
        Map<List<?>, Collection<Integer>> byLooks = byPaths.computeIfAbsent(paths, first -> {
            Map<List<?>, Collection<Integer>> all = new HashMap<>();
            for (int entry : entries)
                all.computeIfAbsent(looksAt(structure, paths, stored.apply(entry)), none -> new ArrayDeque<>(1))
                        .add(entry);
            return all;
        });
        return byLooks.getOrDefault(looksAt(structure, paths, written), new ArrayList<>(0));
    }

    private static List<?> looksAt(Structure structure, List<List<String>> paths, @Nullable Object value) {
        List<@Nullable Object> looks = new ArrayList<>(paths.size());
        for (List<String> path : paths) looks.add(structure.lookAt(value, path));
        return looks;
    }
}
