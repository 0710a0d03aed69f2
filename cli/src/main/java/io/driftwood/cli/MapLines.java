package io.driftwood.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.json.Json;
import io.driftwood.admin.json.KnownTypes;
import io.driftwood.admin.json.ValueWriter;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.PlainMap;
import io.driftwood.client.typed.Classless;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.Schema;
import java.io.IOException;
import java.util.function.Consumer;

/** A named map whose entries are lines of JSON, each with a {@code key} and a {@code value}. A handle is its object's id. */
record MapLines(Schema schema, KnownTypes types, PlainMap map) implements AutoCloseable {
    static MapLines open(Driftwood heap, String name) {
        Schema schema = Schema.declare(heap);
        PlainMap map = PlainMap.open(schema, name);
        if (map == null) throw new CommandException("there is no root '" + name + "'. `driftwood get` lists them");
        return new MapLines(schema, new KnownTypes(heap), map);
    }

    /** @param met is shown each handle that is written */
    static ValueWriter writer(KnownTypes types, Scope scope, Consumer<Ref> met) {
        return new ValueWriter(
                types,
                false,
                (handle, _, out) -> {
                    met.accept(handle);
                    out.writeString(handle.objectId().toString());
                },
                scope::read);
    }

    static View viewOf(Classless value) {
        return ((Classless.Found) value).view();
    }

    boolean mayHaveMutableValues() {
        HeapTypes known = types.current();
        return known.recordsFor(map.valueType).stream()
                .map(known::named)
                .anyMatch(record -> record != null && !record.isImmutable());
    }

    boolean isEmpty() {
        try (var scope = schema.scope()) {
            return map.entries.keys(scope).findAny().isEmpty();
        }
    }

    JsonLine lineOf(HeapEntry<Object, Classless> entry) {
        return lineOf(entry.key(), entry.value());
    }

    JsonLine lineOf(Object key, Classless value) {
        try (Scope scope = schema.heap().scope()) {
            ValueWriter writer = writer(types, scope, _ -> {});
            return new JsonLine(
                    "key",
                    Json.text(out -> writer.value(map.keyType(), key, out)),
                    Json.text(out -> valueMember(writer, value, out)));
        }
    }

    private void valueMember(ValueWriter writer, Classless value, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeFieldName("value");
        writer.object(viewOf(value), map.valueType, out);
        out.writeEndObject();
    }

    @Override
    public void close() {
        map.close();
    }
}
