package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Lookup;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.stream.Stream;

/**
 * B8. A shard rewrites a whole leaf for each key that comes or goes, so a step with many keys can be too much for a request. It
 * cannot be divided, since a map and its indexes change together. But the leaves can be, which changes no entry. If the heap has no room
 * for that, a removal puts tombstones at its keys, which rewrites nothing, and then takes them out one by one.
 */
final class SmallerLeaves {
    /** For all the leaves of a step. Each is copied, rewritten and perhaps split, and all may be on one shard. */
    private static final int MAX_STEP_BYTES = Limit.REWRITTEN_BYTES.max() / 4;

    private static final int BYTES_PER_ENTRY = Long.BYTES + Integer.BYTES;

    private SmallerLeaves() {}

    static boolean wouldHelp(Throwable refusal) {
        return refusal instanceof BadArgumentException
                && Stream.of(Limit.REWRITTEN_BYTES, Limit.REQUEST_BYTES, Limit.TRANSACTION_LOCKS)
                        .anyMatch(limit -> String.valueOf(refusal.getMessage()).contains(limit.toString()));
    }

    /**
     * Gives each key a leaf of its own, whether or not it is there, unless the one that it has is small enough. Returns whether it
     * split any.
     *
     * @param keysInStep in this tree and others
     */
    private static boolean setApart(TypedScope scope, Merger of, Collection<byte[]> keys, int keysInStep) {
        boolean hasSplit = false;
        for (byte[] key : keys) {
            try (TypedScope brief = of.tree.schema.in(Parts.scopeFor(of.tree.schema.heap(), scope))) {
                hasSplit |=
                        Parts.reshape(() -> brief.transact(tx -> setApart(tx, of, key, MAX_STEP_BYTES / keysInStep)));
            }
        }
        return hasSplit;
    }

    static boolean setApart(TypedScope scope, Map<Merger, NavigableSet<byte[]>> keys) {
        int count = keys.values().stream().mapToInt(NavigableSet::size).sum();
        boolean hasSplit = false;
        for (var inTree : keys.entrySet()) hasSplit |= setApart(scope, inTree.getKey(), inTree.getValue(), count);
        return hasSplit;
    }

    private static boolean setApart(TypedTransaction tx, Merger of, byte[] key, int allowedBytes) {
        TreeNode leaf = of.tree.await(of.tree.read(new Source(tx), key, null));
        int bytes = leaf.entries().stream()
                .mapToInt(entry -> entry.key().length + BYTES_PER_ENTRY)
                .sum();
        if (bytes <= allowedBytes) return false;
        List<byte[]> fences = new ArrayList<>();
        if (Keys.isBelow(leaf.key(0), key)) fences.add(key);
        if (Keys.isBelow(key, leaf.key(leaf.size() - 1))) fences.add(Arrays.copyOf(key, key.length + 1));
        if (fences.isEmpty()) return false;
        of.tree.await(TreeChanges.of(of, tx).cut(leaf, fences));
        return true;
    }

    /** Those that are left when the scope's time is up take room, and do no other harm. */
    static void clearTombstones(TypedScope scope, Map<Merger, NavigableSet<byte[]>> keys) {
        try {
            keys.forEach((index, inTree) -> inTree.forEach(key -> scope.update(tx -> {
                TreeChanges changes = TreeChanges.of(index, tx);
                Lookup found = index.tree.await(changes.lookUp(key, null));
                if (found.tag() == 0 && index.tree.isTombstone(found.value())) changes.put(key, null);
            })));
        } catch (DriftwoodException e) {
            // The entry has gone, so the call must not fail.
        }
    }
}
