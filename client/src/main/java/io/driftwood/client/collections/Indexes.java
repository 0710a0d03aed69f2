package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;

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
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map's secondary indexes. Each is a {@link BTree} whose values are the map's own objects, and has a number that is never
 * used again. The map's header has, after its own tree and declaration, a reference and a declaration for each.
 *
 * <ul>
 *   <li>B5. A leaf's tag has a bit for each index that its entries are in. A writer keeps exactly those, and validates
 *       the tag. So it reads no header, and one that does not know of an index cannot miss it.
 *   <li>B6. An index is ready once an {@link IndexBuild} has run to its end.
 *   <li>B7. An index is dropped a leaf at a time too, and kept up until the last. A reader that meets such a leaf fails.
 *       The first leaf goes first, and so says that a drop has begun.
 *   <li>B8. A value has only so many keys that it can always be removed, if need be from {@link SmallerLeaves}.
 * </ul>
 */
final class Indexes<V> implements AutoCloseable {
    /** B7: the tag of an index's leaf. */
    static final long DROPPED = 1;

    /** B6: another. */
    static final long BUILDING = 2;

    /** In a declaration, in place of a component: only programs know how to find the keys. */
    private static final String FUNCTION = "?";

    /** The name, the component and the keys' type. Earlier releases left out the second. */
    private static final Pattern DECLARATION = Pattern.compile("(\\S+)(?: from (\\S+))? by (.*)", Pattern.DOTALL);

    /** The header's long: a bit for each index that is ready. */
    private static final int READY = 0;

    /** B8: so that beside any number of undeclared indexes, a value may still have eight keys. */
    private static final int MOST_SHARES = 256;

    private final Schema schema;
    private final Scope kept;
    private final Ref header;
    private final BTree map;
    private final Class<V> type;
    private final Map<String, Index<V, ?>> declared = new LinkedHashMap<>();

    /** By number. */
    private final List<Stored<V>> stored = new CopyOnWriteArrayList<>();

    private volatile long readyBits;
    private volatile long droppedBits;

    /**
     * @param merger null if it had been dropped when this program first heard of it
     * @param index null if this program can't work out its keys
     * @param isOfEarlierRelease whether it was begun without the tag {@link #BUILDING}, so that no build can finish it
     */
    private record Stored<V>(
            long bit,
            String name,
            @Nullable Merger merger,
            @Nullable Index<V, ?> index,
            boolean isOfEarlierRelease) {}

    /** An index that a write has to keep. */
    record Kept<V>(Index<V, ?> index, Merger merger) {}

