package io.driftwood.cli;

import io.driftwood.admin.ObjectImage;
import io.driftwood.admin.Types;
import io.driftwood.admin.json.Json;
import io.driftwood.admin.json.KnownTypes;
import io.driftwood.admin.json.ValueWriter;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.Declaration;
import io.driftwood.embedded.OpenBackup;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** What an export of a whole backup has. */
final class ExportLines {
    private final OpenBackup backup;
    private final Types types;
    private final Consumer<JsonLine> out;

    /** Of the messages whose cells have been given, and which are yet to be. */
    private final Map<Long, Integer> messageTypes = new HashMap<>();

    ExportLines(OpenBackup backup, Consumer<JsonLine> out) {
        this.backup = backup;
        this.out = out;
        try (Scope scope = backup.heap().scope()) {
            types = new Types(Declaration.inHeap(scope));
        }
    }

    /** The named roots, and every object that they lead to. */
    void ofHeap() {
        try (Scope scope = backup.heap().scope()) {
            ValueWriter values = MapLines.writer(new KnownTypes(backup.heap()), scope, _ -> {});
            Map<String, Long> roots = GetCommand.roots(scope);
            roots.forEach((name, id) -> out.accept(
                    new JsonLine("root", Json.text(json -> json.writeString(name)), "{\"ref\":" + quoted(id) + "}")));
            backup.trace(roots.values().stream().mapToLong(id -> id).toArray(), (image, id) -> {
                var object = new ObjectImage(withOwnType(image, id));
                out.accept(new JsonLine("ref", quoted(id), Json.text(json -> object.write(types, values, json))));
            });
        }
    }

    private static String quoted(long id) {
        return "\"" + Refs.format(id) + "\"";
    }

    /** A message's type is kept in its cell, which is the only way to it. */
    private byte[] withOwnType(byte[] image, long id) {
        var object = new ObjectImage(image);
        long header = Bytes.i64(image, 0);
        if (ObjectLayout.type(header) == ObjectLayout.CELL) messageTypes.put(object.ref(1), (int) object.number(0));
        Integer type = messageTypes.remove(id);
        if (type != null) Bytes.putI64(image, 0, ObjectLayout.withType(header, type));
        return image;
    }
}
