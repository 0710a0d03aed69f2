package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.Classless;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.PlainRecord;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** For tools: a map that exists, opened by its own declaration and with no class. Its keys are {@link HeapType plain values}. */
public final class PlainMap implements AutoCloseable {
    private static final Pattern DECLARATION = Pattern.compile("Heap(Sorted)?Map by (.+) to (\\S+)");

    /** It is for calls on keys, and for whole scans. */
    public final HeapMap<Object, Classless> entries;

    /** What the heap calls the type of its values. */
    public final String valueType;

    public final boolean isSorted;

    private final Schema schema;
    private final PlainKeys keys;
    private volatile Map<String, IndexDeclaration> indexes;

    private PlainMap(Schema schema, TypedScope scope, Ref header, @Nullable String name) {
        this.schema = schema;
        View found = Format2.readHeader(schema, scope, header);
        Matcher declared = DECLARATION.matcher(MapSpreader.isMap(found) ? found.getString(0) : "");
        if (!declared.matches())
            throw new WrongTypeException((name == null ? found : "the root '" + name + "'") + " is not a map");
        isSorted = declared.group(1) != null;
        keys = PlainKeys.of(declared.group(2));
        valueType = declared.group(3);
        indexes = indexesIn(found);
        HeapTypes types = HeapTypes.read(scope.raw());
        HeapTypes.Declared only = types.recordsFor(valueType).size() == 1 ? types.named(valueType) : null;
        HeapMap.Locator where = new HeapMap.Locator() {
            @Override
            public Ref locate(TypedScope own, Draft empty) {
                return header;
            }

            @Override
            public @Nullable String name() {
                return name;
            }
        };
        entries = new HeapMap<>(
                schema,
                where,
                isSorted ? Spread.IN_RUNS : Spread.BY_HASH,
                keys.codec(),
                Classless.class,
                only == null ? ReadPath.NONE : only.path(),
                List.of());
    }

    /** Null if there is no such root. */
    public static @Nullable PlainMap open(Schema schema, String name) {
        try (TypedScope scope = schema.scope()) {
            Ref header = scope.raw().getRoot(name);
            return header == null ? null : new PlainMap(schema, scope, header, name);
        }
    }

    public static PlainMap open(Schema schema, Ref header) {
        try (TypedScope scope = schema.scope()) {
            return new PlainMap(schema, scope, header, null);
        }
    }

    /** Makes an empty map with this one's types and no index, unless something has that name already. */
    public void makeAnother(String name) {
        try (TypedScope scope = schema.scope()) {
            Parts.openRoot(scope, name, OpenedMap.empty(header(scope).getString(0)));
        }
    }

    private View header(TypedScope scope) {
        return scope.raw().read(entries.streams.opened().get(scope).header());
    }

    /** Of two with one name, the later replaces the earlier. */
    private static Map<String, IndexDeclaration> indexesIn(View header) {
        Map<String, IndexDeclaration> byName = new LinkedHashMap<>();
        for (int field = 1; field < header.refCount(); field++) {
            IndexDeclaration index = IndexDeclaration.parse(header.getString(field));
            if (!header.isNull(field)) byName.put(index.name(), index);
        }
        return byName;
    }

    public HeapType keyType() {
        return keys.type();
    }

    /** The key as the map has it. It throws if that is too long. */
    public byte[] bytesOf(Object key) {
        return keys.codec().encode(key);
    }

    /**
     * Throws unless the map's indexes can take the value. The write would find out too, but could not say which of many values it is.
     *
     * @param key counts towards the bytes of the value's index keys, unless it is null
     */
    public void checkIndexesTake(Context context, @Nullable Object key, PlainRecord value) {
        OpenedMap<Classless> parts = entries.streams.opened().get(context);
        parts.indexes()
                .checkTake(context, value.draft(), parts.tree().keyFor(key == null ? new byte[0] : bytesOf(key)));
    }

    private void readIndexes() {
        try (TypedScope scope = schema.scope()) {
            indexes = indexesIn(header(scope));
        }
    }

    public Stream<HeapEntry<Object, Classless>> stream(Context context, PlainRange range) {
        if (range.equals(PlainRange.ALL)) return entries.stream(context);
        if (!isSorted) throw new BadArgumentException("only a sorted map has its keys in order, and this one is not");
        return entries.stream(context, keys.rangeOf(range).bounds());
    }

    /** @param range is given the type of the index's keys */
    public Stream<HeapEntry<Object, Classless>> find(
            Context context, String index, Function<HeapType, PlainRange> range) {
        try {
            return search(context, index, range);
        } catch (DeclarationException mayBeOutOfDate) {
            if (schema.heap().isSnapshot()) throw mayBeOutOfDate;
            readIndexes();
            return search(context, index, range);
        }
    }

    public boolean hasIndex(String name) {
        return indexes.containsKey(name);
    }

    /** For a view's map: it can then be searched, by a scan, by this index that the cluster's map has gained since, if that has. */
    public synchronized void learnIndex(PlainMap later, String name) {
        IndexDeclaration index = later.indexes.get(name);
        if (index == null) return;
        if (index.isDerived())
            throw new DeclarationException("the view is from before the index '" + name
                    + "', whose keys are derived, so only a program with the classes can search it there");
        Map<String, IndexDeclaration> all = new LinkedHashMap<>(indexes);
        all.put(name, index);
        indexes = all;
    }

    private Stream<HeapEntry<Object, Classless>> search(
            Context context, String name, Function<HeapType, PlainRange> range) {
        IndexDeclaration index = indexes.get(name);
        if (index == null)
            throw new DeclarationException("the map has no index called '" + name + "'"
                    + (indexes.isEmpty() ? ", nor any other" : ", only " + String.join(", ", indexes.keySet())));
        KeyPath path = index.path();
        if (path == null)
            throw new DeclarationException("the keys of the index '" + index
                    + "' are not in the heap's words, so only its programs can search it");
        PlainKeys own = PlainKeys.of(index.keys());
        return entries.streams.find(
                context,
                new Index<>(name, own.codec(), path, index.isDerived(), false),
                own.rangeOf(range.apply(own.type())));
    }

    /** As {@link HeapMap#changes}, for this map of one view and the same of an earlier one. */
    public void changesSince(@Nullable PlainMap then, Consumer<MapChange<Object, Classless>> action) {
        MapComparison.run(then == null ? null : then.entries.streams, entries.streams, null, action);
    }

    @Override
    public void close() {
        entries.close();
    }
}
