package io.driftwood.client.typed;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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

        Known orMore(Known other) {
            return new Known(
                    Math.max(refCount, other.refCount),
                    Math.max(longCount, other.longCount),
                    Math.max(bytesCount, other.bytesCount));
        }
    }

    private enum Row {
        REFS,
        LONGS,
        BYTES
    }

    /** Those that are not empty, counted from the first that was added. */
    private BitSet inUse(Row row) {
        IntStream used = switch (row) {
            case REFS -> IntStream.range(0, refs.size()).filter(i -> refs.get(i) != null);
            case LONGS -> IntStream.range(0, longs.size()).filter(i -> longs.get(i) != 0);
            case BYTES -> IntStream.range(0, bytes.size()).filter(i -> bytes.get(i).length > 0);
        };
        return used.collect(BitSet::new, BitSet::set, BitSet::or);
    }

    static AddedFields none(int type) {
        return new AddedFields(type, new ArrayList<>(), List.of(), List.of());
    }

    static AddedFields of(View object, Known known) {
        AddedFields added = new AddedFields(object.type(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int field = known.refCount; field < object.refCount(); field++) added.refs.add(object.getRef(field));
        for (int field = known.longCount; field < object.longCount(); field++) added.longs.add(object.getLong(field));
        for (int field = known.bytesCount; field < object.bytesCount(); field++)
            added.bytes.add(object.getBytes(field));
        return added;
    }

    /** Something that is equal for equal fields. An empty one is the same as none. */
    Object look() {
        return Structure.lookOfAny(List.of(
                refs.subList(0, inUse(Row.REFS).length()),
                longs.subList(0, inUse(Row.LONGS).length()),
                bytes.subList(0, inUse(Row.BYTES).length())));
    }

    /** An object that has these, and the record's own fields empty. Others that are empty follow, up to the least counts. */
    Draft draft(Known known, Known least) {
        Draft draft = Draft.of(
                type,
                Math.max(least.refCount, known.refCount + refs.size()),
                Math.max(least.longCount, known.longCount + longs.size()),
                Math.max(least.bytesCount, known.bytesCount + bytes.size()));
        for (int i = 0; i < refs.size(); i++) draft.setRef(known.refCount + i, refs.get(i));
        for (int i = 0; i < longs.size(); i++) draft.setLong(known.longCount + i, longs.get(i));
        for (int i = 0; i < bytes.size(); i++) draft.setBytes(known.bytesCount + i, bytes.get(i));
        return draft;
    }
}
