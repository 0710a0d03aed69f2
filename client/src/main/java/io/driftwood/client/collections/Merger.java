package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.ConflictException;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Transaction;
import io.driftwood.client.collections.TreeNode.Entry;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Gives an empty leaf's range to a sibling, in the background ("free at empty", as in Johnson and Shasha). Otherwise a map
 * that is used as a queue would leave a trail of them for every scan to cross. Nothing depends on it but room and speed.
 */
final class Merger {
    private static final int MAX_WAITING = 4096;

    final BTree tree;
    final Splitter splitter;
    final Guessing guessing = new Guessing();

    /** A key of each leaf. The first is being merged: neighbours that were merged at once would only conflict. */
    private final Queue<byte[]> waiting = new ArrayDeque<>();

    private enum Step {
        MERGED,
        ONLY_CHILD,
        STAYS
    }

    Merger(BTree tree) {
        this.tree = tree;
        splitter = new Splitter(this, tree);
    }

    void mergeSoon(byte[] key) {
        synchronized (waiting) {
            if (waiting.size() == MAX_WAITING) return;
            waiting.add(key);
            if (waiting.size() > 1) return;
        }
        start(key);
    }

    private void start(byte[] key) {
        var unused = completedFuture(key).thenCompose(this::merge).whenComplete((merged, failure) -> {
            byte[] next;
            synchronized (waiting) {
                waiting.remove();
                // The map is closed, or the cluster has more pressing troubles.
                if (failure != null) waiting.clear();
                next = waiting.peek();
            }
            if (next != null) start(next);
        });
    }

    /** Merges the node for a key for as long as it has nothing of its own. Gives whether it did so at all. */
    private CompletableFuture<Boolean> merge(byte[] key) {
        TypedScope scope = tree.schema.scope();
        return scope.transactAsync(tx -> step(tx, key))
                .whenComplete((step, failure) -> scope.close())
                .thenCompose(step -> switch (step) {
                    case MERGED -> merge(key).thenApply(again -> true);
                    case ONLY_CHILD ->
                        merge(Keys.raised(key)).thenCompose(merged -> merged ? merge(key) : completedFuture(false));
                    case STAYS -> completedFuture(false);
                });
    }

    private CompletableFuture<Step> step(TypedTransaction tx, byte[] key) {
        Source source = new Source(tx);
        return tree.read(source, key, null).thenCompose(node -> {
            if (node.ref().equals(tree.root) || node.size() > Math.min(1, node.level()))
                return completedFuture(Step.STAYS);
            return tree.read(source, Keys.raised(key), null).thenCompose(parent -> withSibling(tx.raw(), parent, node));
        });
    }

    private CompletableFuture<Step> withSibling(Transaction tx, TreeNode parent, TreeNode node) {
        if (parent.size() == 1) return completedFuture(Step.ONLY_CHILD);
        int at = parent.entries().stream().map(Entry::value).toList().indexOf(node.ref());
        if (at < 0) throw new ConflictException("a node has left its parent");
        int beside = at == 0 ? 1 : at - 1;
        return tx.readAsync(parent.value(beside), ReadPath.NONE).thenApply(view -> {
            TreeNode sibling = TreeNode.of(new Source.Page(view));
            // B10. If it is only that they changed between the reads, validation fails.
            if (!node.hasBoundsOf(parent.route(at)) || !sibling.hasBoundsOf(parent.route(beside))) return Step.STAYS;
            // Leaves that differ in their tags are in different indexes.
            if (sibling.tag() != node.tag() || sibling.size() + node.size() > BTree.CAPACITY) return Step.STAYS;
            TreeNode left = at == 0 ? node : sibling;
            TreeNode right = at == 0 ? sibling : node;
            List<Entry> entries = new ArrayList<>(left.entries());
            entries.addAll(right.entries());
            tx.setFields(sibling.ref(), TreeNode.draft(tree.type, node.tag(), left.low(), entries, right.high()));
            tx.setFields(node.ref(), TreeNode.retired(tree.type));
            List<Entry> links = parent.entries();
            links.remove(Math.max(1, at));
            links.set(Math.max(1, at) - 1, new Entry(parent.key(Math.max(1, at) - 1), sibling.ref()));
            tx.setFields(parent.ref(), TreeNode.draft(tree.type, parent.tag(), parent.low(), links, parent.high()));
            return Step.MERGED;
        });
    }
}
