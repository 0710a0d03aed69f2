package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.DamagedException;
import io.driftwood.client.Draft;
import io.driftwood.client.FreedException;
import io.driftwood.client.Lookup;
import io.driftwood.client.LostException;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Floats;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Lookalikes;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.StoredRecord;
import io.driftwood.client.typed.StoredRecords;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
 *   <li>B11. A value's keys follow from its stored fields alone: see {@link IndexKeys}.
 *   <li>B12. A program makes sure that an index lacks no entry: see {@link IndexCheck}.
 * </ul>
 */
final class Indexes<V> implements AutoCloseable {
    /** B7: the tag of an index's leaf. */
    static final long DROPPED = 1;

    /** B6: another. */
    static final long BUILDING = 2;

    /** The header's long: a bit for each index that is ready. */
    static final int READY = 0;

    private final Schema schema;
    private final Scope kept;
    private final Ref header;
    private final BTree map;
    private final Class<V> type;
    private final String typeName;
    private final StoredRecords records;
    private final Set<String> widened;
    private final Lookalikes lookalikes;
    private final Map<String, Index<V, ?>> declared = new LinkedHashMap<>();

    /** The keys of each that is declared, for as long as the heap does not have it. */
    private final List<IndexKeys<V>> unbuilt;

    /** By number. */
    private final List<Stored<V>> stored = new CopyOnWriteArrayList<>();

    private volatile long readyBits;
    private volatile long droppedBits;

    private final Map<Long, CheckProgress> checks;

    /**
     * @param merger null if it had been dropped when this program first heard of it
     * @param keys null if this program can't work them out
     * @param isOfEarlierRelease whether it was begun without the tag {@link #BUILDING}, so that no build can finish it
     */
    private record Stored<V>(
            long bit,
            String name,
            @Nullable Merger merger,
            @Nullable IndexKeys<V> keys,
            boolean isOfEarlierRelease) {
        /** Of the header. */
        int field() {
            return 1 + Long.numberOfTrailingZeros(bit);
        }
    }

    /** An index that this program can keep up. */
    record Kept<V>(IndexKeys<V> keys, Merger merger) {}

    Indexes(
            Schema schema,
            Scope kept,
            Ref header,
            Merger map,
            Class<V> type,
            List<Index<V, ?>> indexes,
            Map<Long, CheckProgress> checks) {
        this.checks = checks;
        this.schema = schema;
        this.kept = kept;
        this.header = header;
        this.map = map.tree;
        this.type = type;
        typeName = Declaration.nameOf(type);
        records = new StoredRecords(schema);
        widened = Floats.widenedIn(schema, type);
        lookalikes = new Lookalikes(schema, type);
        if (!indexes.isEmpty() && !isImmutable(type))
            throw new DeclarationException(type.getName() + " must be @Immutable for its map to have indexes,"
                    + " or a change to a value's field would leave them out of date");
        for (Index<V, ?> index : indexes)
            if (declared.put(index.name, index) != null)
                throw new DeclarationException("two indexes are both called " + index);
        unbuilt = indexes.stream()
                .map(index -> IndexKeys.unbuilt(widened, lookalikes, index, type))
                .toList();
    }

    private static boolean isImmutable(Class<?> type) {
        if (type.isSealed()) return Arrays.stream(type.getPermittedSubclasses()).allMatch(Indexes::isImmutable);
        return type.isAnnotationPresent(Immutable.class);
    }

    /** Refuses a declared index that is shown not to be the heap's, and builds those that are missing. */
    void prepare(TypedScope scope) {
        Set<Long> seen = new HashSet<>();
        boolean couldRead = check(scope, seen);
        buildMissing(scope);
        if (couldRead) check(scope, seen);
    }

    /** What it can't read is left to a search. It passes over those that it has seen ready, by their bits. */
    private boolean check(TypedScope scope, Set<Long> seen) {
        for (String name : declared.keySet()) {
            Stored<V> index = named(name);
            if (index == null || index.merger == null || index.keys == null) continue;
            BTree tree = index.merger.tree;
            boolean isReady = isReady(index);
            if (progressOf(tree).isDone() || (isReady && !seen.add(index.bit))) continue;
            IndexCheck check = new IndexCheck(records, map, tree, index.bit, index.keys, new Source(scope)::deadline);
            try {
                new RoundingMarks(schema.heap(), header, index.field(), index.keys)
                        .checkAtOpen(scope, check, progressOf(tree), isReady);
            } catch (FreedException | DamagedException toldToASearch) {
                // The map must open, if only for the index to be dropped.
            } catch (RefusedException outage) {
                return false;
            }
        }
        return true;
    }

