package io.driftwood.client.collections;

import io.driftwood.client.Lookup;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.TypedTransaction;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A key that is to change in an index, once it has been looked up. It is to lead to the entry's new value, or to go. */
record IndexEdit(
        BTree index,
        IndexKeys keys,
        TreeChanges changes,
        byte[] key,
        CompletableFuture<Lookup> found,
        Predicate<@Nullable Ref> isExpected,
        boolean goes) {
    /** Whether another call of the body has changed the key since this one looked it up. */
    boolean isOvertaken() {
        return !changes.has(key, found.join().value());
    }

    void checkFound() {
        Ref value = found.join().value();
        if (isBeingBuilt() || isExpected.test(index.isTombstone(value) ? null : value)) return;
        throw index.schema.heap().hasHadLoss() ? keys.damage() : keys.mismatch();
    }

    /** @param rewritesNothing whether a key that is to go is to stay, with a tombstone (B8) */
    void apply(TypedTransaction tx, @Nullable Ref next, boolean rewritesNothing) {
        Ref value = goes ? null : next;
        // B6. A build may have read the old value, and have yet to put its key in.
        boolean needsTombstone = value == null && (rewritesNothing || isBeingBuilt());
        if (rewritesNothing) changes.changeInPlace();
        changes.put(key, needsTombstone ? tx.raw().keep(index.tombstone()) : value);
    }

    private boolean isBeingBuilt() {
        return found.join().tag() == Indexes.BUILDING;
    }
}
