package io.driftwood.client.typed;

import io.driftwood.client.typed.TypeRegistry.Entry;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A type may have less than its first declaration only in an older program. A program is not older if it adds to any type that the heap
 * knows, or if it has more of a type that came with that declaration.
 *
 * @param known the registry, before the program's declaration
 * @param declared the program's types, each as it would be a line
 */
record VersionOrder(List<Entry> known, Map<Class<?>, Entry> declared) {
    void check() {
        boolean adds = declared.values().stream().anyMatch(this::adds);
        declared.forEach((type, own) -> {
            int[] lines = TypeLines.linesOf(known, own.name());
            if (lines.length == 0 || !IntStream.of(lines).allMatch(line -> lacks(own, first(line)))) return;
            if (!adds && !hasMoreBehind(type, lines[0])) return;
            if (own.isEnum())
                known.get(lines[0]).checkHasAll(own.fields(), first(lines[0]).fields());
            else known.get(lines[0]).checkFor(own);
        });
    }

    private Entry first(int line) {
        Entry entry = known.get(line);
        return new Entry(entry.name(), entry.isImmutable(), entry.original(), entry.originalFields());
    }

    /** A field, a constant or some of a number's width. */
    private static boolean lacks(Entry one, Entry other) {
        return lacksName(one, other)
                || (!one.isEnum() && !other.widensTo(one, other.fields().size()));
    }

    private static boolean lacksName(Entry one, Entry other) {
        return one.isEnum()
                ? !one.fields().containsAll(other.fields())
                : one.fields().size() < other.fields().size();
    }

    /** A wider number is no sign by itself, since the registry does not record a widening. */
    private boolean adds(Entry own) {
        int[] lines = TypeLines.linesOf(known, own.name());
        return lines.length > 0 && IntStream.of(lines).allMatch(line -> lacksName(known.get(line), own));
    }

    /** Whoever first declared the type declared what it leads to, unless that has an earlier line, from a still older version perhaps. */
    private boolean hasMoreBehind(Class<?> type, int itsLine) {
        Set<Class<?>> behind = new LinkedHashSet<>();
        RecordShape.gather(type, behind);
        return declared.entrySet().stream()
                .filter(each -> behind.contains(each.getKey()))
                .map(Map.Entry::getValue)
                .anyMatch(own -> {
                    int[] lines = TypeLines.linesOf(known, own.name());
                    return lines.length > 0 && lines[0] > itsLine && lacks(first(lines[0]), own);
                });
    }
}
