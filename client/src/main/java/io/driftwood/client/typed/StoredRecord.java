package io.driftwood.client.typed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For collections: a record as the heap has it, with every component that any program has declared. Reading it runs none of the program's
 * code. {@link StoredRecords} makes it.
 */
public final class StoredRecord {
    private final String name;
    private final List<Component> components;
    private final @Nullable List<?> plain;
    private final StoredRecords.Lines lines;

    /** @param plain null for a {@link StoredRecords#specimen specimen} */
    StoredRecord(String name, List<Component> components, @Nullable List<?> plain, StoredRecords.Lines lines) {
        this.name = name;
        this.components = components;
        this.plain = plain;
        this.lines = lines;
    }

    /** @throws DeclarationException if it has no such component, as far as this program has heard */
    public StoredValue get(String component) {
        for (int position = 0; position < components.size(); position++) {
            if (!components.get(position).name().equals(component)) continue;
            Object stored = plain == null
                    ? StoredValue.Blank.SPECIMEN
                    : position < plain.size() ? plain.get(position) : StoredValue.Blank.ADDED_LATER;
            return new StoredValue(this, component, components.get(position).type(), stored, lines);
        }
        throw new DeclarationException(name + " has no component called " + component + ", only "
                + components.stream().map(Component::name).toList());
    }

    @Override
    public String toString() {
        return name;
    }
}
