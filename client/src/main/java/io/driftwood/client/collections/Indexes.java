package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.DamagedException;
import io.driftwood.client.Lookup;
import io.driftwood.client.LostException;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.Limit;
import io.driftwood.wire.TableLayout;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map's secondary indexes. Each is a {@link BTree} whose values are the map's own objects, and has a number that is never
 * used again. The map's header has, after its own tree and declaration, a reference and a declaration for each.
 *
 * <ul>
 *   <li>B5. A leaf's tag has a bit for each index that its entries are in. A writer keeps exactly those, and validates
 *       the tag. So it reads no header, and one that does not know of an index cannot miss it.
 *   <li>B6. An index is built a leaf at a time, each in a transaction that sets the bit. Once all have it, it is ready.
 *   <li>B7. An index is dropped a leaf at a time too, and kept up until the last. A reader that meets such a leaf fails.
 *       The first leaf goes first, and so says that a drop has begun.
 *   <li>B8. A value has only so many keys that it can always be removed, if need be from {@link SmallerLeaves}.
 * </ul>
 */
final class Indexes<V> implements AutoCloseable {
    /** B7: the tag of an index's leaf. */
    static final long DROPPED = 1;

    /** The header's long: a bit for each index that is ready. */
    private static final int READY = 0;

    /** B8: so that beside any number of undeclared indexes, a value may still have eight keys. */
    private static final int MOST_SHARES = 256;

    private final Schema schema;
    private final Scope kept;
    private final Ref header;
    private final BTree map;
    private final Merger mapMerger;
    private final Class<V> type;
    private final Map<String, Index<V, ?>> declared = new LinkedHashMap<>();

    /** By number. */
    private final List<Stored> stored = new CopyOnWriteArrayList<>();

    private volatile long readyBits;
    private volatile long droppedBits;

    /** @param merger null if it had been dropped when this program first heard of it */
    private record Stored(long bit, String name, @Nullable Merger merger) {}

    /** An index that a write has to keep. */
    record Kept<V>(Index<V, ?> index, Merger merger) {}

    Indexes(Schema schema, Scope kept, Ref header, Merger map, Class<V> type, List<Index<V, ?>> indexes) {
        this.schema = schema;
        this.kept = kept;
        this.header = header;
        this.map = map.tree;
        this.mapMerger = map;
        this.type = type;
        if (!indexes.isEmpty() && !isImmutable(type))
            throw new DeclarationException(type.getName() + " must be @Immutable for its map to have indexes,"
                    + " or a change to a value's field would leave them out of date");
        for (Index<V, ?> index : indexes)
            if (declared.put(index.name, index) != null)
                throw new DeclarationException("two indexes are both called " + index);
    }

    private static boolean isImmutable(Class<?> type) {
        if (type.isSealed()) return Arrays.stream(type.getPermittedSubclasses()).allMatch(Indexes::isImmutable);
        return type.isAnnotationPresent(Immutable.class);
    }

    /** Builds those that are declared and not ready, or finishes what another program began. */
    void buildMissing(TypedScope scope) {
        List<Index<V, ?>> wanted =
                declared.values().stream().filter(index -> index.isBuiltAtOpen).toList();
        List<Stored> halfDropped = wanted.stream()
                .flatMap(index -> Stream.ofNullable(named(index.name)))
                .filter(found -> isBeingDropped(scope, found))
                .toList();
        if (halfDropped.isEmpty() && wanted.stream().allMatch(index -> isReady(named(index.name)))) return;
        // Before any step, since only then can it say that nothing has happened.
        long missing =
                wanted.stream().filter(index -> named(index.name) == null).count();
        if (stored.size() + missing + halfDropped.size() > Limit.MAP_INDEXES.max())
            throw new BadArgumentException(Limit.MAP_INDEXES.reached());
        Parts.inSteps("the build of the map's indexes", () -> {
            // By their numbers, since another program may finish these too, and build their successors.
            halfDropped.forEach(this::drop);
            for (Index<V, ?> index : wanted) if (!isReady(named(index.name))) build(index);
            return true;
        });
    }

    private boolean isBeingDropped(TypedScope scope, Stored index) {
        return index.merger != null
                && map.await(index.merger.tree.read(new Source(scope), Keys.FIRST, null))
                                .tag()
                        == DROPPED;
    }

    private void reload() {
        reload(null);
    }

    private void reload(@Nullable Context caller) {
        try (Scope scope = Parts.scopeFor(schema.heap(), caller)) {
            learn(scope.read(header));
        }
    }

