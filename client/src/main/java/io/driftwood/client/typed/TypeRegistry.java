package io.driftwood.client.typed;

import static io.driftwood.client.typed.Component.nameIn;
import static io.driftwood.client.typed.Component.typeIn;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Roots;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Utf8;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The declarations that a heap knows, under one named root. They are one object that never changes, with a line of text
 * for each type, and a program that declares something new replaces it by compare-and-set. A type's number is its line's.
 * An enum has a line too, with its constants for fields, though no object has its number. A sealed interface
 * counts as an enum of its records.
 */
final class TypeRegistry {
    static final String ROOT = Roots.TYPES;

    /** The few numbers below this, from 0xF000, are the collections' and the registry's own. */
    static final int FIRST_NUMBER = ObjectLayout.FIRST_DECLARED_TYPE;

    private static final int TYPE = FIRST_NUMBER - 1;

    /**
     * @param original how many fields its first declaration had, which every object of the type therefore has
     * @param fields each as it was first declared
     */
    record Entry(String name, boolean isImmutable, int original, List<String> fields) {
        private static final String IMMUTABLE = "immutable ";
        static final String ENUM = "enum ";

        /** Comes before the constants that one declaration added. No constant can have this name. */
        private static final String NEXT_VERSION = "+";

        /** No class or enum has this name. */
        static final Entry SKIPPED = new Entry("", false, 0, List.of());

        /** A skipped line, which records a caller's word that no field is missing after the loss that began that era. */
        static Entry vouching(int recoveries) {
            return new Entry("", false, recoveries, List.of());
        }

        static Entry of(RecordLayout layout) {
            List<String> fields = layout.shape.declarations;
            return new Entry(RecordShape.nameOf(layout.type), layout.isImmutable, fields.size(), fields);
        }

        static Entry parse(String line) {
            List<String> parts = List.of(line.split(";", -1));
            boolean isImmutable = line.startsWith(IMMUTABLE);
            String name = parts.get(0).substring(isImmutable ? IMMUTABLE.length() : 0);
            return new Entry(name, isImmutable, Integer.parseInt(parts.get(1)), parts.subList(2, parts.size()));
        }

        byte[] toBytes() {
            List<String> parts =
                    new ArrayList<>(List.of(isImmutable ? IMMUTABLE + name : name, Integer.toString(original)));
            parts.addAll(fields);
            return Utf8.encode(String.join(";", parts), DeclarationException::new);
        }

        /** Whether one is the other with fields added at its end. A number may be wider in either. */
        boolean agreesWith(Entry other) {
            return name.equals(other.name)
                    && isImmutable == other.isImmutable
                    && IntStream.range(0, Math.min(fields.size(), other.fields.size()))
                            .allMatch(i -> fits(i, other) || other.fits(i, this));
        }

        /** Whether the record may read and write this line's objects. */
        boolean lists(Entry record) {
            return record.fields.size() <= fields.size() && agreesWith(record);
        }

        /**
         * Whether the record may also make them. It must be a later version than the first that was declared, or an earlier one. A later
         * one that has narrowed a number looks like an earlier one, so no number may be narrower in a way that loses digits unnoticed.
         */
        boolean admits(Entry record) {
            int size = record.fields.size();
            return lists(record)
                    && IntStream.range(0, size)
                            .noneMatch(i -> SimpleTypes.rounds(typeIn(fields.get(i)), typeIn(record.fields.get(i))))
                    && ((size >= original && widensTo(record, original))
                            || (size <= original && record.widensTo(this, size)));
        }

        /** Whether the first so many fields of the other are these, but for numbers that are wider. */
        boolean widensTo(Entry other, int count) {
            return IntStream.range(0, count).allMatch(i -> fits(i, other));
        }

        List<String> originalFields() {
            return fields.subList(0, original);
        }

        private boolean fits(int i, Entry record) {
            String known = fields.get(i);
            String wanted = record.fields.get(i);
            return nameIn(known).equals(nameIn(wanted)) && SimpleTypes.widens(typeIn(known), typeIn(wanted));
        }

        /** Says why, if added fields would not be enough for it to admit the record. */
        void checkFor(Entry record) {
            if (record.isImmutable != isImmutable)
                throw conflict(
                        isImmutable
                                ? "it is @Immutable in the heap, but not here"
                                : "it is @Immutable here, but not in the heap");
            for (int i = 0; i < Math.min(fields.size(), record.fields.size()); i++) checkField(i, record.fields);
            if (record.fields.size() < original) throw missing(record.fields.size());
        }

        Entry withFieldsOf(Entry record) {
            if (record.fields.size() <= fields.size()) return this;
            List<String> longer = new ArrayList<>(fields);
            longer.addAll(record.fields.subList(fields.size(), record.fields.size()));
            return new Entry(name, isImmutable, original, longer);
        }

