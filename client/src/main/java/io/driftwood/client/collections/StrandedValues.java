package io.driftwood.client.collections;

import io.driftwood.client.collections.TreeNode.Entry;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Has the values that lie on other shards than their leaves made anew. It goes by where they are, so it can be stopped and run again. */
final class StrandedValues {
    /** The user's function may read for each of them in turn, and any writer of one spoils the attempt for all. */
    private static final int MAX_AT_ONCE = 16;

    private StrandedValues() {}

    /** @param rewrite is given some of the tree's keys, all of one leaf */
    static SpreadProgress rewrite(
            Merger of,
            SpreadProgress leaves,
            BiConsumer<TypedTransaction, List<byte[]>> rewrite,
            Consumer<SpreadProgress> progress) {
        Schema schema = of.tree.schema;
        SpreadProgress now = leaves;
        try (Scan scan = new Scan(
                of, () -> Source.forOnePage(schema.scope(), Name.NONE), Scan.Bounds.ALL, null, Scan.NO_CHANGES)) {
            for (TreeNode leaf; (leaf = scan.nextNode()) != null; ) {
                int shard = leaf.ref().homeShard();
                List<byte[]> keys = leaf.entries().stream()
                        .filter(entry -> entry.value().homeShard() != shard)
                        .map(Entry::key)
                        .toList();
                if (keys.isEmpty() || schema.heap().isRoomOnlyElsewhere(shard)) continue;
                for (int from = 0; from < keys.size(); from += MAX_AT_ONCE) {
                    List<byte[]> some = keys.subList(from, Math.min(keys.size(), from + MAX_AT_ONCE));
                    try (TypedScope scope = schema.scope()) {
                        scope.update(tx -> rewrite.accept(tx, some));
                    }
                }
                now = new SpreadProgress(
                        now.leaves(),
                        now.surplus(),
                        now.moved(),
                        now.withMutableValues(),
                        now.passedOver(),
                        now.rewritten() + keys.size());
                progress.accept(now);
            }
        }
        return now;
    }
}
