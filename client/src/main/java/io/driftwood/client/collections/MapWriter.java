package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Batch;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.FreedException;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Lookup;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Result;
import io.driftwood.client.collections.Indexes.Version;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.TableLayout;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Changes one entry of a map. A plain call first tries a single batch, which does if the map has no index, and the leaf
 * has room. All else is a transaction. So is replacing a value in which a newer program may have stored more than this one knows of, since
 * the new value must be given that.
 */
final class MapWriter<V> {
    static final Condition ALWAYS = new Condition(false, null);
    static final Condition IF_ABSENT = new Condition(true, null);

    /** After so many, a call turns to a transaction, which takes its turn if it keeps losing. */
    private static final int MAX_BATCHES = 8;

    private final BTree tree;
    private final Merger merger;
    private final Indexes<V> indexes;
    private final Class<V> type;
    private final ReadPath valuePath;

    record Condition(boolean applies, @Nullable Ref expected) {
        boolean holdsFor(Lookup found) {
            return !applies || Objects.equals(found.value(), expected);
        }
    }

    /** A record to make an object of, or an object, or neither, which removes the entry. */
    record Value<V>(@Nullable V record, @Nullable Handle<V> handle) {
        static <V> Value<V> of(V record) {
            return new Value<>(Objects.requireNonNull(record, "a map's value cannot be null"), null);
        }

        static <V> Value<V> at(@Nullable Handle<V> handle) {
            return new Value<>(null, handle);
        }

        V requireRecord() {
            return Objects.requireNonNull(record);
        }

        boolean isRemoval() {
            return record == null && handle == null;
        }
    }

    MapWriter(Merger merger, Indexes<V> indexes, Class<V> type) {
        this.tree = merger.tree;
        this.merger = merger;
        this.indexes = indexes;
        this.type = type;
        this.valuePath = Fetch.<V>alone().path(type);
    }

    /** Returns what the key had, whether or not the condition held. */
    @Nullable
    Handle<V> write(Context context, byte[] key, Condition condition, Value<V> value) {
        if (context instanceof TypedTransaction tx)
            return tx.raw().<@Nullable Handle<V>>exclusively(() -> change(tx, key, condition, value));
        TypedScope scope = (TypedScope) context;
        int capacity = BTree.CAPACITY;
        for (int tries = 0; tries < MAX_BATCHES && indexes.areNone(); tries++) {
            Ref leaf = tree.await(tree.route(new Source(scope), key)).node();
            if (isCramped(leaf) && !value.isRemoval()) break;
            // The shard cannot see into nested values, so only a key that is absent can be given one unread.
            if (replaces(condition, value)
                    && !tree.schema.isFlat(value.requireRecord())
                    && tree.await(tree.lookUp(new Source(scope), key, null)).value() != null) break;
            try {
                return writeAtOnce(scope, leaf, capacity, key, condition, value);
            } catch (ConflictException staleOrFullOrUnexpected) {
                Lookup found = tree.await(tree.lookUp(new Source(scope), key, null));
                if (!condition.holdsFor(found)) return Handle.ofNullable(type, found.value());
                if (found.tag() != indexes.plainTag()) break;
                boolean hasRoom = found.entries() < BTree.CAPACITY;
                if (hasRoom && replaces(condition, value) && found.value() != null) break;
                if (!hasRoom && !tree.await(merger.splitter.makeRoom(new Source(scope), found.table(), key))) break;
                capacity = Splitter.mostEntries(key);
            } catch (HeapFullException e) {
                // The shard may have filled up since the cluster's map was last heard.
                if (!isCramped(leaf)) throw e;
            }
        }
        try {
            return transact(scope, key, condition, value);
        } catch (BadArgumentException refusal) {
            if (!SmallerLeaves.wouldHelp(refusal) || !makeLighter(scope, key, value)) throw refusal;
            return transact(scope, key, condition, value);
        }
    }

    /** Whether a record may take the place of a value, and so must keep what it does not know of that. */
    private static boolean replaces(Condition condition, Value<?> value) {
        return value.record != null && !condition.applies;
    }