    synchronized void learn(View header) {
        for (int number = 0; number + 1 < header.refCount(); number++) {
            Ref root = header.getRef(number + 1);
            if (root == null) droppedBits |= 1L << number;
            if (number < stored.size()) continue;
            String declaration = header.getString(number + 1);
            String name = declaration.substring(0, declaration.indexOf(' '));
            Index<V, ?> index = declared.get(name);
            if (root != null && index != null && !index.codec.matches(declaration.substring((name + " by ").length())))
                throw new DeclarationException("the heap has the index '" + declaration + "', not '"
                        + declarationOf(index) + "'" + index.codec.advice());
            BTree tree = root == null ? null : new BTree(schema, kept.keep(root), Parts.INDEX_NODE, Spread.IN_RUNS);
            stored.add(new Stored(1L << number, name, tree == null ? null : new Merger(tree)));
        }
        readyBits |= header.getLong(READY);
    }

    private static String declarationOf(Index<?, ?> index) {
        return index.name + " by " + index.codec.declaration();
    }

    private @Nullable Stored named(String name) {
        for (Stored each : stored) if (each.name.equals(name) && !isDropped(each)) return each;
        return null;
    }

    private boolean isDropped(Stored index) {
        return (droppedBits & index.bit) != 0;
    }

    private boolean isReady(@Nullable Stored index) {
        return index != null && (readyBits & index.bit) != 0;
    }

    /** Whether a write probably has none to keep, in which case its leaf probably has the {@link #plainTag}. */
    boolean areNone() {
        return Long.bitCount(droppedBits) == stored.size();
    }

    long plainTag() {
        return droppedBits;
    }

    /** The tree to search. */
    Merger ready(Context caller, Index<V, ?> index) {
        Index<V, ?> opened = declared.get(index.name);
        if (opened == null || !declarationOf(opened).equals(declarationOf(index)))
            throw new DeclarationException("the map was not opened with the index " + declarationOf(index));
        Stored known = named(index.name);
        if (known == null || known.merger == null || !isReady(known) || known.merger.tree.hasDroppedLeaf)
            reload(caller);
        Stored found = named(index.name);
        if (found == null || found.merger == null || !isReady(found))
            throw new DeclarationException("the index " + index + " has not been built, or has been dropped");
        return found.merger;
    }

    /** B5: those that a write to a leaf with this tag has to keep. */
    List<Kept<V>> of(Context caller, long tag) {
        List<Kept<V>> all = new ArrayList<>();
        for (long bits = tag & ~droppedBits; bits != 0; bits &= bits - 1) {
            int number = Long.numberOfTrailingZeros(bits);
            if (number >= stored.size() || !declared.containsKey(stored.get(number).name)) reload(caller);
            Stored each = stored.get(number);
            if (each.merger == null || isDropped(each)) continue;
            Index<V, ?> index = declared.get(each.name);
            if (index == null)
                throw new DeclarationException("the map has an index called " + each.name
                        + ". To write to it, open it with that index, or drop the index");
            all.add(new Kept<>(index, each.merger));
        }
        return all;
    }

    /** An entry of the map, before or after a write. Null for both if there is none. */
    record Version<V>(@Nullable Ref ref, @Nullable V value) {}

    /** A key that is to change in an index, once it has been looked up. */
    private record Edit(
            Index<?, ?> index,
            TreeChanges changes,
            byte[] key,
            CompletableFuture<Lookup> found,
            @Nullable Ref expected,
            @Nullable Ref value) {}

    /** It changes nothing if it throws. */
    void update(TypedTransaction tx, List<Kept<V>> indexes, byte[] key, Version<V> old, Version<V> next) {
        checkSize(next.value, key, 0);
        List<Edit> edits = new ArrayList<>();
        for (Kept<V> each : indexes) plan(tx, each, key, old, next, edits);
        apply(tx, edits);
    }