        /** See {@link TypeNotes}. Such a line is skipped too. */
        boolean hasNotes() {
            return isSkipped() && !fields.isEmpty();
        }

        boolean isSkipped() {
            return name.isEmpty();
        }

        /** Whether it is the other, with any fields added at its end. */
        boolean extendsOrIs(Entry other) {
            return name.equals(other.name)
                    && other.fields.size() <= fields.size()
                    && other.equals(new Entry(name, isImmutable, original, fields.subList(0, other.fields.size())));
        }

        boolean isEnum() {
            return name.startsWith(ENUM);
        }

        /** One of the two must be the other with constants added, in any order. */
        Entry reconcileConstants(List<String> declared) {
            List<String> added =
                    declared.stream().filter(each -> !fields.contains(each)).toList();
            checkHasAll(declared, added.isEmpty() ? olderThanAnyOf(declared) : constants(fields.size()));
            if (added.isEmpty()) return this;
            List<String> all = new ArrayList<>(fields);
            all.add(NEXT_VERSION);
            all.addAll(added);
            return new Entry(name, false, original, all);
        }

        void checkHasAll(List<String> declared, List<String> constants) {
            for (String needed : constants) {
                if (!declared.contains(needed))
                    throw conflict("its alternative " + needed
                            + " is missing, and objects may hold it. If it was renamed, mark it @HeapName(\"" + needed
                            + "\")");
            }
        }

        /** What even an older program must have: the first constants, and all that came in a version before one of its own. */
        List<String> olderThanAnyOf(List<String> declared) {
            int latest = declared.stream().mapToInt(fields::indexOf).reduce(0, Math::max);
            return constants(Math.max(original, fields.subList(0, latest).lastIndexOf(NEXT_VERSION)));
        }

        List<String> constants() {
            return constants(fields.size());
        }

        private List<String> constants(int end) {
            return fields.stream()
                    .limit(end)
                    .filter(each -> !each.equals(NEXT_VERSION))
                    .toList();
        }

        private void checkField(int i, List<String> declared) {
            String known = fields.get(i);
            String wanted = declared.get(i);
            boolean fits = SimpleTypes.widens(typeIn(known), typeIn(wanted));
            if (fits && nameIn(known).equals(nameIn(wanted))) return;
            if (fields.stream().skip(i + 1).anyMatch(later -> nameIn(later).equals(nameIn(wanted)))) throw missing(i);
            String advice = fits
                    ? "If it was renamed, mark it @HeapName(\"" + nameIn(known) + "\")"
                    : "A number can be widened, and new fields go at the end. To replace it, " + retirement(i);
            if (SimpleTypes.rounds(typeIn(known), typeIn(wanted)))
                advice = "A float would lose digits, so declare a double, even in an older version";
            throw conflict(
                    "its field " + (i + 1) + " is '" + known + "' in the heap, but '" + wanted + "' here. " + advice);
        }

        private DeclarationException missing(int i) {
            return conflict(
                    "its field '" + fields.get(i) + "' is missing, or out of order. To take it out, " + retirement(i));
        }

        private String retirement(int i) {
            return "mark the record @Retired(position = " + (i + 1) + ", field = \"" + fields.get(i) + "\")";
        }

        DeclarationException conflict(String how) {
            return new DeclarationException(name + " conflicts with an earlier declaration: " + how
                    + ". The heap has " + name + "(" + String.join(", ", constants(fields.size()))
                    + ")");
        }
    }

    private TypeRegistry() {}

    /**
     * Makes sure that the heap knows these layouts, and returns all that it knows. It declares all or none.
     *
     * @param recoveries see {@link Schema#declareAfterRecovery}. Or 0
     */
    static List<Entry> declare(
            Driftwood heap, int recoveries, Collection<RecordLayout> layouts, Collection<Class<?>> enums) {
        try {
            return declare(heap, recoveries, layouts, enums, heap.protocol() >= TypeNotes.SINCE_PROTOCOL);
        } catch (HeapFullException full) {
            // A program that is to make room must be able to start.
            return declare(heap, recoveries, layouts, enums, false);
        }
    }

