package io.driftwood.client.collections;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All of an open map that holds handles, and so is made again after a rejoin. */
record OpenedMap<V>(
        Scope kept, Ref header, BTree tree, Merger merger, Indexes indexes, MapReader<V> reader, MapWriter<V> writer) {
    /** In the header's declaration, it comes between the keys' type and the values'. No type's name has a space. */
    static final String TO = " to ";

    OpenedMap(Scope kept, Ref header, Merger merger, Indexes indexes, Class<V> type) {
        this(
                kept,
                header,
                merger.tree,
                merger,
                indexes,
                new MapReader<>(merger, type),
                new MapWriter<>(merger, indexes, type));
    }

    /** What the header's declaration begins with. */
    static String declaration(Spread spread, KeyCodec<?> keys) {
        return (spread == Spread.BY_HASH ? "HeapMap by " : "HeapSortedMap by ") + keys.declaration();
    }

    static Draft empty(String declaration) {
        return Draft.of(Parts.MAP, 1, 1, 1)
                .setBytes(0, declaration.getBytes(StandardCharsets.UTF_8))
                .setPart(0, BTree.empty(Parts.MAP_NODE));
    }

    static <V> OpenedMap<V> open(
            Schema schema,
            TypedScope scope,
            View view,
            Spread spread,
            KeyCodec<?> codec,
            Class<V> type,
            List<Index<V, ?>> declared) {
        String declaration = declaration(spread, codec);
        Scope kept = schema.heap().scope();
        Runnable undo = kept::close;
        try {
            Parts.expect(view, view.type() == Parts.MAP && view.longCount() == 1 && view.bytesCount() > 0, "a map");
            String remembered = view.getString(0);
            int keysAt = declaration.length() - codec.declaration().length();
            int keysEnd = remembered.lastIndexOf(TO);
            if (!remembered.startsWith(declaration.substring(0, keysAt))
                    || keysEnd < keysAt
                    || !codec.matches(remembered.substring(keysAt, keysEnd)))
                throw new DeclarationException(
                        "expected a " + declaration + ", but found a " + remembered + codec.advice());
            ElementTypes.expect(scope.raw(), remembered.substring(keysEnd + TO.length()), type);
            Ref header = kept.keep(view.ref());
            BTree tree = new BTree(schema, kept.keep(Objects.requireNonNull(view.getRef(0))), Parts.MAP_NODE, spread);
            Merger merger = new Merger(tree);
            Indexes indexes = new Indexes(schema, kept, header, merger, type, declared);
            OpenedMap<V> parts = new OpenedMap<>(kept, header, merger, indexes, type);
            undo = parts::close;
            tree.await(tree.readLevel(new Source(scope)));
            indexes.learn(view);
            return parts;
        } catch (RuntimeException e) {
            undo.run();
            throw e;
        }
    }

    /** @param name that of its root, if it was opened by one */
    OpenedMap<V> named(@Nullable String name, KeyCodec<?> codec) {
        StoredKeys keys = new StoredKeys(tree.spread, codec.name());
        String map = name != null ? "'" + name + "'" : header.toString();
        merger.keyNames = key -> key[0] == 0 ? "the key " + keys.text(key) + " of the map " + map : null;
        return this;
    }

    void close() {
        tree.close();
        indexes.close();
        kept.close();
    }
}