    /**
     * B8. It counts every index that is declared, and returns how many keys there are. The keys in any others can't be
     * counted, so a build beside them has only a share of the limits. All such shares come to less than the limits over
     * again, and a removal may be twice the limits, as a replacement is.
     */
    private int checkSize(@Nullable V value, byte[] inMap, int undeclared) {
        List<byte[]> keys = new ArrayList<>();
        for (Index<V, ?> index : declared.values()) keys.addAll(index.treeKeys(value, inMap));
        long bytes = keys.stream().mapToLong(key -> key.length).sum();
        if (keys.size() > Limit.INDEX_KEYS.max())
            throw new BadArgumentException(Limit.INDEX_KEYS.exceededBy(keys.size()));
        if (bytes > Limit.INDEX_KEY_BYTES.max())
            throw new BadArgumentException(Limit.INDEX_KEY_BYTES.exceededBy(bytes));
        int shares = Math.min(MOST_SHARES, (undeclared + 1) * (undeclared + 1));
        if (keys.size() > Limit.INDEX_KEYS.max() / shares || bytes > Limit.INDEX_KEY_BYTES.max() / shares)
            throw new BadArgumentException("a value has too many index keys for a build beside " + undeclared
                    + " indexes that the map was not opened with. Open it with those too, or drop them first");
        return keys.size();
    }

    /** How many of the indexes that a leaf with this tag is in have not been declared. */
    private int countUndeclared(Context caller, long tag) {
        if (Long.SIZE - Long.numberOfLeadingZeros(tag) > stored.size()) reload(caller);
        return (int) stored.stream()
                .filter(each -> (tag & each.bit) != 0 && !isDropped(each) && !declared.containsKey(each.name))
                .count();
    }

    /** B8: for a write that was too much for a request. Returns whether it may be less now. */
    boolean makeLighter(TypedScope scope, List<Kept<V>> indexes, byte[] inMap, @Nullable V old, @Nullable V next) {
        Map<Merger, NavigableSet<byte[]>> keys = new LinkedHashMap<>();
        for (Kept<V> each : indexes) {
            NavigableSet<byte[]> both = each.index.treeKeys(old, inMap);
            both.addAll(each.index.treeKeys(next, inMap));
            keys.put(each.merger, both);
        }
        int count = keys.values().stream().mapToInt(NavigableSet::size).sum();
        boolean hasSplit = false;
        for (var inTree : keys.entrySet())
            hasSplit |= SmallerLeaves.setApart(scope, inTree.getKey(), inTree.getValue(), count);
        return hasSplit;
    }

    private void plan(
            TypedTransaction tx, Kept<V> each, byte[] inMap, Version<V> old, Version<V> next, List<Edit> edits) {
        TreeChanges changes = TreeChanges.of(each.merger, tx);
        NavigableSet<byte[]> before = each.index.treeKeys(old.value, inMap);
        NavigableSet<byte[]> after = each.index.treeKeys(next.value, inMap);
        NavigableSet<byte[]> both = new TreeSet<>(before);
        both.addAll(after);
        for (byte[] key : both) {
            Ref expected = before.contains(key) ? old.ref : null;
            Ref value = after.contains(key) ? next.ref : null;
            edits.add(new Edit(each.index, changes, key, changes.lookUp(key, null), expected, value));
        }
    }

    private void apply(TypedTransaction tx, List<Edit> edits) {
        if (edits.removeIf(edit -> map.await(edit.found).tag() == DROPPED)) reload(tx);
        for (Edit edit : edits) {
            if (Objects.equals(edit.found.join().value(), edit.expected)) continue;
            String what = "the index " + edit.index + " does not have the keys that its function gives. ";
            if (schema.heap().hasHadLoss())
                throw new DamagedException(what + "A salvage may have lost writes to it or its map: drop the index, and"
                        + " open the map again to build it anew. If the function has been changed, use another name");
            throw new DeclarationException(what + "If that has been changed, drop the index, and use another name");
        }
        for (Edit edit : edits) edit.changes.put(edit.key, edit.value);
    }

    private boolean build(Index<V, ?> index) {
        inTransaction(tx -> register(tx, index));
        reload();
        Stored target = named(index.name);
        if (target == null || target.merger == null) return false;
        Kept<V> building = new Kept<>(index, target.merger);
        forEachLeaf((scope, key) -> buildFrom(scope, building, target.bit, key));
        inTransaction(tx -> tx.setLong(header, READY, tx.read(header).getLong(READY) | target.bit));
        reload();
        return true;
    }

    /** Builds a leaf, or if that is too much, makes it less. */
    private byte[] buildFrom(TypedScope scope, Kept<V> index, long bit, byte[] key) {
        try {
            return scope.transact(tx -> buildLeaf(tx, index, bit, key));
        } catch (BadArgumentException refusal) {
            if (!SmallerLeaves.wouldHelp(refusal)) throw refusal;
            HeapEntry<byte[], V> only = scope.<@Nullable HeapEntry<byte[], V>>transact(tx -> {
                TreeNode leaf = map.await(map.read(new Source(tx), key, null));
                if (leaf.size() > 1) SmallerLeaves.halve(tx, mapMerger, leaf);
                return leaf.size() == 1 ? entries(tx, leaf).get(0) : null;
            });
            if (only != null && !makeLighter(scope, List.of(index), only.key(), null, only.value())) throw refusal;
            return key;
        }
    }

