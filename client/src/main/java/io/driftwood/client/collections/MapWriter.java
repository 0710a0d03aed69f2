package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Batch;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Lookup;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.Result;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.StoredObject;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.TableLayout;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Changes one entry of a map. A plain call first tries a single batch, which does if the map has no index, and the leaf
 * has room. All else is a transaction. So is replacing a value in which a newer program may have stored more than this one knows of, since
 * the new value must be given that.
 */
final class MapWriter<V> {
    /** After so many, a call turns to a transaction, which takes its turn if it keeps losing. */
    private static final int MAX_BATCHES = 8;

    // About what a call's futures and other objects take, beside its requests.
    private static final int BATCH_OVERHEAD_BYTES = 3072;
    private static final int TRANSACTION_OVERHEAD_BYTES = 6144;

    /** About what its request has beside the key and the value. */
    private static final int REQUEST_OVERHEAD_BYTES = 256;

    final EntryWrites<V> inTransaction;

    private final BTree tree;
    private final Merger merger;
    private final Indexes indexes;
    private final Class<V> type;

    MapWriter(Merger merger, Indexes indexes, Class<V> type) {
        this.tree = merger.tree;
        this.merger = merger;
        this.indexes = indexes;
        this.type = type;
        inTransaction = new EntryWrites<>(merger, indexes, type);
    }

    /** Makes a call that does not block. It holds its value as a record and as a draft, which count against the client's share of the Java heap. */
    CompletableFuture<@Nullable Handle<V>> counting(
            Context context,
            EntryWrite<V> write,
            Function<EntryWrite<V>, CompletableFuture<@Nullable Handle<V>>> call) {
        if (!(context instanceof TypedScope scope)) return call.apply(write);
        long overheadBytes = indexes.areNone() ? BATCH_OVERHEAD_BYTES : TRANSACTION_OVERHEAD_BYTES;
        long bytes = write.key().length;
        V record = write.value().record();
        Draft draft;
        try {
            draft = record == null ? null : tree.schema.encode(record);
            if (draft != null) bytes += draft.sizeBytes();
        } catch (RuntimeException leftToTheWrite) {
            return call.apply(write);
        }
        EntryWrite<V> encoded = new EntryWrite<>(write.key(), write.condition(), write.value(), draft);
        return scope.raw()
                .async()
                .<@Nullable Handle<V>>holding(
                        2 * bytes + overheadBytes,
                        bytes + REQUEST_OVERHEAD_BYTES,
                        tree.root,
                        () -> call.apply(encoded));
    }

    /** Gives what the key had, whether or not the condition held. */
    CompletableFuture<@Nullable Handle<V>> write(Pace pace, Context context, EntryWrite<V> write) {
        return write(pace, context, write, EntryWrites.Way.USUAL);
    }

    /** @param way counts only in a transaction, since a plain call finds its own */
    CompletableFuture<@Nullable Handle<V>> write(Pace pace, Context context, EntryWrite<V> write, EntryWrites.Way way) {
        if (context instanceof TypedTransaction tx) return inTransaction.make(pace, tx, List.of(write), way);
        return new PlainCall(pace, (TypedScope) context, write).tryBatch();
    }

    /** Runs a body that reads a value and replaces it. If a commit of its own has no room for both, the new one is sent apart. */
    static <V> @Nullable V update(
            Driftwood heap, Context caller, BiFunction<TypedTransaction, EntryWrites.Way, @Nullable V> body) {
        Context context = Parts.forOneCall(caller);
        try {
            return Parts.<@Nullable V>transact(context, tx -> body.apply(tx, EntryWrites.Way.USUAL));
        } catch (BadArgumentException refusal) {
            if (context instanceof TypedTransaction || !SmallerLeaves.wouldHelp(refusal)) throw refusal;
            try (Scope apart = Parts.scopeFor(heap, context)) {
                return Parts.<@Nullable V>transact(context, tx -> body.apply(tx, new EntryWrites.Way(apart, false)));
            }
        }
    }

