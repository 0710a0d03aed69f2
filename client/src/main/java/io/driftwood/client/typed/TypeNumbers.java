package io.driftwood.client.typed;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which number each of a schema's records has, by one reading of the registry. It never changes. */
final class TypeNumbers {
    final List<TypeRegistry.Entry> entries;

    /** By {@link RecordLayout#index}. Zero for what is not declared. */
    private final int[] numberOfLayout;

    /** By {@link RecordLayout#index}. */
    private final boolean[] hasSeveralLines;

    /** By {@link RecordLayout#index}: each as it lies {@link RecordLayout#inHeap in this heap}. */
    private final RecordLayout[] inHeap;

    /** The same by the hash of the class, in a table with few collisions. A new record finds its layout here sooner than in a ClassValue. */
    private final @Nullable RecordLayout[] byClass;

    /** By line of the registry. Null unless the line lists all of the layout's fields: see {@link TypeLines}. */
    private final @Nullable RecordLayout[] layouts;

    /** The lines that lack only some fields at the end of one of these records. */
    private final BitSet shortLines = new BitSet();

    TypeNumbers(List<RecordLayout> declared, List<TypeRegistry.Entry> entries) {
        this.entries = entries;

        numberOfLayout = new int
                [1 + declared.stream().mapToInt(layout -> layout.index).max().orElse(0)];
        hasSeveralLines = new boolean[numberOfLayout.length];
        layouts = new RecordLayout[entries.size()];
        inHeap = new RecordLayout[numberOfLayout.length];
        byClass = new RecordLayout[Integer.highestOneBit(1 + 16 * declared.size())];
        Spelling spelling = new Spelling(entries);
        Map<Class<?>, List<String>> fields = new HashMap<>();
        for (RecordLayout own : declared)
            fields.put(own.type, spelling.of(TypeRegistry.Entry.of(own)).fields());
        boolean isRespelled = declared.stream().anyMatch(own -> !own.shape.declarations.equals(fields.get(own.type)));
        StoredForms forms = new StoredForms(fields);
        for (RecordLayout own : declared) {
            TypeRegistry.Entry record = spelling.of(TypeRegistry.Entry.of(own));
            int[] lines = TypeLines.linesOf(entries, record.name());
            int toWrite = TypeLines.lineToWrite(entries, record);
            List<String> original = entries.get(toWrite).originalFields();
            RecordLayout layout =
                    isRespelled || original.size() > record.fields().size()
                            ? own.inHeap(original, position -> forms.of(record.name(), position))
                            : own;
            inHeap[layout.index] = layout;
            byClass[placeOf(layout.type)] = layout;
            numberOfLayout[layout.index] = TypeRegistry.FIRST_NUMBER + toWrite;
            hasSeveralLines[layout.index] = lines.length > 1;
            for (int line : lines) {
                if (entries.get(line).lists(record)) layouts[line] = layout;
                else if (entries.get(line).agreesWith(record)) shortLines.set(line);
            }
        }
    }

    boolean hasShortLines() {
        return !shortLines.isEmpty();
    }

    /** A later reading may give such a number a layout, once its line has been vouched for. */
    boolean isShort(int number) {
        return entryOf(number) != null && shortLines.get(number - TypeRegistry.FIRST_NUMBER);
    }

    int numberOf(RecordLayout layout) {
        int number = layout.index < numberOfLayout.length ? numberOfLayout[layout.index] : 0;
        if (number == 0) throw new DeclarationException(layout.type.getName() + " is not declared in this schema");
        return number;
    }

    /** What reads and writes the record's objects. The layout of its class will do for all else. */
    RecordLayout inHeap(RecordLayout layout) {
        numberOf(layout);
        return inHeap[layout.index];
    }

    /** The same, for a record's class. */
    RecordLayout inHeap(Class<?> type) {
        RecordLayout layout = byClass[placeOf(type)];
        return layout != null && layout.type == type ? layout : inHeap(RecordLayout.of(type));
    }

    private int placeOf(Class<?> type) {
        return System.identityHashCode(type) & (byClass.length - 1);
    }

    boolean hasSeveralLines(RecordLayout layout) {
        return layout.index < hasSeveralLines.length && hasSeveralLines[layout.index];
    }

    @Nullable
    RecordLayout layoutOf(int number) {
        int line = number - TypeRegistry.FIRST_NUMBER;
        return line >= 0 && line < layouts.length ? layouts[line] : null;
    }

    TypeRegistry.@Nullable Entry entryOf(int number) {
        int line = number - TypeRegistry.FIRST_NUMBER;
        return line >= 0 && line < layouts.length ? entries.get(line) : null;
    }
}
