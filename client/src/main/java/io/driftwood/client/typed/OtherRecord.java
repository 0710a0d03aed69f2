package io.driftwood.client.typed;

import java.util.AbstractList;
import java.util.List;

/**
 * A plain value for a place that expects one record, but has another of a sealed interface. It is a list of the name and the components,
 * as a sealed interface's value is. But it has a tag of its own, or it could be taken for a record of a string and a list.
 */
final class OtherRecord extends AbstractList<Object> {
    private final List<?> pair;

    OtherRecord(List<?> pair) {
        this.pair = pair;
    }

    @Override
    public Object get(int index) {
        return pair.get(index);
    }

    @Override
    public int size() {
        return pair.size();
    }
}
