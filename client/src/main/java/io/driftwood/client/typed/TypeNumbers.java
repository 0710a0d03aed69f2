package io.driftwood.client.typed;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which number each of a schema's records has, by one reading of the registry. It never changes. */
final class TypeNumbers {
    final List<TypeRegistry.Entry> entries;

    /** By {@link RecordLayout#index}. Zero for what is not declared. */
    private final int[] numberOfLayout;

    /** By {@link RecordLayout#index}. */
    private final boolean[] hasSeveralLines;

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
        for (RecordLayout layout : declared) {
            TypeRegistry.Entry record = TypeRegistry.Entry.of(layout);
            int[] lines = TypeLines.linesOf(entries, record.name());
            numberOfLayout[layout.index] = TypeRegistry.FIRST_NUMBER + TypeLines.lineToWrite(entries, record);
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
