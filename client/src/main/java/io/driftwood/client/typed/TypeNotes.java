package io.driftwood.client.typed;

import io.driftwood.client.typed.TypeRegistry.Entry;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What programs have declared of a component after its first declaration, which never changes: how wide its numbers are, and whether it is
 * retired. Tools have no classes to learn that from.
 *
 * <p>The notes are the fields of a line that has no name, which earlier releases skip and keep. Each is a record's name, a component's
 * name, and then a type, {@code retired} or {@code new}. They are only ever added. A width is noted even if it is the first one, since a component
 * with no such note may have been widened by a program that noted nothing. Only one that is noted as
 * {@code new}, when it is first declared, is sure to have all its widenings noted.
 */
final class TypeNotes {
    static final int SINCE_PROTOCOL = 12;

    private static final String RETIRED = "retired";
    private static final String NEW = "new";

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

    /**
     * @param before the lines before the program's declaration
     * @param record in the heap's {@link Spelling}
     */
    static List<String> of(List<Entry> before, Entry record, List<Integer> retiredPositions) {
        Map<String, String> firstTypes = new HashMap<>();
        for (int line : TypeLines.linesOf(before, record.name()))
            for (String field : before.get(line).fields())
                firstTypes.putIfAbsent(Component.nameIn(field), Component.typeIn(field));
        List<String> all = new ArrayList<>();
        for (int at = 0; at < record.fields().size(); at++) {
            String name = Component.nameIn(record.fields().get(at));
            String type = Component.typeIn(record.fields().get(at));
            String subject = record.name() + " " + name + " ";
            if (retiredPositions.contains(at)) all.add(subject + RETIRED);
            if (!SimpleTypes.mayWiden(firstTypes.getOrDefault(name, type))) continue;
            if (!firstTypes.containsKey(name)) all.add(subject + NEW);
            // So that a program which declares it again has nothing to add.
            all.add(subject + type);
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

    /** Each with its numbers as wide as any program has declared them. */
    List<HeapType> typesOf(String record, List<Component> components) {
        // Without a widening, the notes of an older record may all be from a program that is older than the one that
        // widened it.
        boolean hasWidening =
                components.stream().anyMatch(each -> !widest(record, each).equals(each.type()));
        List<HeapType> types = new ArrayList<>();
        for (Component each : components) {
            List<String> all = about(record, each);
            HeapType.Width known = hasWidening && !all.isEmpty() ? HeapType.Width.LATEST : HeapType.Width.UNKNOWN;
            types.add(HeapType.parse(widest(record, each), all.contains(NEW) ? HeapType.Width.EXACT : known));
        }
        return List.copyOf(types);
    }

    private String widest(String record, Component component) {
        return about(record, component).stream()
                .filter(note -> !note.equals(RETIRED) && !note.equals(NEW))
                .reduce(component.type(), SimpleTypes::widest);
    }

    private List<String> about(String record, Component component) {
        return notes.getOrDefault(record + " " + component.name(), List.of());
    }
}
