package io.driftwood.client.typed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which number each of a schema's records has, by one reading of the registry. It never changes. */
final class TypeNumbers {
    final List<TypeRegistry.Entry> entries;

    /** By {@link RecordLayout#index}. Zero for what is not declared. */
    private final int[] numberOfLayout;

    /** By line of the registry. */
    private final @Nullable RecordLayout[] layouts;

    /** The lines from here on are from after a forced recovery. */
    private final int firstAfterGap;

    TypeNumbers(List<RecordLayout> declared, List<TypeRegistry.Entry> entries) {
        this.entries = entries;
        firstAfterGap =
                (int) entries.stream().takeWhile(entry -> !entry.isSkipped()).count();
        numberOfLayout = new int
                [1 + declared.stream().mapToInt(layout -> layout.index).max().orElse(0)];
        layouts = new RecordLayout[entries.size()];
        for (RecordLayout layout : declared) {
            int line = TypeRegistry.indexOf(entries, layout);
            numberOfLayout[layout.index] = TypeRegistry.FIRST_NUMBER + line;
            TypeRegistry.Entry written = entries.get(line);
            for (int other = 0; other <= line; other++) {
                if (written.extendsOrIs(entries.get(other))
                        || entries.get(other).extendsOrIs(written)) layouts[other] = layout;
            }
        }
    }

    int numberOf(RecordLayout layout) {
        int number = layout.index < numberOfLayout.length ? numberOfLayout[layout.index] : 0;
        if (number == 0) throw new DeclarationException(layout.type.getName() + " is not declared in this schema");
        return number;
    }

    /** Whether it was declared after a forced recovery, and so perhaps in the lost entries too. */
    boolean isAfterGap(RecordLayout layout) {
        return numberOf(layout) - TypeRegistry.FIRST_NUMBER >= firstAfterGap;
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