    private CheckProgress progressOf(BTree index) {
        return checks.computeIfAbsent(index.root.id(), id -> new CheckProgress());
    }

    /** Builds those that are declared and not ready, or finishes what another program began. */
    private void buildMissing(TypedScope scope) {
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
            BuildTurn.take(
                    schema.heap(),
                    header,
                    now -> {
                        learn(now);
                        return !wanted.stream().allMatch(index -> isReady(named(index.name)));
                    },
                    () -> {
                        for (Index<V, ?> index : wanted) if (!isReady(named(index.name))) build(index);
                    });
            return true;
        });
    }

    private boolean isBeingDropped(TypedScope scope, Stored<V> index) {
        if (index.merger == null) return false;
        try {
            return map.await(index.merger.tree.read(new Source(scope), Keys.FIRST, null))
                            .tag()
                    == DROPPED;
        } catch (LostException | DamagedException toldToTheCallsThatNeedThatLeaf) {
            return false;
        }
    }

    /** B7. A drop may not reach all the leaves of a damaged index, so after a loss only the header can tell. A transaction validates that. */
    private boolean hasLeftHeader(Context caller, Stored<V> index) {
        if (!schema.heap().hasHadLoss()) return false;
        Ref root = caller instanceof TypedTransaction tx
                ? tx.raw().getRef(tx.raw().keep(header), index.field())
                : ((TypedScope) caller).raw().getRef(header, index.field());
        return root == null;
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
        IndexDeclaration heaps = IndexDeclaration.in(header, number + 1);
        if (root == null) return new Stored<>(1L << number, heaps.name(), null, null, false);
        IndexKeys<V> keys = IndexKeys.of(widened, lookalikes, heaps, declared.get(heaps.name()), type);
        Merger merger = new Merger(new BTree(schema, kept.keep(root), Parts.INDEX_NODE, Spread.IN_RUNS));
        return new Stored<>(1L << number, heaps.name(), merger, keys, heaps.isOfEarlierRelease());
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

    /** The one to search. */
    Kept<V> ready(Context caller, Index<V, ?> index) {
        Index<V, ?> opened = declared.get(index.name);
        if (opened == null || !declarationOf(opened).equals(declarationOf(index)) || opened.isOfAnotherComponent(index))
            throw new DeclarationException("the map was not opened with the index " + declarationOf(index));
        Stored<V> known = named(index.name);
        if (known == null || known.merger == null || !isReady(known) || known.merger.tree.hasDroppedLeaf)
            reload(caller);
        Stored<V> found = named(index.name);
        for (; found != null && hasLeftHeader(caller, found); found = named(index.name)) reload(caller);
        if (found == null || found.merger == null || found.keys == null || !isReady(found))
            throw new DeclarationException("the index " + index + " has not been built, or has been dropped");
        IndexCheck check =
                new IndexCheck(records, map, found.merger.tree, found.bit, found.keys, new Source(caller)::deadline);
        new RoundingMarks(schema.heap(), header, found.field(), found.keys).check(caller, check);
        // It may have been empty, out of reach or not there when the map was opened.
        check.beforeSearch(progressOf(found.merger.tree));
        if (progressOf(found.merger.tree).lacksLookalikes || found.keys.checkOfOwnMixture.lacksLookalikes)
            throw found.keys.dependOnLookalikes();
        return new Kept<>(found.keys, found.merger);
    }

    /** Whether the map was opened as one record, and this value is known to be of another. */
    boolean isOfAnotherRecord(Context caller, View value) {
        if (!type.isRecord()) return false;
        if (records.nameOf(value.type()) == null) map.await(catchUp(caller));
        String name = records.nameOf(value.type());
        return name != null && !name.equals(typeName);
    }

    private CompletableFuture<Void> catchUp(Context caller) {
        Scope scope = Parts.scopeFor(schema.heap(), caller);
        return reloadAsync(caller)
                .thenCompose(done -> records.readDeclarations(scope))
                .whenComplete((done, failure) -> scope.close());
    }

    /** Takes a step that works out keys. It may fail only for want of news: of a component that was added, or an index that was dropped. */
    <T> CompletableFuture<T> withNews(Pace pace, Context caller, Supplier<CompletableFuture<T>> step) {
        CompletableFuture<T> first = pace.after(Pace.DONE.thenCompose(now -> step.get()));
        return first.exceptionallyCompose(failure -> Parts.cause(failure) instanceof DeclarationException
                        || Parts.cause(failure) instanceof WrongTypeException
                ? pace.after(catchUp(caller)).thenCompose(done -> step.get())
                : first);
    }

    /** A value as it is stored, or as it will be. With neither it gives null. */
    CompletableFuture<@Nullable StoredRecord> stored(Source source, @Nullable View object, @Nullable Draft draft) {
        if (object != null) return records.of(object, source::read).<@Nullable StoredRecord>thenApply(same -> same);
        if (draft != null) return records.of(draft, source::read).<@Nullable StoredRecord>thenApply(same -> same);
        return completedFuture(null);
    }

    /** Reads the header again, unless it can keep every index whose bit is among these, and their leaves would tell of a drop (B7). */
    CompletableFuture<Void> learnOf(Context caller, long tags) {
        // A loss may have taken the header back to before an index. Its bit means nothing until the number is given
        // again.
        if (hasUnknownBit(tags) && schema.heap().hasHadLoss() && caller instanceof TypedTransaction tx)
            return tx.raw().readAsync(tx.raw().keep(header), ReadPath.NONE).thenCompose(validated -> reloadAsync(tx));
        for (long bits = tags & ~droppedBits; bits != 0; bits &= bits - 1) {
            int number = Long.numberOfTrailingZeros(bits);
            if (number >= stored.size()
                    || stored.get(number).keys == null
                    || schema.heap().hasHadLoss()) return reloadAsync(caller);
        }
        return Pace.DONE;
    }

    private boolean hasUnknownBit(long tag) {
        return Long.SIZE - Long.numberOfLeadingZeros(tag) > stored.size();
    }

    /** B5: those that a write to a leaf with this tag has to keep. It must have {@link #learnOf learnt of} them. */
    List<Kept<V>> of(long tag) {
        List<Kept<V>> all = new ArrayList<>(0);
        for (Stored<V> each : stored) {
            if ((tag & each.bit) == 0 || each.merger == null || isDropped(each)) continue;
            if (each.keys == null)
                throw new DeclarationException("the map has an index called " + each.name
                        + ". To write to it, open it with that index, or drop the index");
            all.add(new Kept<>(each.keys, each.merger));
        }
        return all;
    }

    /** What has to be in the header before an entry of a leaf with this tag gets the value. */
    CompletableFuture<?> markRounding(
            Pace pace, TypedTransaction tx, byte[] inMap, long tag, @Nullable StoredRecord value) {
        List<CompletableFuture<Void>> marks = new ArrayList<>(0);
        for (Stored<V> each : stored)
            if ((tag & each.bit) != 0 && each.keys != null && !isDropped(each))
                marks.add(new RoundingMarks(schema.heap(), header, each.field(), each.keys)
                        .markFor(pace, tx, value, inMap));
        return Parts.all(marks.stream());
    }

    /** Begins to look up the keys that must change for an entry to go from one value to another.
     *
     * @param sought the old value's keys, in those indexes in which they had to be {@link KeySeeker sought}
     */
    List<IndexEdit> plan(
            TypedTransaction tx,
            byte[] inMap,
            Lookup found,
            @Nullable StoredRecord old,
            @Nullable StoredRecord next,
            Map<Merger, NavigableSet<byte[]>> sought) {
        List<Kept<V>> indexes = of(found.tag());
        Map<IndexKeys<V>, NavigableSet<byte[]>> added = new LinkedHashMap<>();
        for (Kept<V> each : indexes) added.put(each.keys, each.keys.toAdd(next, inMap));
        checkSize(added, next, inMap, 0);
        // Only an earlier release let a mutable value in, and it may have changed since.
        boolean mayBeMissing = old != null && !old.isImmutable();
        Predicate<@Nullable Ref> isOld = value -> mayBeMissing || Objects.equals(value, found.value());
        List<IndexEdit> edits = new ArrayList<>();
        for (Kept<V> each : indexes) {
            TreeChanges changes = TreeChanges.of(each.merger, tx);
            NavigableSet<byte[]> before = sought.get(each.merger);
            if (before == null) before = each.keys.toRemove(old, inMap);
            NavigableSet<byte[]> after = Objects.requireNonNull(added.get(each.keys));
            NavigableSet<byte[]> both = new TreeSet<>(before);
            both.addAll(after);
            for (byte[] key : both)
                edits.add(new IndexEdit(
                        each.merger.tree,
                        each.keys,
                        changes,
                        key,
                        changes.lookUp(key, null),
                        before.contains(key) ? isOld : Objects::isNull,
                        !after.contains(key)));
        }
        return edits;
    }

    /** B8. It counts some keys that are known already, and those that it can work out. */
    private void checkSize(
            Map<IndexKeys<V>, NavigableSet<byte[]>> known, @Nullable StoredRecord value, byte[] inMap, int undeclared) {
        if (value == null) return;
        List<byte[]> keys = new ArrayList<>();
        known.values().forEach(keys::addAll);
        for (IndexKeys<V> index : countable()) if (!known.containsKey(index)) keys.addAll(index.toCount(value, inMap));
        IndexLimits.check(keys, undeclared);
    }

    private List<IndexKeys<V>> countable() {
        List<IndexKeys<V>> all = new ArrayList<>();
        for (IndexKeys<V> index : unbuilt) if (named(index.heaps.name()) == null) all.add(index);
        for (Stored<V> each : stored) if (each.keys != null && !isDropped(each)) all.add(each.keys);
        return all;
    }

    /** How many of the indexes that a leaf with this tag is in have not been declared. */
    private int countUndeclared(Context caller, long tag) {
        if (hasUnknownBit(tag)) reload(caller);
        return (int) stored.stream()
                .filter(each -> (tag & each.bit) != 0 && !isDropped(each) && each.keys == null)
                .count();
    }

    /** Waits for the look-ups, and leaves out the edits of an index that is being dropped. */
    CompletableFuture<Void> await(TypedTransaction tx, List<IndexEdit> edits) {
        if (edits.isEmpty()) return Pace.DONE;
        return Parts.all(edits.stream().map(IndexEdit::found))
                .thenCompose(found ->
                        edits.removeIf(edit -> edit.found().join().tag() == DROPPED) ? reloadAsync(tx) : Pace.DONE);
    }

    private boolean build(Index<V, ?> index) {
        boolean isOwn;
        try (TypedScope scope = schema.scope()) {
            isOwn = scope.transact(tx -> register(tx.raw(), index));
        }
        reload();
        Stored<V> target = named(index.name);
        if (target == null || target.merger == null || target.keys == null) return false;
        IndexKeys<V> keys = target.keys;
        RoundingMarks marks = new RoundingMarks(schema.heap(), header, target.field(), keys);
        ReadPath valuePath = Fetch.<V>alone().path(type);
        new IndexBuild(
                        map,
                        valuePath,
                        target.merger,
                        target.bit,
                        (source, leaf) -> entriesOf(keys, marks, source, leaf, valuePath))
                .run();
        inTransaction(tx -> tx.setLong(header, READY, tx.read(header).getLong(READY) | target.bit));
        if (isOwn) progressOf(target.merger.tree).reach(Keys.END);
        reload();
        return true;
    }

    /** It throws before the leaf has the index's bit, so a value that the index can't take can still be removed or replaced. */
    private List<TreeNode.Entry> entriesOf(
            IndexKeys<V> index, RoundingMarks marks, Source source, TreeNode leaf, ReadPath valuePath) {
        int undeclared = countUndeclared(source.context(), leaf.tag());
        Pace pace = new Pace(schema.heap(), true);
        List<TreeNode.Entry> entries = new ArrayList<>(leaf.size());
        for (int i = 0; i < leaf.size(); i++) {
            View came = leaf.page().came(i);
            View view = came != null ? came : map.await(source.value(leaf.page(), i, valuePath));
            byte[] inMap = leaf.key(i);
            NavigableSet<byte[]> keys = pace.result(withNews(pace, source.context(), () -> {
                StoredRecord value = pace.result(records.of(view, source::read));
                NavigableSet<byte[]> own = index.toAdd(value, inMap);
                checkSize(Map.of(index, own), value, inMap, undeclared);
                // No program adds its mixture until the index is ready.
                Set<String> needed = index.marksFor(value, inMap, List.of());
                if (!needed.isEmpty()) marks.markNow(schema, needed);
                return completedFuture(own);
            }));
            for (byte[] key : keys) entries.add(new TreeNode.Entry(key, view.ref()));
        }
        return entries;
    }

    /** Returns false if another program has done so. */
    private boolean register(Transaction tx, Index<V, ?> index) {
        View now = tx.read(header);
        learn(now);
        if (named(index.name) != null) return false;
        int field = now.refCount();
        if (field > Limit.MAP_INDEXES.max()) throw new BadArgumentException(Limit.MAP_INDEXES.reached());
        BuildTurn.makeRoomForIndex(tx, now);
        tx.setRef(
                header,
                field,
                tx.create(
                        Place.anywhere(), TreeNode.draft(Parts.INDEX_NODE, BUILDING, Keys.FIRST, List.of(), Keys.END)));
        tx.setBytes(header, field, IndexDeclaration.of(index, type).toBytes());
        return true;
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
        inTransaction(tx -> tx.setRef(header, target.field(), null));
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
