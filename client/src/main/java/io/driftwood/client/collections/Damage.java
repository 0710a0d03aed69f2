package io.driftwood.client.collections;

import io.driftwood.client.DamagedException;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A loss can undo one shard's part of a split or a merge, which breaks B1. The node may then claim keys that its parent
 * gives to another, or lack some that it gives to no other. Neither is mended: what it has beyond its bounds may be the only copy.
 *
 * <ul>
 *   <li>B10. A node that claims more than its parent gives it is never split, scanned or remembered, and one that differs at all is
 *       never merged. So its bounds stay as they are, and no program, however old its memory, sends it another node's key.
 * </ul>
 */
final class Damage {
    private Damage() {}

    /**
     * Fails if the node for a key, which is not the root, is too wide or lacks the key. It reads node and parent at one instant, or a
     * split between the two reads would look the same.
     *
     * @param scope is closed at the end
     */
    static CompletableFuture<?> ruleOut(BTree tree, TypedScope scope, byte[] key) {
        byte[] above = Keys.raised(key);
        return scope.transactAsync(tx -> tree.read(new Source(tx), above, null).thenCompose(parent -> {
                    BranchCache.Route route = parent.route(parent.childFor(above));
                    return tx.raw().readAsync(route.node(), ReadPath.NONE).thenApply(view -> {
                        TreeNode node = TreeNode.of(new Source.Page(view));
                        if (node.covers(key) && node.isWithin(route)) return true;
                        throw found("this part of the map");
                    });
                }))
                .whenComplete((sound, failure) -> scope.close());
    }

    /** Whether an entry of an index is missing from its map, in a cluster that has had a loss. It may only have changed since. */
    static CompletableFuture<Boolean> isSuspect(BTree map, Source reader, byte[] key, @Nullable View value) {
        if (value == null || !map.schema.heap().hasHadLoss()) return CompletableFuture.completedFuture(false);
        Ref indexed = value.ref();
        TypedScope scope = map.scopeFor(reader);
        return CompletableFuture.completedFuture(new Source(scope))
                .thenCompose(source -> map.lookUp(source, Index.keyInMap(key), null))
                .thenApply(found -> !Objects.equals(indexed, found.value()))
                .whenComplete((isSuspect, failure) -> scope.close());
    }

    /** Fails if an index has an entry that its map has not, since no write to the map would ever remove that. */
    static void ruleOutInIndex(BTree map, BTree index, Source reader, byte[] key) {
        ruleOutInIndex(
                index, reader, key, (tx, indexed) -> Objects.equals(indexed, valueOf(map, tx, Index.keyInMap(key))));
    }

    /** @param isInMap is given what the entry points to */
    static void ruleOutInIndex(BTree index, Source reader, byte[] key, BiPredicate<TypedTransaction, Ref> isInMap) {
        try (TypedScope scope = index.scopeFor(reader)) {
            scope.update(tx -> {
                Ref indexed = valueOf(index, tx, key);
                if (indexed != null && !index.isTombstone(indexed) && !isInMap.test(tx, indexed))
                    throw found("this index of the map");
            });
        }
    }

    private static @Nullable Ref valueOf(BTree tree, Context context, byte[] key) {
        return tree.await(tree.lookUp(new Source(context), key, null)).value();
    }

    static DamagedException found(String part) {
        return new DamagedException(part + " was damaged when writes were lost before a salvage, and stays so."
                + " Copy what can be read into a new map, or restore a backup");
    }
}
