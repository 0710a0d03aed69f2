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
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** What an export of a whole backup has. */
final class ExportLines {
    private final OpenBackup backup;
    private final Types types;
    private final ValueWriter values;
    private final Map<String, Long> roots;

    /** Of the messages whose cells have been given, and which are yet to be. */
    private final Map<Long, Integer> messageTypes = new HashMap<>();

    ExportLines(OpenBackup backup) {
        this.backup = backup;
        // It is closed with the backup.
        Scope scope = backup.heap().scope();
        types = new Types(Declaration.inHeap(scope));
        values = MapLines.writer(new KnownTypes(backup.heap()), scope, _ -> {});
        roots = GetCommand.roots(scope);
    }

    /** The named roots, and every object that they lead to. */
    void ofHeap(Consumer<JsonLine> out) {
        ofRoots().forEach(out);
        trace((image, id) -> out.accept(lineOf(image, id)));
    }

    List<JsonLine> ofRoots() {
        return roots.entrySet().stream()
                .map(root -> new JsonLine(
                        "root",
                        Json.text(json -> json.writeString(root.getKey())),
                        "{\"ref\":" + quoted(root.getValue()) + "}"))
                .toList();
    }

    OpenBackup.Traced trace(ObjLongConsumer<byte[]> found) {
        long[] ids = roots.values().stream().mapToLong(id -> id).toArray();
        return backup.trace(ids, (image, id) -> found.accept(withOwnType(image, id), id));
    }

    JsonLine lineOf(byte[] image, long id) {
        return new JsonLine("ref", quoted(id), Json.text(json -> new ObjectImage(image).write(types, values, json)));
    }

    static JsonLine gone(long id) {
        return new JsonLine("ref", quoted(id), "{}").gone();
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