    private boolean makeLighter(TypedScope scope, byte[] key, Value<V> value) {
        Lookup found = tree.await(tree.lookUp(new Source(scope), key, valuePath));
        V old = found.view() == null ? null : scope.snapshot(found.view(), type).value();
        V next = value.handle != null ? scope.get(value.handle.as(type)) : value.record;
        return indexes.makeLighter(scope, indexes.of(scope, found.tag()), key, old, next);
    }

    private @Nullable Handle<V> transact(TypedScope scope, byte[] key, Condition condition, Value<V> value) {
        AtomicBoolean inserts = new AtomicBoolean();
        try {
            return scope.transact(tx -> {
                Handle<V> old = change(tx, key, condition, value);
                inserts.set(old == null);
                return old;
            });
        } catch (HeapFullException e) {
            if (inserts.get()) throw e;
            // Letting go of a value must not depend on a split.
            return scope.transact(tx -> {
                TreeChanges.of(merger, tx).splitOnlyToInsert();
                return change(tx, key, condition, value);
            });
        }
    }

    private boolean isCramped(Ref leaf) {
        return tree.schema.heap().isRoomOnlyElsewhere(leaf.homeShard());
    }

    private @Nullable Handle<V> writeAtOnce(
            TypedScope scope, Ref leaf, int capacity, byte[] key, Condition condition, Value<V> value) {
        Batch batch = scope.raw().batch().expectLong(leaf, TableLayout.TAG, indexes.plainTag());
        Draft draft = value.record == null ? null : tree.schema.encode(value.record);
        if (condition.applies) batch.expectEntry(leaf, key, condition.expected);
        else if (draft != null && tree.schema.isFlat(value.requireRecord())) batch.expectEntryFits(leaf, key, draft);
        else if (draft != null) batch.expectEntry(leaf, key, null);
        Ref next = draft != null ? batch.allocate(draft) : Handle.refOf(value.handle);
        Result<Batch.Swapped> swapped = batch.swapEntry(leaf, key, capacity, next);
        return Parts.decide(batch::commit, () -> {
            Ref old = swapped.get().old();
            if (old != null && swapped.get().entries() == 0 && !leaf.equals(tree.root)) merger.mergeSoon(key);
            return Handle.ofNullable(type, old);
        });
    }

    private @Nullable Handle<V> change(TypedTransaction tx, byte[] key, Condition condition, Value<V> value) {
        TreeChanges changes = TreeChanges.of(merger, tx);
        // After a loss the old value may be gone, which must not stop the write that mends the key.
        boolean needsValue = !indexes.areNone()
                || (replaces(condition, value)
                        && !changes.hasLookedUp(key)
                        && !tree.schema.heap().hasHadLoss());
        Lookup found = tree.await(changes.lookUp(key, needsValue ? valuePath : null));
        Handle<V> old = Handle.ofNullable(type, found.value());
        if (!condition.holdsFor(found)) return old;
        List<Indexes.Kept<V>> kept = indexes.of(tx, found.tag());
        Ref next = value.record != null
                ? tx.raw().create(Place.near(found.table()), inPlaceOf(tx, found, value.record))
                : value.handle == null ? null : tx.raw().keep(value.handle.ref()); // A later call may give it back.
        if (!kept.isEmpty()) {
            V before = found.view() != null ? tx.snapshot(found.view(), type).value() : read(tx, old);
            V after = value.record != null ? value.record : read(tx, value.handle);
            indexes.update(tx, kept, key, new Version<>(found.value(), before), new Version<>(next, after));
        }
        changes.put(key, next);
        return old;
    }

    private Draft inPlaceOf(TypedTransaction tx, Lookup found, V record) {
        Ref old = found.value();
        if (old == null) return tree.schema.encode(record);
        try {
            return tx.encodeInPlaceOf(
                    found.view() != null ? found.view() : tree.await(tx.raw().recall(old)), record);
        } catch (FreedException lost) {
            if (!tree.schema.heap().hasHadLoss()) throw lost;
            return tree.schema.encode(record);
        }
    }

    private @Nullable V read(TypedTransaction tx, @Nullable Handle<V> value) {
        return value == null ? null : tx.get(value.as(type));
    }
}
