package io.driftwood.client.typed;

import io.driftwood.client.typed.TypeRegistry.Entry;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What declaring does to the registry's lines. A type has several only in data from a release in which a running program could put a lost line back. One rule
 * holds however many it has: <b>a record reads and writes an object only if the object's own line lists all the record's fields.</b>
 * So a record adds its fields to each line of its type that may gain them, and does without the objects of the others.
 */
final class TypeLines {
    private final List<Entry> entries;
    private final int recoveries;
    private final int firstNew;

    /** The lines before this are from before a loss. Their objects may have fields that the lines have lost. */
    private final int firstWhole;

    private final boolean wasVouchedFor;
    private final boolean isVouching;

    /**
     * @param entries are changed in place
     * @param recoveries see {@link io.driftwood.client.Driftwood#typesEra}
     * @param word see {@link Schema#declareAfterRecovery}. Or 0
     */
    TypeLines(List<Entry> entries, int recoveries, int word) {
        this.entries = entries;
        this.recoveries = recoveries;
        firstNew = entries.size();
        firstWhole = recoveries == 0 ? 0 : entries.lastIndexOf(Entry.SKIPPED);
        wasVouchedFor = entries.contains(Entry.vouching(recoveries));
        isVouching = word > 0 && !entries.contains(Entry.vouching(word));
        if (isVouching) entries.add(Entry.vouching(word));
    }

    /** In the order of their numbers. */
    static int[] linesOf(List<Entry> entries, String name) {
        return IntStream.range(0, entries.size())
                .filter(line -> entries.get(line).name().equals(name))
                .toArray();
    }

    /** The line whose number a record's new objects get, or -1. */
    static int lineToWrite(List<Entry> entries, Entry record) {
        return IntStream.of(linesOf(entries, record.name()))
                .filter(line -> entries.get(line).admits(record))
                .max()
                .orElse(-1);
    }

    void declareRecord(Entry record) {
        int[] lines = linesOf(entries, record.name());
        List<Entry> before = IntStream.of(lines).mapToObj(entries::get).toList();
        if (before.isEmpty()) entries.add(record);
        for (int line : lines) {
            if (mayGain(line, record, before))
                entries.set(line, entries.get(line).withFieldsOf(record));
        }
        // One that adds a field is the latest version, so none of its numbers may be narrower.
        boolean isInOrder = before.isEmpty()
                || before.stream()
                        .anyMatch(entry ->
                                entry.fields().size() >= record.fields().size()
                                        || entry.widensTo(record, entry.fields().size()));
        if (isInOrder && lineToWrite(entries, record) >= 0) return;
        for (Entry entry : before) entry.checkFor(record);
        throw notVouchedFor(before.get(0), recoveries);
    }

    private boolean mayGain(int line, Entry record, List<Entry> ofItsType) {
        Entry entry = entries.get(line);
        if (!entry.agreesWith(record)) return false;
        // A field has no number to skip. If one was lost, objects that have it would show it as whichever is added in
        // its place.
        if (line < firstWhole && !wasVouchedFor) return isVouching;
        // The fields that were vouched for are only in another line, if this one has been put back since.
        return ofItsType.stream().noneMatch(other -> other.agreesWith(entry) && !other.agreesWith(record));
    }

    static DeclarationException notVouchedFor(Entry entry, int recoveries) {
        return new DeclarationException(entry.name() + " gains a field, but a salvage may have lost one that"
                + " objects already have in its place. The heap has " + entry.name() + "("
                + String.join(", ", entry.fields()) + "). " + advice(recoveries));
    }

    private static String advice(int recoveries) {
        return "Once, call Schema.declareAfterRecovery(heap, " + recoveries + ", ...) with the latest version of every"
                + " record that had gained fields, and of every sealed interface that had gained records";
    }

    /**
     * Handles and collections name their type without its kind. So a sealed interface may have a record's name only if that record is
     * one of its own. It is checked last, since one declaration may add both.
     */
    void checkNewNames() {
        for (Entry added : entries.subList(firstNew, entries.size())) {
            String name = added.isEnum() ? added.name().substring(Entry.ENUM.length()) : added.name();
            int[] records = linesOf(entries, name);
            int[] enums = linesOf(entries, Entry.ENUM + name);
            if (records.length == 0 || enums.length == 0) continue;
            if (entries.get(enums[enums.length - 1]).fields().contains(name)) continue;
            throw entries.get(added.isEnum() ? records[0] : enums[0])
                    .conflict(
                            "one is a record, and the other a sealed interface or an enum. To grow a record into a sealed"
                                    + " interface, keep it as one of that interface's records, marked @HeapName(\""
                                    + name + "\")");
        }
    }

    /**
     * A record of a sealed interface may be stored inside an object whose own line is whole, under its name and with no number to
     * skip. If its line was lost, a new one could list other fields, and those objects would be read by them.
     *
     * @param name the interface's, which a record may have had before it
     */
    void checkMayGainRecords(String name, List<String> records) {
        if (wasVouchedFor || isVouching) return;
        Set<String> older = new HashSet<>();
        for (int line : linesOf(entries, name)) if (line < firstWhole) older.add(name);
        for (int line : linesOf(entries, Entry.ENUM + name))
            if (line < firstWhole) older.addAll(entries.get(line).fields());
        if (older.isEmpty() || older.containsAll(records)) return;
        throw new DeclarationException(name + " gains a record, but a salvage may have lost the declaration of one"
                + " that objects already hold. " + advice(recoveries));
    }

    /**
     * Earlier releases let a sealed interface be declared with an enum among its records, though they could store none. So no object holds
     * one, and a program need not have it. This gives the interface's entry as if it had those of its own version.
     */
    Entry withFormerEnums(Entry sealed) {
        Set<String> all = new LinkedHashSet<>(sealed.fields());
        for (int line : linesOf(entries, sealed.name())) {
            Entry known = entries.get(line);
            boolean addsNone = known.fields().containsAll(sealed.fields());
            for (String each : addsNone ? known.olderThanAnyOf(sealed.fields()) : known.fields())
                if (isFormerEnum(each)) all.add(each);
        }
        return new Entry(sealed.name(), false, 0, List.copyOf(all));
    }

    /** A constant with a body was listed by the name of its anonymous class. */
    private boolean isFormerEnum(String alternative) {
        return linesOf(entries, alternative).length == 0
                && (linesOf(entries, Entry.ENUM + alternative).length > 0 || alternative.matches(".+\\$\\d+"));
    }

    /** Constants are stored by name, so only the last line gains any. An earlier one may show that a version is older than that. */
    void declareEnum(String name, List<String> constants) {
        int[] lines = linesOf(entries, name);
        if (lines.length == 0) {
            entries.add(new Entry(name, false, constants.size(), constants));
            return;
        }
        int last = lines[lines.length - 1];
        boolean isOlder = entries.get(last).fields().containsAll(constants)
                && IntStream.of(lines)
                        .anyMatch(
                                line -> constants.containsAll(entries.get(line).olderThanAnyOf(constants)));
        boolean isOlderThanAll = IntStream.of(lines)
                .allMatch(line -> entries.get(line).originalFields().containsAll(constants));
        if (!isOlder && !isOlderThanAll) entries.set(last, entries.get(last).reconcileConstants(constants));
    }
}
