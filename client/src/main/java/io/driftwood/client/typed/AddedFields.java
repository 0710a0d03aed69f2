package io.driftwood.client.typed;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The end of each row of an object's fields, beyond those that its record has.
 *
 * @param type the object's type number, under which a newer program has declared them
 */
record AddedFields(int type, List<@Nullable Ref> refs, List<Long> longs, List<byte[]> bytes) {
    /** How many fields of each row the record has. */
    record Known(int refCount, int longCount, int bytesCount) {
        static Known in(View object) {
            return new Known(object.refCount(), object.longCount(), object.bytesCount());
        }

        boolean isExceededBy(View object) {
            return object.refCount() > refCount || object.longCount() > longCount || object.bytesCount() > bytesCount;
        }

        int count(Row row) {
            return switch (row) {
                case REFS -> refCount;
                case LONGS -> longCount;
                case BYTES -> bytesCount;
            };
        }
    }

    enum Row {
        REFS,
        LONGS,
        BYTES
    }

    /** Those that are not empty, counted from the first that was added. */
    BitSet inUse(Row row) {
        IntStream used = switch (row) {
            case REFS -> IntStream.range(0, refs.size()).filter(i -> refs.get(i) != null);
            case LONGS -> IntStream.range(0, longs.size()).filter(i -> longs.get(i) != 0);
            case BYTES -> IntStream.range(0, bytes.size()).filter(i -> bytes.get(i).length > 0);
        };
        return used.collect(BitSet::new, BitSet::set, BitSet::or);
    }

    static AddedFields of(View object, Known known) {
        AddedFields added = new AddedFields(object.type(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int field = known.refCount; field < object.refCount(); field++) added.refs.add(object.getRef(field));
        for (int field = known.longCount; field < object.longCount(); field++) added.longs.add(object.getLong(field));
        for (int field = known.bytesCount; field < object.bytesCount(); field++)
            added.bytes.add(object.getBytes(field));
        return added;
    }

    /** An empty field is the same as none. */
    boolean isSameAs(@Nullable AddedFields other) {
        for (Row row : Row.values()) {
            BitSet used = inUse(row);
            if (!used.equals(other == null ? new BitSet() : other.inUse(row))) return false;
            if (other != null
                    && !used.stream()
                            .allMatch(at -> Objects.deepEquals(
                                    of(row).get(at), other.of(row).get(at)))) return false;
        }
        return true;
    }

    private List<?> of(Row row) {
        return switch (row) {
            case REFS -> refs;
            case LONGS -> longs;
            case BYTES -> bytes;
        };
    }

    /** An object that has these, and the record's own fields empty. */
    Draft draft(Known known) {
        Draft draft = Draft.of(
                type, known.refCount + refs.size(), known.longCount + longs.size(), known.bytesCount + bytes.size());
        for (int i = 0; i < refs.size(); i++) draft.setRef(known.refCount + i, refs.get(i));
        for (int i = 0; i < longs.size(); i++) draft.setLong(known.longCount + i, longs.get(i));
        for (int i = 0; i < bytes.size(); i++) draft.setBytes(known.bytesCount + i, bytes.get(i));
        return draft;
    }
}
