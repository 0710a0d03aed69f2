package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.ObjectImage;
import io.driftwood.admin.Types;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.StoredKeys;
import io.driftwood.client.typed.Declaration;
import io.driftwood.embedded.OpenBackup;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What an export of one backup has. Each line is a JSON object, whose first member says what the line is about. */
final class ExportLines {
    private final OpenBackup backup;
    private final Types types;
    private final Consumer<Map<String, @Nullable Object>> out;

    /** Of the messages whose cells have been given, and which are yet to be. */
    private final Map<Long, Integer> messageTypes = new HashMap<>();

    ExportLines(OpenBackup backup, Consumer<Map<String, @Nullable Object>> out) {
        this.backup = backup;
        this.out = out;
        try (Scope scope = backup.heap().scope()) {
            types = new Types(Declaration.inHeap(scope));
        }
    }

    static Map<String, @Nullable Object> line(
            String about, @Nullable Object name, String member, @Nullable Object value) {
        Map<String, @Nullable Object> line = new LinkedHashMap<>();
        line.put(about, name);
        line.put(member, value);
        return line;
    }

    /** The named roots, and every object that they lead to. */
    void ofHeap() {
        try (Scope scope = backup.heap().scope()) {
            Map<String, Long> roots = GetCommand.roots(scope);
            roots.forEach((name, id) -> out.accept(line("root", name, "ref", Refs.format(id))));
            backup.trace(
                    roots.values().stream().mapToLong(id -> id).toArray(),
                    (image, id) -> out.accept(new ObjectImage(withOwnType(image, id)).toTree(id, types)));
        }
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

    /** Each key, with its value's own fields. Returns false if there is no such root. */
    boolean ofMap(String name) {
        try (Scope scope = backup.heap().scope()) {
            Ref root = scope.getRoot(name);
            if (root == null) return false;
            View header = scope.read(root);
            if (header.type() != StoredKeys.MAP_TYPE || header.refCount() == 0 || header.bytesCount() == 0)
                throw new CommandException("the root '" + name + "' is not a map");
            ofNode(Objects.requireNonNull(header.getRef(0)), new StoredKeys(header.getString(0)));
            return true;
        }
    }

    private void ofNode(Ref ref, StoredKeys keys) {
        try (Scope scope = backup.heap().scope()) {
            View node = scope.read(ref);
            List<Ref> below = IntStream.range(0, node.refCount())
                    .mapToObj(entry -> Objects.requireNonNull(node.getRef(entry)))
                    .toList();
            if (node.getBytes(0)[0] > 0) {
                below.forEach(child -> ofNode(child, keys));
                return;
            }
            List<CompletableFuture<View>> values = below.stream()
                    .map(value -> scope.async().read(value, ReadPath.NONE))
                    .toList();
            for (int entry = 0; entry < values.size(); entry++) {
                View value = backup.heap().await(values.get(entry));
                Map<String, @Nullable Object> tree = ObjectImage.of(value).toTree(value.id(), types);
                tree.remove("ref");
                // JSON has quotes of its own for a key that is one string.
                String key = keys.text(node.getBytes(entry + 1)).replaceFirst("(?s)^\"(.*)\"$", "$1");
                out.accept(line("key", key, "value", tree));
            }
        }
    }
}
