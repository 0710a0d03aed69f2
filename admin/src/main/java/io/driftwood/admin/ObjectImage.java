package io.driftwood.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import io.driftwood.admin.json.ValueWriter;
import io.driftwood.client.typed.Component;
import io.driftwood.client.typed.HeapType;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An object's fields, read from its bytes. */
public record ObjectImage(byte[] image) {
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

    /** All of it, as a JSON object. A handle is an id, or inside a value its index in the list that {@code NAME.handles} names. */
    public void write(Types types, ValueWriter values, JsonGenerator out) throws IOException {
        out.writeStartObject();
        int type = ObjectLayout.type(header());
        if (type == ObjectLayout.FORWARDER) {
            out.writeStringField("movedTo", refText(0));
        } else if (types.components(type).isEmpty()) {
            out.writeStringField("type", types.name(type));
            out.writePOJOField("refs", each(ObjectLayout.refs(header()), this::refText));
            out.writePOJOField("longs", each(ObjectLayout.longs(header()), this::number));
            out.writePOJOField("bytes", each(ObjectLayout.blobs(header()), this::bytes));
        } else {
            out.writeStringField("type", types.name(type));
            out.writeObjectFieldStart("fields");
            for (Component component : types.components(type)) if (has(component)) write(component, values, out);
            out.writeEndObject();
        }
        out.writeEndObject();
    }

    private void write(Component component, ValueWriter values, JsonGenerator out) throws IOException {
        out.writeFieldName(component.name());
        if (component.longField() != Component.NONE) {
            values.value(HeapType.parse(component.type()), component.valueOf(number(component.longField())), out);
        } else if (component.bytesField() == Component.NONE) {
            out.writeString(refText(component.refField()));
        } else {
            values.value(HeapType.parse(component.type()), contents(component), out);
            if (ref(component.refField()) != Refs.NULL)
                out.writeStringField(component.name() + ".handles", refText(component.refField()));
        }
    }

    private @Nullable String refText(int field) {
        return ref(field) == Refs.NULL ? null : Refs.format(ref(field));
    }

    private static List<?> each(int count, IntFunction<@Nullable Object> value) {
        return IntStream.range(0, count).<@Nullable Object>mapToObj(value).toList();
    }
}
