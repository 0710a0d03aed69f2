package io.driftwood.admin;

import io.driftwood.client.View;
import io.driftwood.client.typed.Component;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An object's fields, read from its bytes. */
public record ObjectImage(byte[] image) {
    public static ObjectImage of(View view) {
        Writer out = new Writer()
                .i64(ObjectLayout.header(view.type(), view.refCount(), view.longCount(), view.bytesCount()));
        for (int field = 0; field < view.refCount(); field++) out.i64(view.getId(field));
        for (int field = 0; field < view.longCount(); field++) out.i64(view.getLong(field));
        List<byte[]> blobs =
                IntStream.range(0, view.bytesCount()).mapToObj(view::getBytes).toList();
        int end = 0;
        for (byte[] blob : blobs) {
            end += blob.length;
            out.i32(end);
        }
        for (byte[] blob : blobs) out.raw(blob, 0, blob.length);
        return new ObjectImage(out.toArray());
    }

    private long header() {
        return Bytes.i64(image, 0);
    }

    /** It has not, if the component was added to its type after the object was written. */
    boolean has(Component component) {
        return component.refField() < ObjectLayout.refs(header())
                && component.longField() < ObjectLayout.longs(header())
                && component.bytesField() < ObjectLayout.blobs(header());
    }

    public long ref(int field) {
        return field == Component.NONE ? Refs.NULL : Bytes.i64(image, ObjectLayout.refOffset(field));
    }

    public long number(int field) {
        return Bytes.i64(image, ObjectLayout.longOffset(header(), field));
    }

    byte[] bytes(int field) {
        return Arrays.copyOfRange(
                image, ObjectLayout.blobOffset(image, 0, field), ObjectLayout.blobOffset(image, 0, field + 1));
    }

    /** The value in a component's byte field, or the bytes themselves if they are not of its type. */
    @Nullable
    Object contents(Component component) {
        byte[] bytes = bytes(component.bytesField());
        try {
            Object value = component.valueOf(bytes);
            return component.type().matches("(\\w+<)*Character>*") ? asCharacters(value) : value;
        } catch (RuntimeException notOfItsType) {
            return bytes;
        }
    }

    /** They are stored as numbers. */
    private static @Nullable Object asCharacters(@Nullable Object plain) {
        if (plain instanceof List<?> list) return each(list.size(), i -> asCharacters(list.get(i)));
        return plain instanceof Long code ? (Object) (char) code.intValue() : plain;
    }

    /** All of it, as the maps, lists and plain values that JSON is written from. */
    public Map<String, @Nullable Object> toTree(long self, Types types) {
        Map<String, @Nullable Object> tree = new LinkedHashMap<>();
        tree.put("ref", Refs.format(self));
        int type = ObjectLayout.type(header());
        if (type == ObjectLayout.FORWARDER) {
            tree.put("movedTo", refText(0));
            return tree;
        }
        tree.put("type", types.name(type));
        if (types.components(type).isEmpty()) {
            tree.put("refs", each(ObjectLayout.refs(header()), this::refText));
            tree.put("longs", each(ObjectLayout.longs(header()), this::number));
            tree.put("bytes", each(ObjectLayout.blobs(header()), this::bytes));
            return tree;
        }
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        for (Component component : types.components(type)) if (has(component)) put(component, fields);
        tree.put("fields", fields);
        return tree;
    }

    private void put(Component component, Map<String, @Nullable Object> fields) {
        if (component.longField() != Component.NONE) {
            fields.put(component.name(), component.valueOf(number(component.longField())));
        } else if (component.bytesField() == Component.NONE) {
            fields.put(component.name(), refText(component.refField()));
        } else {
            fields.put(component.name(), contents(component));
            if (ref(component.refField()) != Refs.NULL)
                fields.put(component.name() + ".handles", refText(component.refField()));
        }
    }

    private @Nullable String refText(int field) {
        return ref(field) == Refs.NULL ? null : Refs.format(ref(field));
    }

    private static List<?> each(int count, IntFunction<@Nullable Object> value) {
        return IntStream.range(0, count).<@Nullable Object>mapToObj(value).toList();
    }
}