    private boolean isCramped(Ref leaf) {
        return tree.schema.heap().isRoomOnlyElsewhere(leaf.homeShard());
    }

    private final class PlainCall {
        private final Pace pace;
        private final TypedScope scope;
        private final Source source;
        private final EntryWrite<V> write;
        private final byte[] key;
        private final EntryWrite.Value<V> value;
        private int capacity = BTree.CAPACITY;
        private int batches;

        /** As the latest attempt at a transaction found. */
        private volatile boolean inserts;

        PlainCall(Pace pace, TypedScope scope, EntryWrite<V> write) {
            this.pace = pace;
            this.scope = scope;
            this.write = write;
            source = new Source(scope);
            key = write.key();
            value = write.value();
        }

        CompletableFuture<@Nullable Handle<V>> tryBatch() {
            if (batches++ == MAX_BATCHES || !indexes.areNone()) return transactOrLighten();
            return pace.afterReading(tree.route(source, key)).<@Nullable Handle<V>>thenCompose(route -> {
                Ref leaf = route.node();
                if (isCramped(leaf) && !value.isRemoval()) return transactOrLighten();
                if (!write.replaces() || tree.schema.isFlat(value.requireRecord())) return sendBatch(leaf);
                // The shard cannot see into nested values, so only a key that is absent can be given one unread.
                return pace.afterReading(tree.lookUp(source, key, null))
                        .<@Nullable Handle<V>>thenCompose(
                                found -> found.value() == null ? sendBatch(leaf) : transactOrLighten());
            });
        }

        private CompletableFuture<@Nullable Handle<V>> sendBatch(Ref leaf) {
            Batch batch = scope.raw().batch().expectLong(leaf, TableLayout.TAG, indexes.plainTag());
            V record = value.record();
            Draft draft = record == null || write.encoded() != null ? write.encoded() : tree.schema.encode(record);
            if (write.condition().applies())
                batch.expectEntry(leaf, key, write.condition().expected());
            else if (draft != null && tree.schema.isFlat(value.requireRecord()))
                batch.expectEntryFits(leaf, key, draft);
            else if (draft != null) batch.expectEntry(leaf, key, null);
            Ref next = draft != null ? batch.allocate(draft) : Handle.refOf(value.handle());
            Result<Batch.Swapped> swapped = batch.swapEntry(leaf, key, capacity, next);
            Supplier<@Nullable Handle<V>> displaced = () -> {
                Ref old = swapped.get().old();
                if (old != null && swapped.get().entries() == 0 && !leaf.equals(tree.root)) merger.mergeSoon(key);
                return Handle.ofNullable(type, old);
            };
            return pace.after(batch.commitAsync())
                    .handle((done, failure) -> failure)
                    .<@Nullable Handle<V>>thenCompose(failure -> {
                        if (failure == null) return completedFuture(displaced.get());
                        if (failure instanceof ConflictException)
                            return pace.afterReading(tree.lookUp(source, key, null))
                                    .<@Nullable Handle<V>>thenCompose(this::afterConflict);
                        // The shard may have filled up since the cluster's map was last heard.
                        if (failure instanceof HeapFullException && isCramped(leaf)) return tryBatch();
                        return failedFuture(
                                failure instanceof OutcomeUnknownException late
                                        ? Parts.decideLate(late, displaced)
                                        : failure);
                    });
        }

        /** The way was stale, or the leaf full, or the entry not as expected. */
        private CompletableFuture<@Nullable Handle<V>> afterConflict(Lookup found) {
            if (!write.condition().holdsFor(found)) return completedFuture(Handle.ofNullable(type, found.value()));
            boolean hasRoom = found.entries() < BTree.CAPACITY;
            if (found.tag() != indexes.plainTag() || (hasRoom && write.replaces() && found.value() != null))
                return transactOrLighten();
            capacity = Splitter.mostEntries(key);
            if (hasRoom) return tryBatch();
            return pace.after(merger.splitter.makeRoom(source, found.table(), key))
                    .<@Nullable Handle<V>>thenCompose(isSplit -> isSplit ? tryBatch() : transactOrLighten());
        }

