package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.DamagedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.FreedException;
import io.driftwood.client.LostException;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.collections.Indexes.Stored;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds, replaces and drops a map's {@link Indexes}. Any number of programs may do so at once, or finish the work of one that has died.
 *
 * <p>An index is replaced if it may be from before a loss, or is a legacy index. Its successor has the same
 * name, and is ready before the drop begins. So there is always one to search, and writers keep both meanwhile (B5).
 */
final class IndexUpkeep {
    private final Indexes indexes;
    private final Merger merger;
    private final BTree map;
    private final Ref header;
    private final Driftwood heap;
    private final ReadPath valuePath;

    <V> IndexUpkeep(OpenedMap<V> opened, Class<V> type) {
        indexes = opened.indexes();
        merger = opened.merger();
        map = opened.tree();
        header = opened.header();
        heap = map.schema.heap();
        valuePath = Fetch.<V>alone().path(type);
    }

    /** Refuses a declared index that is not the heap's, and builds those that are missing or are to be replaced. */
    void prepare(TypedScope scope) {
        if (heap.isSnapshot()) return; // It takes no write, so a search there scans the map for an index that it lacks.
        List<Index<?, ?>> wanted = indexes.declared();
        wanted.forEach(index -> check(scope, index));
        List<Stored> halfDropped = wanted.stream()
                .flatMap(index -> Stream.ofNullable(indexes.latest(index.name)))
                .filter(found ->
                        (found.declaration().isConverted() && !indexes.isReady(found)) || isBeingDropped(scope, found))
                .toList();
        if (!halfDropped.isEmpty() || !wanted.stream().allMatch(this::isBuilt)) buildMissing(wanted, halfDropped);
        for (Index<?, ?> index : wanted) {
            List<Stored> all = indexes.named(index.name);
            if (all.size() > 1 && isSound(all.get(all.size() - 1))) drop(index.name, all.subList(0, all.size() - 1));
        }
    }

    private void check(TypedScope scope, Index<?, ?> index) {
        indexes.checkTypes(scope, index);
        Stored latest = indexes.latest(index.name);
        if (latest != null && !latest.declaration().isLegacy()) latest.keysFor(index);
    }

    private boolean needsSuccessor(@Nullable Stored index) {
        return index == null || index.declaration().isLegacy() || indexes.mayLackEntries(index);
    }

    private boolean isSound(@Nullable Stored index) {
        return !needsSuccessor(index) && indexes.isReady(index);
    }

    private boolean isBuilt(Index<?, ?> index) {
        return isSound(indexes.latest(index.name));
    }

    private void buildMissing(List<Index<?, ?>> wanted, List<Stored> halfDropped) {
        // Before any step, since only then can it say that nothing has happened.
        long missing = wanted.stream()
                .map(index -> indexes.latest(index.name))
                .filter(latest -> needsSuccessor(latest) || halfDropped.contains(latest))
                .count();
        if (indexes.numbersUsed() + missing > Limit.MAP_INDEXES.max())
            throw new BadArgumentException(Limit.MAP_INDEXES.reached());
        Parts.inSteps("the build of the map's indexes", () -> {
            // By their numbers, since another program may finish these too, and build their successors.
            halfDropped.forEach(this::drop);
            BuildTurn.take(
                    heap,
                    header,
                    now -> {
                        indexes.learn(now);
                        return !wanted.stream().allMatch(this::isBuilt);
                    },
                    () -> {
                        for (Index<?, ?> index : wanted) if (!isBuilt(index)) buildOrLeaveDamaged(index);
                    });
            return true;
        });
    }

    private boolean isBeingDropped(TypedScope scope, Stored index) {
        try {
            return map.await(index.tree().read(new Source(scope), Keys.FIRST, null))
                            .tag()
                    == Indexes.DROPPED;
        } catch (LostException | DamagedException toldToTheCallsThatNeedThatLeaf) {
            return false;
        }
    }

