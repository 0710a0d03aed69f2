package io.driftwood.client.typed;

import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The plain value of a nested record that is being read, with where it is. */
final class Located extends AbstractList<@Nullable Object> {
    final ObjectReading.At at;
    private final List<?> components;

    Located(List<?> components, ObjectReading.At at) {
        this.components = components;
        this.at = at;
    }

    @Override
    public @Nullable Object get(int position) {
        return components.get(position);
    }

    @Override
    public int size() {
        return components.size();
    }
}
