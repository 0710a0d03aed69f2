package io.driftwood.admin.json;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.HeapType.Form;
import io.driftwood.client.typed.HeapTypes.Declared;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes objects and plain values as JSON, which {@link ValueReader} reads back as equal ones.
 *
 * @param quotesDecimals for a reader that would take every fraction for a double
 * @param read blocks, for a list of handles that did not come with its holder
 */
public record ValueWriter(
        KnownTypes types, boolean quotesDecimals, Handles handles, BiFunction<Ref, ReadPath, View> read) {
    /** Writes what stands for a handle. */
    public interface Handles {
        /** @param target what it is declared to point to */
        void write(Ref handle, String target, JsonGenerator out) throws IOException;
    }

    /** @param place what it was expected to be. If only that record can be there, its type goes without saying */
    public void object(View object, String place, JsonGenerator out) throws IOException {
        Declared record = types.of(object);
        List<?> values = record.valuesIn(object, (list, path) -> completedFuture(read.apply(list, path)))
                .join();
        record(record, values, place, out);
    }

    private void record(Declared record, List<?> values, String place, JsonGenerator out) throws IOException {
        out.writeStartObject();
        if (!record.name().equals(place) || types.current().recordsFor(place).size() > 1)
            out.writeStringField(Json.TYPE, record.name());
        for (int at = 0; at < record.types().size(); at++) {
            HeapType type = record.types().get(at);
            out.writeFieldName(record.components().get(at).name());
            value(type, at < values.size() ? values.get(at) : type.empty(), out);
        }
        out.writeEndObject();
    }

    public void value(HeapType type, @Nullable Object stored, JsonGenerator out) throws IOException {
        if (stored != null && type.form() == Form.OPTIONAL) {
            value(type.elementAt(0), stored, out);
            return;
        }
        if (stored instanceof Double || stored instanceof BigDecimal) types.checkWidth(type, stored);
        switch (stored == null ? type.absent() : stored) {
            case null -> out.writeNull();
            case String text -> out.writeString(text);
            case Long number
            when type.name().equals("char") || type.name().equals("Character") ->
                character((char) number.intValue(), out);
            case Long number -> out.writeNumber(number);
            case Character letter -> character(letter, out);
            case Double real -> out.writeNumber(real);
            case Boolean flag -> out.writeBoolean(flag);
            case byte[] bytes -> out.writeBinary(bytes);
            case BigDecimal decimal when !quotesDecimals -> out.writeNumber(decimal);
            case Ref handle -> handles.write(handle, type.name(), out);
            case List<?> list -> compound(type, list, out);
            case Object other -> out.writeString(other.toString());
        }
    }

    /** Half of a surrogate pair has no UTF-8. */
    private static void character(char letter, JsonGenerator out) throws IOException {
        if (Character.isSurrogate(letter)) out.writeRawValue("\"\\u" + Integer.toHexString(letter) + "\"");
        else out.writeString(String.valueOf(letter));
    }

    private void compound(HeapType type, List<?> plain, JsonGenerator out) throws IOException {
        switch (type.form()) {
            case RECORD, SEALED -> {
                List<?> components = type.componentsIn(plain);
                Declared record = types.named(type.recordIn(plain), components.size());
                // A salvage may have lost its declaration.
                if (record == null) array(HeapType.of(Form.SIMPLE, "String"), plain, out);
                else record(record, components, type.form() == Form.RECORD ? type.name() : HeapType.ANY, out);
            }
            case KEY_RECORD -> {
                out.writeStartObject();
                for (int at = 0; at < plain.size(); at++) {
                    out.writeFieldName(type.parts().get(at));
                    value(type.elementAt(at), plain.get(at), out);
                }
                out.writeEndObject();
            }
            case MAP -> map(type, types.current().withoutRepeats(type, plain), out);
            case SET -> array(type, types.current().withoutRepeats(type, plain), out);
            default -> array(type, plain, out);
        }
    }

    private void array(HeapType type, List<?> plain, JsonGenerator out) throws IOException {
        out.writeStartArray();
        for (int at = 0; at < plain.size(); at++)
            value(type.isCollection() ? type.elementAt(at) : type, plain.get(at), out);
        out.writeEndArray();
    }

    /** An object if its keys are all names, and otherwise a list of pairs. */
    private void map(HeapType type, List<?> turns, JsonGenerator out) throws IOException {
        HeapType keys = type.elementAt(0);
        boolean hasNames = keys.form() == Form.ENUM || keys.equals(HeapType.of(Form.SIMPLE, "String"));
        for (int at = 0; at < turns.size(); at += 2) hasNames &= turns.get(at) != null;
        if (!hasNames) {
            out.writeStartArray();
            for (int at = 0; at < turns.size(); at += 2) array(type, turns.subList(at, at + 2), out);
            out.writeEndArray();
            return;
        }
        out.writeStartObject();
        for (int at = 0; at < turns.size(); at += 2) {
            out.writeFieldName((String) turns.get(at));
            value(type.elementAt(1), turns.get(at + 1), out);
        }
        out.writeEndObject();
    }
}