    Indexes(Schema schema, Scope kept, Ref header, Merger map, Class<V> type, List<Index<V, ?>> indexes) {
        this.schema = schema;
        this.kept = kept;
        this.header = header;
        this.map = map.tree;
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
        List<Stored<V>> halfDropped = wanted.stream()
                .flatMap(index -> Stream.ofNullable(named(index.name)))
                .filter(found -> (found.isOfEarlierRelease && !isReady(found)) || isBeingDropped(scope, found))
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

    private boolean isBeingDropped(TypedScope scope, Stored<V> index) {
        return index.merger != null
                && map.await(index.merger.tree.read(new Source(scope), Keys.FIRST, null))
                                .tag()
                        == DROPPED;
    }

    private void reload() {
        reload(null);
    }

    private void reload(@Nullable Context caller) {
        map.await(reloadAsync(caller));
    }

    private CompletableFuture<Void> reloadAsync(@Nullable Context caller) {
        Scope scope = Parts.scopeFor(schema.heap(), caller);
        return completedFuture(header)
                .thenCompose(scope.async()::read)
                .thenAccept(this::learn)
                .whenComplete((done, failure) -> scope.close());
    }

    synchronized void learn(View header) {
        for (int number = 0; number + 1 < header.refCount(); number++) {
            Ref root = header.getRef(number + 1);
            if (root == null) droppedBits |= 1L << number;
            if (number < stored.size()) continue;
            stored.add(learn(number, root, header));
        }
        readyBits |= header.getLong(READY);
    }

    private Stored<V> learn(int number, @Nullable Ref root, View header) {
        Matcher declaration = DECLARATION.matcher(header.getString(number + 1));
        Parts.expect(header, declaration.matches(), "a map");
        String name = declaration.group(1);
        String component = declaration.group(2);
        String keys = declaration.group(3);
        if (root == null) return new Stored<>(1L << number, name, null, null, false);
        Index<V, ?> index = declared.get(name);
        if (index != null && !index.codec.matches(keys))
            throw new DeclarationException("the heap has the index '" + name + " by " + keys + "', not '"
                    + declarationOf(index) + "'" + index.codec.advice());
        if (index == null && component != null) index = Index.ofComponent(name, type, component);
        Merger merger = new Merger(new BTree(schema, kept.keep(root), Parts.INDEX_NODE, Spread.IN_RUNS));
        return new Stored<>(
                1L << number,
                name,
                merger,
                index != null && index.codec.matches(keys) ? index : null,
                component == null);
    }

    private static String declarationOf(Index<?, ?> index) {
        return index.name + " by " + index.codec.declaration();
    }

    private @Nullable Stored<V> named(String name) {
        for (Stored<V> each : stored) if (each.name.equals(name) && !isDropped(each)) return each;
        return null;
    }

    private boolean isDropped(Stored<V> index) {
        return (droppedBits & index.bit) != 0;
    }

    private boolean isReady(@Nullable Stored<V> index) {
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
        Stored<V> known = named(index.name);
        if (known == null || known.merger == null || !isReady(known) || known.merger.tree.hasDroppedLeaf)
            reload(caller);
        Stored<V> found = named(index.name);
        if (found == null || found.merger == null || !isReady(found))
            throw new DeclarationException("the index " + index + " has not been built, or has been dropped");
        return found.merger;
    }

    /** Reads the header again, unless it can keep every index whose bit is among these. */
    CompletableFuture<Void> learnOf(Context caller, long tags) {
        for (long bits = tags & ~droppedBits; bits != 0; bits &= bits - 1) {
            int number = Long.numberOfTrailingZeros(bits);
            if (number >= stored.size() || stored.get(number).index == null) return reloadAsync(caller);
        }
        return Pace.DONE;
    }

    /** B5: those that a write to a leaf with this tag has to keep. It must have {@link #learnOf learnt of} them. */
    List<Kept<V>> of(long tag) {
        List<Kept<V>> all = new ArrayList<>(0);
        for (long bits = tag & ~droppedBits; bits != 0; bits &= bits - 1) {
            int number = Long.numberOfTrailingZeros(bits);
            Stored<V> each = stored.get(number);
            if (each.merger == null || isDropped(each)) continue;
            Index<V, ?> index = each.index;
            if (index == null)
                throw new DeclarationException("the map has an index called " + each.name
                        + ". To write to it, open it with that index, or drop the index");
            all.add(new Kept<>(index, each.merger));
        }
        return all;
    }

    /** A key that is to change in an index, once it has been looked up. It is to lead to the entry's new value, or to go. */
    record Edit(
            Kept<?> of,
            TreeChanges changes,
            byte[] key,
            CompletableFuture<Lookup> found,
            @Nullable Ref expected,
            boolean goes) {
        /** Whether another call of the body has changed the key since this one looked it up. */
        boolean isOvertaken() {
            return !changes.has(key, found.join().value());
        }
    }

    /** Begins to look up the keys that must change for an entry to go from one value to another. */
    List<Edit> plan(
            TypedTransaction tx,
            List<Kept<V>> indexes,
            byte[] inMap,
            @Nullable Ref oldRef,
            @Nullable V old,
            @Nullable V next) {
        checkSize(List.of(), countable(), next, inMap, 0);
        List<Edit> edits = new ArrayList<>();
        for (Kept<V> each : indexes) {
            TreeChanges changes = TreeChanges.of(each.merger, tx);
            NavigableSet<byte[]> before = each.index.treeKeys(old, inMap);
            NavigableSet<byte[]> after = each.index.treeKeys(next, inMap);
            NavigableSet<byte[]> both = new TreeSet<>(before);
            both.addAll(after);
            for (byte[] key : both)
                edits.add(new Edit(
                        each,
                        changes,
                        key,
                        changes.lookUp(key, null),
                        before.contains(key) ? oldRef : null,
                        !after.contains(key)));
        }
        return edits;
    }

    /**
     * B8. It counts some keys that are known already, and those in these indexes. The keys in any others can't be
     * counted, so a build beside them has only a share of the limits. All such shares come to less than the limits over
     * again, and a removal may be twice the limits, as a replacement is.
     */
    private void checkSize(
            Collection<byte[]> known, List<Index<V, ?>> indexes, @Nullable V value, byte[] inMap, int undeclared) {
        List<byte[]> keys = new ArrayList<>(known);
        for (Index<V, ?> index : indexes) keys.addAll(index.treeKeys(value, inMap));
        long bytes = 0;
        for (byte[] key : keys) bytes += key.length;
        if (keys.size() > Limit.INDEX_KEYS.max())
            throw new BadArgumentException(Limit.INDEX_KEYS.exceededBy(keys.size()));
        if (bytes > Limit.INDEX_KEY_BYTES.max())
            throw new BadArgumentException(Limit.INDEX_KEY_BYTES.exceededBy(bytes));
        int shares = Math.min(MOST_SHARES, (undeclared + 1) * (undeclared + 1));
        if (keys.size() > Limit.INDEX_KEYS.max() / shares || bytes > Limit.INDEX_KEY_BYTES.max() / shares)
            throw new BadArgumentException("a value has too many index keys for a build beside " + undeclared
                    + " indexes that the map was not opened with. Open it with those too, or drop them first");
    }

    private List<Index<V, ?>> countable() {
        List<Index<V, ?>> all = new ArrayList<>(declared.values());
        for (Stored<V> each : stored)
            if (each.index != null && !isDropped(each) && !declared.containsKey(each.name)) all.add(each.index);
        return all;
    }

    /** How many of the indexes that a leaf with this tag is in have not been declared. */
    private int countUndeclared(Context caller, long tag) {
        if (Long.SIZE - Long.numberOfLeadingZeros(tag) > stored.size()) reload(caller);
        return (int) stored.stream()
                .filter(each -> (tag & each.bit) != 0 && !isDropped(each) && each.index == null)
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

    /** Waits for the look-ups, and leaves out the edits of an index that is being dropped. */
    CompletableFuture<Void> await(TypedTransaction tx, List<Edit> edits) {
        if (edits.isEmpty()) return Pace.DONE;
        return Parts.all(edits.stream().map(Edit::found))
                .thenCompose(found ->
                        edits.removeIf(edit -> edit.found.join().tag() == DROPPED) ? reloadAsync(tx) : Pace.DONE);
    }

    void checkFound(List<Edit> edits) {
        for (Edit edit : edits) {
            if (edit.found.join().tag() == BUILDING
                    || Objects.equals(edit.found.join().value(), edit.expected)) continue;
            String what = "the index " + edit.of.index + " does not have the keys that its function gives. ";
            if (schema.heap().hasHadLoss())
                throw new DamagedException(what + "A salvage may have lost writes to it or its map: drop the index, and"
                        + " open the map again to build it anew. If the function has been changed, use another name");
            throw new DeclarationException(what + "If that has been changed, drop the index, and use another name");
        }
    }

    void apply(TypedTransaction tx, List<Edit> edits, @Nullable Ref next) {
        for (Edit edit : edits) {
            Ref value = edit.goes ? null : next;
            // B6. A build may have read the old value, and have yet to put its key in.
            boolean needsTombstone = value == null && edit.found.join().tag() == BUILDING;
            edit.changes.put(
                    edit.key, needsTombstone ? tx.raw().keep(IndexBuild.tombstone(edit.of.merger.tree)) : value);
        }
    }

    private boolean build(Index<V, ?> index) {
        inTransaction(tx -> register(tx, index));
        reload();
        Stored<V> target = named(index.name);
        if (target == null || target.merger == null) return false;
        ReadPath valuePath = Fetch.<V>alone().path(type);
        new IndexBuild(
                        map,
                        valuePath,
                        target.merger,
                        target.bit,
                        (source, leaf) -> entriesOf(index, source, leaf, valuePath))
                .run();
        inTransaction(tx -> tx.setLong(header, READY, tx.read(header).getLong(READY) | target.bit));
        reload();
        return true;
    }

    /** It throws before the leaf has the index's bit, so a value that the index can't take can still be removed or replaced. */
    private List<TreeNode.Entry> entriesOf(Index<V, ?> index, Source source, TreeNode leaf, ReadPath valuePath) {
        int undeclared = countUndeclared(source.context(), leaf.tag());
        List<Index<V, ?>> others = countable();
        others.remove(index);
        List<TreeNode.Entry> entries = new ArrayList<>(leaf.size());
        for (int i = 0; i < leaf.size(); i++) {
            View came = leaf.page().came(i);
            View view = came != null ? came : map.await(source.value(leaf.page(), i, valuePath));
            HeapEntry<byte[], V> entry = source.entry(leaf.key(i), view, type);
            NavigableSet<byte[]> keys = index.treeKeys(entry.value(), entry.key());
            checkSize(keys, others, entry.value(), entry.key(), undeclared);
            for (byte[] key : keys)
                entries.add(new TreeNode.Entry(key, entry.handle().ref()));
        }
        return entries;
    }

    private void register(Transaction tx, Index<V, ?> index) {
        View now = tx.read(header);
        learn(now);
        if (named(index.name) != null) return;
        int field = now.refCount();
        if (field > Limit.MAP_INDEXES.max()) throw new BadArgumentException(Limit.MAP_INDEXES.reached());
        tx.grow(header, field + 1, 1, field + 1);
        tx.setRef(
                header,
                field,
                tx.create(
                        Place.anywhere(), TreeNode.draft(Parts.INDEX_NODE, BUILDING, Keys.FIRST, List.of(), Keys.END)));
        String declaration = index.name + " from " + Objects.requireNonNullElse(index.component, FUNCTION) + " by "
                + index.codec.declaration();
        tx.setBytes(header, field, declaration.getBytes(StandardCharsets.UTF_8));
    }

    boolean drop(String name) {
        reload();
        Stored<V> target = named(name);
        return target != null && Parts.inSteps("the drop of index " + name, () -> drop(target));
    }

    private boolean drop(Stored<V> target) {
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

    private static void empty(BTree tree) {
        Leaves.changeEach(
                tree,
                (tx, leaf) -> tx.raw()
                        .setFields(
                                leaf.ref(),
                                TreeNode.draft(Parts.INDEX_NODE, DROPPED, leaf.low(), List.of(), leaf.high())));
    }

    private void inTransaction(Consumer<Transaction> body) {
        try (TypedScope scope = schema.scope()) {
            scope.update(tx -> body.accept(tx.raw()));
        }
    }

    @Override
    public void close() {
        for (Stored<V> each : stored) if (each.merger != null) each.merger.tree.close();
    }
}
