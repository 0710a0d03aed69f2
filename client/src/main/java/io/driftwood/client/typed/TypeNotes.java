package io.driftwood.client.typed;

import io.driftwood.client.typed.TypeRegistry.Entry;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What programs have declared of a component after its first declaration, which never changes: how wide its numbers are, and whether it is
 * retired. Tools have no classes to learn that from.
 *
 * <p>The notes are the fields of a line that has no name, which earlier releases skip and keep. Each is a record's name, a component's
 * name, and then a type or {@code retired}. They are only ever added. A width is noted even if it is the first one, since a component
 * with no such note may have been widened by a program that noted nothing.
 */
final class TypeNotes {
    static final int SINCE_PROTOCOL = 12;

    private static final String RETIRED = "retired";

    /** By the record's name and the component's. */
    private final Map<String, List<String>> notes = new HashMap<>();

    TypeNotes(List<Entry> entries) {
        for (Entry line : entries) {
            if (!line.hasNotes()) continue;
            for (String note : line.fields()) {
                String[] words = note.split(" ", 3);
                notes.computeIfAbsent(words[0] + " " + words[1], same -> new ArrayList<>())
                        .add(words[2]);
            }
        }
    }

    /** @param record in the heap's {@link Spelling} */
    static List<String> of(List<Entry> entries, Entry record, List<Integer> retiredPositions) {
        List<String> firsts = IntStream.of(TypeLines.linesOf(entries, record.name()))
                .mapToObj(entries::get)
                .flatMap(line -> line.fields().stream())
                .toList();
        List<String> all = new ArrayList<>();
        for (int at = 0; at < record.fields().size(); at++) {
            String field = record.fields().get(at);
            String subject = record.name() + " " + Component.nameIn(field) + " ";
            if (retiredPositions.contains(at)) all.add(subject + RETIRED);
            boolean mayBeWidened = firsts.stream()
                    .anyMatch(first -> Component.nameIn(first).equals(Component.nameIn(field))
                            && SimpleTypes.mayWiden(Component.typeIn(first)));
            if (mayBeWidened) all.add(subject + Component.typeIn(field));
        }
        return all;
    }

    /** Adds those that the lines lack. A registry that has no room for their line does without. */
    static void add(List<Entry> entries, List<String> wanted) {
        Set<String> lacking = new LinkedHashSet<>(wanted);
        int last = entries.size();
        for (int line = 0; line < entries.size(); line++) {
            if (!entries.get(line).hasNotes()) continue;
            entries.get(line).fields().forEach(lacking::remove);
            last = line;
        }
        if (lacking.isEmpty() || last >= Limit.DECLARED_TYPES.max()) return;
        if (last == entries.size()) entries.add(Entry.SKIPPED);
        List<String> all = new ArrayList<>(entries.get(last).fields());
        all.addAll(lacking);
        entries.set(last, new Entry("", false, 0, all));
    }

    boolean isRetired(String record, Component component) {
        return about(record, component).contains(RETIRED);
    }

    /** With each of its numbers as wide as any program has declared it. */
    HeapType typeOf(String record, Component component) {
        List<String> widths = about(record, component).stream()
                .filter(note -> !note.equals(RETIRED))
                .toList();
        return HeapType.parse(widths.stream().reduce(component.type(), SimpleTypes::widest), widths.isEmpty());
    }

    private List<String> about(String record, Component component) {
        return notes.getOrDefault(record + " " + component.name(), List.of());
    }
}