    private static List<Entry> declare(
            Driftwood heap,
            int recoveries,
            Collection<RecordLayout> layouts,
            Collection<Class<?>> enums,
            boolean addsNotes) {
        int era = heap.typesEra();
        return change(heap, entries -> {
            List<Entry> before = List.copyOf(entries);
            TypeLines lines = new TypeLines(entries, era, recoveries == era ? era : 0);
            Map<Class<?>, Entry> own = new LinkedHashMap<>();
            for (Class<?> type : enums) {
                Entry choice =
                        new Entry(Entry.ENUM + RecordShape.nameOf(type), false, 0, ValueTypes.alternativesOf(type));
                own.put(type, type.isEnum() ? choice : lines.withFormerEnums(choice));
            }
            List<Entry> withOwnEnums = new ArrayList<>(entries);
            withOwnEnums.addAll(own.values());
            Spelling spelling = new Spelling(withOwnEnums);
            for (RecordLayout layout : layouts) {
                Entry record = spelling.of(Entry.of(layout));
                own.put(layout.type, record);
                lines.declareRecord(record);
            }
            for (Class<?> type : enums) {
                List<String> alternatives = requireNonNull(own.get(type)).fields();
                if (!type.isEnum()) lines.checkMayGainRecords(RecordShape.nameOf(type), alternatives);
                lines.declareEnum(Entry.ENUM + RecordShape.nameOf(type), alternatives);
            }
            lines.checkNewNames();
            new VersionOrder(before, own).check();
            if (!addsNotes) return;
            List<String> notes = new ArrayList<>();
            for (RecordLayout layout : layouts)
                notes.addAll(TypeNotes.of(before, requireNonNull(own.get(layout.type)), layout.shape.retiredPositions));
            TypeNotes.add(entries, notes);
        });
    }

    /** Puts back what a cluster that has gone back to snapshots lacks of lines that were read before that. */
    static void restore(Driftwood heap, List<Entry> remembered) {
        change(heap, entries -> putBack(entries, remembered));
    }

    static void putBack(List<Entry> entries, List<Entry> remembered) {
        List<String> notes = Stream.concat(remembered.stream(), entries.stream())
                .filter(Entry::hasNotes)
                .flatMap(line -> line.fields().stream())
                .toList();
        for (int line = 0; line < remembered.size(); line++) {
            Entry own = remembered.get(line);
            if (line == entries.size()) entries.add(own);
            else if (entries.get(line).isSkipped() || own.extendsOrIs(entries.get(line))) entries.set(line, own);
        }
        TypeNotes.add(entries, notes);
    }

    private static List<Entry> change(Driftwood heap, Consumer<List<Entry>> edit) {
        try (Scope scope = heap.scope()) {
            while (true) {
                Ref current = scope.getRoot(ROOT);
                List<Entry> known = current == null ? List.of() : parse(scope.read(current));
                // The registry is an object of the roots' shard, so its reference shows whether it is from before the
                // loss.
                int writtenIn = current == null ? 0 : Refs.era(current.id());
                List<Entry> withGap = writtenIn < heap.typesEra() ? skipLostLines(known, heap.reservedTypes()) : known;
                List<Entry> wanted = new ArrayList<>(withGap);
                edit.accept(wanted);
                if (wanted.equals(withGap)) return known;
                if (wanted.size() > Limit.DECLARED_TYPES.max())
                    throw new DeclarationException(Limit.DECLARED_TYPES.exceededBy(wanted.size()));
                // A view has no object of what it lacks, so it is read as if that had been declared.
                if (heap.isSnapshot()) return wanted;
                byte[][] lines = wanted.stream().map(Entry::toBytes).toArray(byte[][]::new);
                Ref next = scope.allocate(
                        Place.onShard(heap.rootShard()), Draft.of(TYPE).bytes(lines));
                if (scope.compareAndSetTypes(current, next)) return wanted;
            }
        }
    }

    /**
     * H8. Objects may have the numbers of lines that were lost, so those are never given again. One line at least is skipped, since
     * that marks the lines before it as ones that may have lost fields.
     */
    static List<Entry> skipLostLines(List<Entry> known, int numbersInUse) {
        List<Entry> entries = new ArrayList<>(known);
        entries.addAll(Collections.nCopies(Math.max(1, numbersInUse - known.size()), Entry.SKIPPED));
        return entries;
    }

    static List<Entry> read(Scope scope) {
        Ref current = scope.getRoot(ROOT);
        return current == null ? List.of() : parse(scope.read(current));
    }

    static CompletableFuture<List<Entry>> readAsync(Scope scope) {
        return scope.async()
                .getRoot(ROOT)
                .thenCompose(root -> root == null
                        ? completedFuture(List.<Entry>of())
                        : scope.async().read(root).thenApply(TypeRegistry::parse));
    }

    static List<Entry> parse(View registry) {
        if (registry.type() != TYPE) throw new WrongTypeException("the root " + ROOT + " is not the registry of types");
        List<Entry> entries = new ArrayList<>();
        for (int i = 0; i < registry.bytesCount(); i++) entries.add(Entry.parse(registry.getString(i)));
        return entries;
    }
}