        /** B8. To split so many leaves may take minutes, which is left to a caller that blocks. */
        private CompletableFuture<@Nullable Handle<V>> transactOrLighten() {
            CompletableFuture<@Nullable Handle<V>> first = transactOrSendApart();
            if (!pace.blocks()) return first;
            return first.exceptionallyCompose(failure -> {
                if (!SmallerLeaves.wouldHelp(Parts.cause(failure))) return first;
                Map<Merger, NavigableSet<byte[]>> keys = indexKeys();
                try {
                    return SmallerLeaves.setApart(scope, keys) ? transact() : first;
                } catch (HeapFullException full) {
                    if (!value.isRemoval()) throw full;
                    return completedFuture(removeInPlace(keys));
                }
            });
        }

        private @Nullable Handle<V> removeInPlace(Map<Merger, NavigableSet<byte[]>> keys) {
            EntryWrites.Way way = new EntryWrites.Way(null, true);
            Handle<V> old = scope.<@Nullable Handle<V>>transact(
                    tx -> pace.<@Nullable Handle<V>>result(inTransaction.make(pace, tx, List.of(write), way)));
            SmallerLeaves.clearTombstones(scope, keys);
            return old;
        }

        /** The commit validates a mutable value that is replaced by its whole image, and may have no room for the new one too. */
        private CompletableFuture<@Nullable Handle<V>> transactOrSendApart() {
            CompletableFuture<@Nullable Handle<V>> first = transact();
            if (!write.replaces() || !indexes.areNone()) return first;
            return first.exceptionallyCompose(failure -> {
                if (!SmallerLeaves.wouldHelp(Parts.cause(failure))) return first;
                Scope apart = Parts.scopeFor(tree.schema.heap(), scope);
                return Pace.DONE
                        .<@Nullable Handle<V>>thenCompose(now -> pace.<@Nullable Handle<V>>transact(
                                scope,
                                tx -> inTransaction.make(pace, tx, List.of(write), new EntryWrites.Way(apart, false))))
                        .whenComplete((old, again) -> apart.close());
            });
        }

        private Map<Merger, NavigableSet<byte[]>> indexKeys() {
            Lookup found = tree.await(tree.lookUp(source, key, Fetch.<V>alone().path(type)));
            Handle<V> given = value.handle();
            V record = value.record();
            View object = given == null ? null : scope.raw().read(given.ref());
            // What a record inherits has the old value's keys, so those are among these.
            Draft draft = record == null ? null : tree.schema.encode(record);
            StoredObject old = pace.<@Nullable StoredObject>result(indexes.stored(source, found.view(), null));
            StoredObject next = pace.<@Nullable StoredObject>result(indexes.stored(source, object, draft));
            tree.await(indexes.learnOf(scope, found.tag()));
            Map<Merger, NavigableSet<byte[]>> keys = new LinkedHashMap<>();
            for (Indexes.Kept each : indexes.of(found.tag())) {
                NavigableSet<byte[]> both = each.keys().of(old, key);
                both.addAll(each.keys().toAdd(next, key));
                keys.put(each.merger(), both);
            }
            return keys;
        }

        private CompletableFuture<@Nullable Handle<V>> transact() {
            CompletableFuture<@Nullable Handle<V>> first = pace.<@Nullable Handle<V>>transact(
                    scope,
                    tx -> write(pace, tx, write).<@Nullable Handle<V>>thenApply(old -> {
                        inserts = old == null;
                        return old;
                    }));
            return first.exceptionallyCompose(failure -> {
                if (inserts || !(Parts.cause(failure) instanceof HeapFullException)) return first;
                // Letting go of a value must not depend on a split.
                return pace.<@Nullable Handle<V>>transact(scope, tx -> {
                    TreeChanges.of(merger, tx).splitOnlyToInsert();
                    return write(pace, tx, write);
                });
            });
        }
    }
}
