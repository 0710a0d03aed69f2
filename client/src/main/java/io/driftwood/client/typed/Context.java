package io.driftwood.client.typed;

import io.driftwood.client.Ref;
import io.driftwood.client.View;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where a call on a collection runs: in a scope, where it takes effect by itself, or as a part of a transaction. */
public sealed interface Context permits TypedScope, TypedTransaction {
    /** What an untyped read in this context found. If it missed lists of these records, they are read now. */
    default <T> Snapshot<T> snapshot(View view, Class<T> type) {
        return snapshot(view, type, null);
    }

    default <T> CompletableFuture<Snapshot<T>> snapshotAsync(View view, Class<T> type) {
        return snapshotAsync(view, type, null);
    }

    /** For collections: the same for an entry's value. */
    <T> Snapshot<T> snapshot(View view, Class<T> type, @Nullable EntryName entry);

    <T> CompletableFuture<Snapshot<T>> snapshotAsync(View view, Class<T> type, @Nullable EntryName entry);

    /**
     * For collections: an entry has been given something that inherits nothing, so what was read there earlier is no longer at home there.
     *
     * @param holder any handle of the same heap
     * @param next a record for an entry that was empty, or a handle, or null
     */
    void noteReplaced(Ref holder, @Nullable EntryName entry, @Nullable Object next);
}
