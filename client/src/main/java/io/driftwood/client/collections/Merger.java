package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.ConflictException;
import io.driftwood.client.Transaction;
import io.driftwood.client.collections.TreeNode.Entry;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives an empty leaf's range to a sibling, in the background ("free at empty", as in Johnson and Shasha). Otherwise a map
 * that is used as a queue would leave a trail of them for every scan to cross. Nothing depends on it but room and speed.
 *
 * <p>Whoever empties a leaf may not know it (B12), or may end first. So a {@link Scan} reports those that it crosses, and one report is
 * enough for a whole trail: its leaves go a parent's worth at a time, and the merge goes on at each end.
 */
final class Merger {
    private static final int MAX_WAITING = 4096;

    final BTree tree;
    final Splitter splitter;
    final Guessing guessing = new Guessing();

    /** How a conflict speaks of one of the tree's keys. An index's keys are not the user's. */
    volatile Function<byte[], @Nullable String> keyNames = key -> null;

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
        if (tree.schema.heap().isSnapshot()) return;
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
        List<byte[]> beyond = new ArrayList<>(2);
        return scope.transactAsync(tx -> step(tx, key, beyond))
                .whenComplete((step, failure) -> scope.close())
                .thenCompose(step -> switch (step) {
                    case MERGED -> {
                        beyond.forEach(this::mergeSoon);
                        yield merge(key).thenApply(again -> true);
                    }
                    case ONLY_CHILD ->
                        merge(Keys.raised(key)).thenCompose(merged -> merged ? merge(key) : completedFuture(false));
                    case STAYS -> completedFuture(false);
                });
    }

    /** @param beyond is given a key past each end of the parent that the empty leaves reach */
    private CompletableFuture<Step> step(TypedTransaction tx, byte[] key, List<byte[]> beyond) {
        Source source = new Source(tx);
        beyond.clear();
        return tree.read(source, key, null).thenCompose(node -> {
            if (node.ref().equals(tree.root) || !isEmpty(node)) return completedFuture(Step.STAYS);
            return tree.read(source, Keys.raised(key), null).thenCompose(parent -> {
                if (parent.size() == 1) return completedFuture(Step.ONLY_CHILD);
                int at = parent.entries().stream().map(Entry::value).toList().indexOf(node.ref());
                if (at < 0) throw new ConflictException("a node has left its parent");
                return runAround(new Source(tx.peek()), parent, node, at).thenCompose(run -> {
                    if (node.level() == 0) run.noteEnds(parent, beyond);
                    return mergeRun(tx.raw(), parent, node, run);
                });
            });
        });
    }

    private static boolean isEmpty(TreeNode node) {
        return node.size() <= Math.min(1, node.level());
    }

    /** Some children of a branch that have nothing of their own, from the first up to but not including the second. */
    private record Run(int from, int to) {
        void noteEnds(TreeNode parent, List<byte[]> beyond) {
            byte[] low = Keys.lowered(parent.low());
            byte[] high = Keys.lowered(parent.high());
            if (from == 0 && !Arrays.equals(low, Keys.FIRST)) beyond.add(Keys.before(low));
            if (to == parent.size() && !Arrays.equals(high, Keys.END)) beyond.add(high);
        }
    }

    /** It only peeks, or it would lose to the writers of leaves that stay. Most leaves are emptied one by one, so it tries the nearest first. */
    private CompletableFuture<Run> runAround(Source peek, TreeNode parent, TreeNode node, int at) {
        if (node.level() > 0) return completedFuture(new Run(at, at + 1));
        return runWithin(peek, parent, node, at, new Run(Math.max(0, at - 1), Math.min(parent.size(), at + 2)))
                .thenCompose(near -> near.to - near.from == 1
                        ? completedFuture(near)
                        : runWithin(peek, parent, node, at, new Run(0, parent.size())));
    }

    private CompletableFuture<Run> runWithin(Source peek, TreeNode parent, TreeNode node, int at, Run most) {
        return Parts.all(IntStream.range(most.from, most.to)
                        .mapToObj(child -> child == at
                                ? completedFuture(true)
                                : peek.readPage(parent.value(child), null)
                                        .thenApply(page -> isEmpty(TreeNode.of(page))
                                                && fits(TreeNode.of(page), parent, child, node))
                                        .exceptionally(lostOrOutOfReach -> false)))
                .thenApply(areEmpty -> {
                    int from = at;
                    int to = at + 1;
                    while (from > most.from && areEmpty.get(from - 1 - most.from)) from--;
                    while (to < most.to && areEmpty.get(to - most.from)) to++;
                    return new Run(from, to);
                });
    }

    /** B10. And leaves that differ in their tags are in different indexes. */
    private static boolean fits(TreeNode child, TreeNode parent, int at, TreeNode node) {
        return child.low().length > 0 && child.hasBoundsOf(parent.route(at)) && child.tag() == node.tag();
    }

    /** The run goes to the sibling before it, or else to the one after it. If it has none, or that will not do, its first stays. */
    private CompletableFuture<Step> mergeRun(Transaction tx, TreeNode parent, TreeNode node, Run run) {
        int beside = run.from > 0 ? run.from - 1 : Math.min(run.to, parent.size() - 1);
        int first = Math.min(run.from, beside);
        return Parts.all(IntStream.range(first, Math.max(run.to, beside + 1))
                        .mapToObj(child ->
                                tx.recall(parent.value(child)).thenApply(view -> TreeNode.of(new Source.Page(view)))))
                .thenApply(read -> {
                    boolean isMerged = merge(tx, parent, node, first, read, beside - first)
                            || merge(tx, parent, node, run.from, read.subList(run.from - first, run.to - first), 0);
                    return isMerged ? Step.MERGED : Step.STAYS;
                });
    }

    /** @param all the parent's children from the first on, which become the one that is kept */
    private boolean merge(Transaction tx, TreeNode parent, TreeNode node, int first, List<TreeNode> all, int kept) {
        List<Entry> entries = new ArrayList<>();
        for (int i = 0; i < all.size(); i++) {
            // If it is only that they changed between the reads, validation fails.
            if (!fits(all.get(i), parent, first + i, node)) return false;
            entries.addAll(all.get(i).entries());
        }
        if (all.size() == 1
                || entries.size()
                        > Math.max(
                                BTree.CAPACITY,
                                node.level() == 0 ? all.get(kept).size() : 0)) return false;
        TreeNode sibling = all.get(kept);
        tx.setFields(
                sibling.ref(),
                TreeNode.draft(
                        tree.type,
                        node.tag(),
                        all.get(0).low(),
                        entries,
                        all.get(all.size() - 1).high()));
        for (TreeNode gone : all) if (gone != sibling) tx.setFields(gone.ref(), TreeNode.retired(tree.type));
        List<Entry> links = parent.entries();
        links.subList(first + 1, first + all.size()).clear();
        links.set(first, new Entry(parent.key(first), sibling.ref()));
        tx.setFields(parent.ref(), TreeNode.draft(tree.type, parent.tag(), parent.low(), links, parent.high()));
        return true;
    }
}
