package io.driftwood.client.collections;

import io.driftwood.client.typed.TypedTransaction;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds an entry's keys by reading a whole index, for a program that can't read the value, and so can't give it to the index's function. The
 * transaction validates every leaf, since the entry could otherwise have been out of the map while one was read.
 */
final class KeySeeker {
    private static final int MAX_LEAVES = 1024;

    private final BTree index;
    private final Source source;
    private final byte[] inMap;
    private final NavigableSet<byte[]> found = new TreeSet<>(Keys.ORDER);
    private int leaves;

    KeySeeker(BTree index, TypedTransaction tx, byte[] inMap) {
        this.index = index;
        this.source = new Source(tx);
        this.inMap = inMap;
    }

    /** Null if the index is too large, or a build may have yet to put one in. */
    CompletableFuture<@Nullable NavigableSet<byte[]>> from(byte[] key) {
        if (!Keys.isBelow(key, Keys.END)) return CompletableFuture.completedFuture(found);
        return index.read(source, key, null).<@Nullable NavigableSet<byte[]>>thenCompose(leaf -> {
            if (leaf.tag() == Indexes.BUILDING || ++leaves > MAX_LEAVES) return CompletableFuture.completedFuture(null);
            for (int i = 0; i < leaf.size(); i++)
                if (Arrays.equals(Index.keyInMap(leaf.key(i)), inMap)
                        && leaf.page().view().getId(i) != index.tombstone().id()) found.add(leaf.key(i));
            return from(leaf.high());
        });
    }
}