    /** A map that opened with an index before a loss must still open, since most of its keys work. Its searches throw. */
    private void buildOrLeaveDamaged(Index<?, ?> index) {
        try {
            build(index);
        } catch (FreedException | DamagedException ofTheMap) {
            if (indexes.named(index.name).stream().noneMatch(indexes::mayLackEntries)) throw ofTheMap;
        }
    }

    private void build(Index<?, ?> index) {
        inTransaction(tx -> register(tx, index));
        indexes.reload(null);
        Stored target = indexes.latest(index.name);
        // Another program has dropped it already, or has given the name to another index.
        if (target == null || needsSuccessor(target)) return;
        IndexKeys keys = target.keysFor(index);
        new IndexBuild(
                        merger,
                        valuePath,
                        target.requireMerger(),
                        target.bit(),
                        (source, leaf) -> entriesOf(keys, source, leaf))
                .run();
        inTransaction(tx -> tx.setLong(header, Indexes.READY, tx.read(header).getLong(Indexes.READY) | target.bit()));
        indexes.reload(null);
    }

    /** It does nothing if another program has done so. */
    private void register(Transaction tx, Index<?, ?> index) {
        View now = tx.read(header);
        indexes.learn(now);
        if (!needsSuccessor(indexes.latest(index.name))) return;
        int field = now.refCount();
        if (field > Limit.MAP_INDEXES.max()) throw new BadArgumentException(Limit.MAP_INDEXES.reached());
        BuildTurn.makeRoomForIndex(tx, now);
        tx.setRef(
                header,
                field,
                tx.create(
                        Place.anywhere(),
                        TreeNode.draft(Parts.INDEX_NODE, Indexes.BUILDING, Keys.FIRST, List.of(), Keys.END)));
        tx.setBytes(header, field, IndexDeclaration.of(index).toBytes());
    }

    /** It throws before the leaf has the index's bit, so a value that the index can't take can still be removed or replaced. */
    private List<TreeNode.Entry> entriesOf(IndexKeys index, Source source, TreeNode leaf) {
        int undeclared = indexes.countUndeclared(source.context(), leaf.tag());
        List<TreeNode.Entry> entries = new ArrayList<>(leaf.size());
        for (int i = 0; i < leaf.size(); i++) {
            View came = leaf.page().came(i);
            View view = came != null ? came : map.await(source.value(leaf.page(), i, valuePath));
            for (byte[] key : indexes.keysToBuild(source, index, view, leaf.key(i), undeclared))
                entries.add(new TreeNode.Entry(key, index.heaps().isKeyOnly() ? indexes.marker() : view.ref()));
        }
        return entries;
    }

    /** Returns whether there was one. */
    boolean drop(String name) {
        indexes.reload(null);
        List<Stored> all = indexes.named(name);
        drop(name, all);
        return !all.isEmpty();
    }

    private void drop(String name, List<Stored> targets) {
        Parts.inSteps("the drop of index " + name, () -> {
            targets.forEach(this::drop);
            return true;
        });
    }

    private void drop(Stored target) {
        // Emptied, since a program that has the index open would otherwise keep these values alive.
        try {
            Leaves.changeEach(
                    target.tree(),
                    (tx, leaf) -> tx.raw()
                            .setFields(
                                    leaf.ref(),
                                    TreeNode.draft(
                                            Parts.INDEX_NODE, Indexes.DROPPED, leaf.low(), List.of(), leaf.high())));
        } catch (LostException | DamagedException e) {
            // To drop it is the only way to mend it. Its other leaves go once no program has it open.
        }
        inTransaction(tx -> tx.setRef(header, target.field(), null));
        indexes.reload(null);
    }

    private void inTransaction(Consumer<Transaction> body) {
        try (TypedScope scope = map.schema.scope()) {
            scope.update(tx -> body.accept(tx.raw()));
        }
    }
}
