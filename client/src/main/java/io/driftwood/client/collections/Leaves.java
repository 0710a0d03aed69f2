package io.driftwood.client.collections;

import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Changes every leaf of a tree, each in a transaction, and many at once. A split passes a leaf's tag on, so no key escapes. */
final class Leaves {
    private static final int MAX_AT_ONCE = 128;

    private final BTree tree;
    private final BiConsumer<TypedTransaction, TreeNode> change;
    private final Queue<Step> running = new ArrayDeque<>();

    /** It is thought to cover the keys up to a fence, and gives the one that it did reach. */
    private record Step(byte[] expected, CompletableFuture<byte[]> reached) {}

    private Leaves(BTree tree, BiConsumer<TypedTransaction, TreeNode> change) {
        this.tree = tree;
        this.change = change;
    }

    /**
     * The first leaf is done before any other is begun (B7).
     *
     * @param change runs on the client's loop, and may meet a leaf that it has changed already
     */
    static void changeEach(BTree tree, BiConsumer<TypedTransaction, TreeNode> change) {
        new Leaves(tree, change).run();
    }

    private void run() {
        byte[] unasked = Keys.FIRST;
        for (int most = 1;
                Keys.isBelow(unasked, Keys.END) || !running.isEmpty();
                most = Math.min(most + 1, MAX_AT_ONCE)) {
            while (running.size() < most && Keys.isBelow(unasked, Keys.END)) {
                byte[] from = unasked;
                try (TypedScope scope = tree.schema.scope()) {
                    unasked = Keys.lowered(
                            tree.await(tree.route(new Source(scope), from)).high());
                }
                running.add(begin(from, unasked));
            }
            Step oldest = running.remove();
            byte[] reached = tree.await(oldest.reached);
            // The way was out of date. If it was the latest, the keys that are left can again be shared out.
            if (oldest.expected == unasked) unasked = reached;
            else if (Keys.isBelow(reached, oldest.expected)) running.add(begin(reached, oldest.expected));
        }
    }

    private Step begin(byte[] key, byte[] expected) {
        TypedScope scope = tree.schema.scope();
        return new Step(
                expected,
                scope.transactAsync(tx -> tree.read(new Source(tx), key, null).thenApply(leaf -> {
                            change.accept(tx, leaf);
                            return leaf.high();
                        }))
                        .whenComplete((high, failure) -> scope.close()));
    }
}
