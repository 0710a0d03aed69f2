package io.driftwood.client.typed;

import io.driftwood.client.View;
import java.util.concurrent.CompletableFuture;

/** Where a call on a collection runs: in a scope, where it takes effect by itself, or as a part of a transaction. */
public sealed interface Context permits TypedScope, TypedTransaction {
    /** What an untyped read in this context found. If it missed lists of these records, they are read now. */
    <T> Snapshot<T> snapshot(View view, Class<T> type);

    <T> CompletableFuture<Snapshot<T>> snapshotAsync(View view, Class<T> type);
}
