package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Ref;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.TableLayout;
import java.util.concurrent.CompletableFuture;

/**
 * Splits a full leaf for the writers that have met it, so that writers of different keys don't conflict even where all keys go to one leaf.
 *
 * <ol>
 *   <li>A writer that finds room in a leaf may still write there when others have filled it meanwhile, up to {@link #mostEntries}.
 *   <li>One that finds it full writes nothing there. So the leaf soon keeps still (B3).
 *   <li>The first of those in each program splits it, in a transaction that does nothing else. The others wait for that.
 *   <li>Each then finds its key's leaf again, and writes there as if it had found room. A transaction's body does not run again.
 * </ol>
 */
final class Splitter {
    /** So that a leaf which is overfilled with them is no larger than one that is full of long keys (B8). */
    private static final int MAX_SHORT_KEY_BYTES = 112;

    private final Merger of;
    private final BTree tree;
    private final SingleFlight splits;

    Splitter(Merger of, BTree tree) {
        this.of = of;
        this.tree = tree;
        splits = new SingleFlight(tree.schema.heap());
    }

    /** How many entries a leaf may be left with, by a writer of this key that has found room in it. */
    static int mostEntries(byte[] key) {
        return key[0] == 0 && key.length <= MAX_SHORT_KEY_BYTES ? TableLayout.MAX_ENTRIES : BTree.CAPACITY;
    }

    /** Gives whether the leaf has been split. If not, the writer splits it in its own transaction, and so learns what is wrong. */
    CompletableFuture<Boolean> makeRoom(Source writer, Ref leaf, byte[] key) {
        if (!tree.schema.heap().hasRoom() || tree.schema.heap().isRoomOnlyElsewhere(leaf.homeShard()))
            return completedFuture(false);
        long place = leaf.id();
        CompletableFuture<Boolean> theirs = splits.beginOrJoin(place, writer.deadline());
        if (theirs != null) return theirs;
        return completedFuture(writer).thenCompose(source -> split(source, key)).handle((done, failure) -> {
            splits.end(place, failure == null);
            return failure == null;
        });
    }

    private CompletableFuture<?> split(Source writer, byte[] key) {
        TypedScope scope = tree.schema.in(
                tree.schema.heap().scope(writer.deadline().dividedBy(2)).forOneCall());
        return scope.transactAsync(tx -> splitIfFull(tx, key))
                // This learns the new way once, or each of those who wait would go the old one first.
                .thenCompose(done -> tree.lookUp(new Source(scope), key, null))
                .whenComplete((found, failure) -> scope.close());
    }

    private CompletableFuture<Void> splitIfFull(TypedTransaction tx, byte[] key) {
        return tree.read(new Source(tx), key, null)
                .thenCompose(leaf -> leaf.size() < BTree.CAPACITY
                        ? completedFuture(null)
                        : TreeChanges.of(of, tx).splitFor(leaf, key));
    }
}
