package io.driftwood.client.typed;

import io.driftwood.client.typed.TypeRegistry.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A record may have become one of a sealed interface's. A field that holds or points to either is then the same field, and goes by
 * whichever the heap heard of first.
 *
 * @param entries they must have the lines of the program's own sealed interfaces
 */
record Spelling(List<Entry> entries) {
    /** The record's declaration, with the heap's words for such fields. */
    Entry of(Entry record) {
        int[] lines = TypeLines.linesOf(entries, record.name());
        List<String> fields = new ArrayList<>();
        for (String own : record.fields()) {
            int at = fields.size();
            List<String> spellings = IntStream.of(lines)
                    .mapToObj(line -> entries.get(line).fields())
                    .filter(known -> at < known.size())
                    .map(known -> respelled(own, known.get(at)))
                    .toList();
            fields.add(spellings.isEmpty() || spellings.contains(own) ? own : spellings.get(0));
        }
        return new Entry(record.name(), record.isImmutable(), record.original(), fields);
    }

    private String respelled(String own, String known) {
        List<String> words = new ArrayList<>(SimpleTypes.wordsOf(Component.typeIn(own)));
        List<String> inHeap = SimpleTypes.wordsOf(Component.typeIn(known));
        if (words.size() != inHeap.size()) return own;
        for (int i = 0; i < words.size(); i++) {
            boolean isTarget = i >= 2 && words.subList(i - 2, i).equals(List.of("Handle", "<"));
            if (isOneOf(words.get(i), inHeap.get(i), isTarget) || isOneOf(inHeap.get(i), words.get(i), isTarget))
                words.set(i, inHeap.get(i));
        }
        return String.join("", words) + " " + Component.nameIn(own);
    }

    /** @param isTarget whether they are what a handle points to, which is named without its kind */
    private boolean isOneOf(String record, String sealed, boolean isTarget) {
        if (!isTarget && !(record.startsWith("record ") && sealed.startsWith("sealed "))) return false;
        return recordsOf(Component.nameIn(sealed)).contains(Component.nameIn(record));
    }

    /** None, unless it is a sealed interface. */
    List<String> recordsOf(String sealed) {
        return IntStream.of(TypeLines.linesOf(entries, Entry.ENUM + sealed))
                .mapToObj(line -> entries.get(line).fields())
                .flatMap(List::stream)
                .toList();
    }
}