    private byte[] buildLeaf(TypedTransaction tx, Kept<V> index, long bit, byte[] key) {
        TreeNode leaf = map.await(map.read(new Source(tx), key, Fetch.<V>alone().path(type)));
        if ((leaf.tag() & bit) != 0) return leaf.high();
        List<HeapEntry<byte[], V>> entries = entries(tx, leaf);
        int undeclared = countUndeclared(tx, leaf.tag());
        int keys = 0;
        for (HeapEntry<byte[], V> entry : entries) keys += checkSize(entry.value(), entry.key(), undeclared);
        // So many look-ups might never be done by the deadline.
        if (keys > Limit.INDEX_KEYS.max()) {
            SmallerLeaves.halve(tx, mapMerger, leaf);
            return key;
        }
        List<Edit> edits = new ArrayList<>();
        for (HeapEntry<byte[], V> entry : entries)
            plan(
                    tx,
                    index,
                    entry.key(),
                    new Version<>(null, null),
                    new Version<>(entry.handle().ref(), entry.value()),
                    edits);
        // B5. Another program may have built this leaf since it was read, and then validation fails.
        apply(tx, edits);
        tx.raw().setLong(leaf.ref(), TableLayout.TAG, leaf.tag() | bit);
        return leaf.high();
    }

    private List<HeapEntry<byte[], V>> entries(TypedTransaction tx, TreeNode leaf) {
        Source source = new Source(tx);
        ReadPath valuePath = Fetch.<V>alone().path(type);
        List<HeapEntry<byte[], V>> entries = new ArrayList<>();
        for (int i = 0; i < leaf.size(); i++)
            entries.add(source.entry(leaf.key(i), map.await(source.value(leaf.page(), i, valuePath)), type));
        return entries;
    }

    private void register(Transaction tx, Index<V, ?> index) {
        View now = tx.read(header);
        learn(now);
        if (named(index.name) != null) return;
        int field = now.refCount();
        if (field > Limit.MAP_INDEXES.max()) throw new BadArgumentException(Limit.MAP_INDEXES.reached());
        tx.grow(header, field + 1, 1, field + 1);
        tx.setRef(header, field, tx.create(Place.anywhere(), BTree.empty(Parts.INDEX_NODE)));
        tx.setBytes(header, field, declarationOf(index).getBytes(StandardCharsets.UTF_8));
    }

    boolean drop(String name) {
        reload();
        Stored target = named(name);
        return target != null && Parts.inSteps("the drop of index " + name, () -> drop(target));
    }

    private boolean drop(Stored target) {
        if (target.merger == null) return false;
        // Emptied, since a program that has the index open would otherwise keep these values alive.
        try {
            empty(target.merger.tree);
        } catch (LostException | DamagedException e) {
            // To drop it is the only way to mend it. Its other leaves go once no program has it open.
        }
        inTransaction(tx -> tx.setRef(header, 1 + Long.numberOfTrailingZeros(target.bit), null));
        reload();
        return true;
    }

    private void empty(BTree tree) {
        forEachLeaf((scope, key) -> scope.transact(tx -> {
            TreeNode leaf = tree.await(tree.read(new Source(tx), key, null));
            tx.raw()
                    .setFields(
                            leaf.ref(), TreeNode.draft(Parts.INDEX_NODE, DROPPED, leaf.low(), List.of(), leaf.high()));
            return leaf.high();
        }));
    }

    /** Each step gives the key to go on from. A split passes a leaf's tag on, so no key escapes. */
    private void forEachLeaf(BiFunction<TypedScope, byte[], byte[]> step) {
        for (byte[] next = Keys.FIRST; Keys.isBelow(next, Keys.END); ) {
            try (TypedScope scope = schema.scope()) {
                next = step.apply(scope, next);
            }
        }
    }

    private void inTransaction(Consumer<Transaction> body) {
        try (TypedScope scope = schema.scope()) {
            scope.update(tx -> body.accept(tx.raw()));
        }
    }

    @Override
    public void close() {
        for (Stored each : stored) if (each.merger != null) each.merger.tree.close();
    }
}
