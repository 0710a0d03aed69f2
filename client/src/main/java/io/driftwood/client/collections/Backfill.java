package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.collections.TreeNode.Entry;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Puts entries in an index that is {@link IndexBuild being built}, each unless its key is there. It sorts them, and cuts them into lanes
 * that run side by side. Each lane is one transaction after another, which each fill neighbouring leaves.
 */
final class Backfill {
    private static final int MAX_LANES = 12;
    private static final int MIN_LANE_ENTRIES = 8192;

    // For one transaction.
    private static final int MAX_ENTRIES = 4096;
    private static final int MAX_KEY_BYTES = 256 << 10;
    private static final int MAX_LEAVES = 128;

    /** To look up more keys than this costs more than to read their leaf. */
    private static final int MAX_LOOKED_UP = 4;

    private final Merger index;
    private final BTree tree;
    private final List<Entry> entries;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    // One attempt runs at a time, and each begins when the last has ended.
    private int done;
    private int most = MAX_ENTRIES;
    private int tried;

    /** Most comparisons need only the number, which saves a miss in the processor's cache. */
    private record Sortable(long start, Entry entry) implements Comparable<Sortable> {
        static Sortable of(Entry entry) {
            return new Sortable(Keys.head(entry.key()), entry);
        }

        @Override
        public int compareTo(Sortable other) {
            return start != other.start
                    ? Long.compareUnsigned(start, other.start)
                    : Keys.ORDER.compare(entry.key(), other.entry.key());
        }
    }

    private Backfill(Merger index, List<Entry> entries) {
        this.index = index;
        this.tree = index.tree;
        this.entries = entries;
    }

    static void putAll(Merger index, List<Entry> unsorted) {
        Sortable[] all = unsorted.stream().map(Sortable::of).toArray(Sortable[]::new);
        Arrays.parallelSort(all);
        // A key comes twice if its leaf in the map was merged with the next while the build was passing.
        List<Entry> sorted = new ArrayList<>(all.length);
        for (int i = 0; i < all.length; i++) if (i == 0 || all[i - 1].compareTo(all[i]) != 0) sorted.add(all[i].entry);
        int each = Math.max(MIN_LANE_ENTRIES, sorted.size() / MAX_LANES + 1);
        List<CompletableFuture<Boolean>> lanes = new ArrayList<>();
        for (int to = sorted.size(); to > 0; to -= each) {
            Backfill lane = new Backfill(index, sorted.subList(Math.max(0, to - each), to));
            // In a new index all begin at the first leaf, and one step takes a lane away from that. So the highest
            // starts first.
            index.tree.await(lane.step());
            lanes.add(lane.ended);
        }
        index.tree.schema.heap().await(Parts.all(lanes.stream()));
    }

    /** Each begins the next. It completes when this one is over, however that went. */
    private CompletableFuture<?> step() {
        tried = 0;
        return completedFuture(tree).thenCompose(ready -> transact()).handle((reached, failure) -> {
            if (failure == null) {
                done = reached;
                most = Math.min(MAX_ENTRIES, 2 * most);
            } else if (tried > 1
                    && Parts.cause(failure) instanceof BadArgumentException refusal
                    && SmallerLeaves.wouldHelp(refusal)) {
                most = tried / 2;
            } else {
                return ended.completeExceptionally(failure);
            }
            if (done == entries.size()) return ended.complete(true);
            var unused = step();
            return false;
        });
    }

    private CompletableFuture<Integer> transact() {
        TypedScope scope = tree.schema.scope();
        return scope.transactAsync(this::attempt).whenComplete((reached, failure) -> scope.close());
    }

    /** Gives the number of the first entry that it has not dealt with. */
    private CompletableFuture<Integer> attempt(TypedTransaction tx) {
        // The last attempt met a writer, and one with fewer leaves is less likely to.
        if (tried > 1) most = tried / 2;
        int end = done;
        for (int bytes = 0; end < entries.size() && end - done < most && bytes < MAX_KEY_BYTES; end++)
            bytes += entries.get(end).key().length;
        List<byte[]> firstKeys = new ArrayList<>();
        return findLeaves(new Source(tx), done, end, firstKeys).thenCompose(reached -> {
            tried = reached - done;
            TreeChanges changes = TreeChanges.of(index, tx);
            if (tried <= MAX_LOOKED_UP * firstKeys.size())
                return Parts.all(entries.subList(done, reached).stream().map(entry -> putIfAbsent(changes, entry)))
                        .thenApply(all -> reached);
            return Parts.all(firstKeys.stream().map(key -> tree.read(new Source(tx), key, null)))
                    .thenCompose(leaves -> refill(changes, leaves, reached));
        });
    }

    /** Notes the first key for each leaf, and gives the end of the entries for those. */
    private CompletableFuture<Integer> findLeaves(Source source, int from, int end, List<byte[]> firstKeys) {
        if (from == end || firstKeys.size() == MAX_LEAVES) return completedFuture(from);
        firstKeys.add(entries.get(from).key());
        return tree.route(source, entries.get(from).key())
                .thenCompose(route ->
                        findLeaves(source, firstNotBelow(Keys.lowered(route.high()), from + 1, end), end, firstKeys));
    }

    /** If the way was out of date, the leaves have a gap, and the next step goes on from there. */
    private CompletableFuture<Integer> refill(TreeChanges changes, List<TreeNode> leaves, int end) {
        List<TreeNode> filled = new ArrayList<>();
        List<List<Entry>> contents = new ArrayList<>();
        int next = done;
        for (TreeNode leaf : leaves) {
            if (next == end || !leaf.covers(entries.get(next).key())) continue;
            int from = next;
            next = firstNotBelow(leaf.high(), from + 1, end);
            List<Entry> merged = merge(leaf.entries(), from, next);
            if (leaf.tag() != Indexes.BUILDING || merged.size() == leaf.size()) continue;
            filled.add(leaf);
            contents.add(merged);
        }
        int reached = next;
        return changes.refill(filled, contents).thenApply(written -> reached);
    }

    /** Of two with one key, it keeps the leaf's own. It looks at few of the others, which lie all over the Java heap. */
    private List<Entry> merge(List<Entry> own, int from, int end) {
        List<Entry> merged = new ArrayList<>(own.size() + end - from);
        int next = from;
        for (Entry kept : own) {
            int above = firstNotBelow(kept.key(), next, end);
            merged.addAll(entries.subList(next, above));
            merged.add(kept);
            next = above < end && Arrays.equals(entries.get(above).key(), kept.key()) ? above + 1 : above;
        }
        merged.addAll(entries.subList(next, end));
        return merged;
    }

    private static CompletableFuture<Void> putIfAbsent(TreeChanges changes, Entry entry) {
        return changes.lookUp(entry.key(), null).thenAccept(found -> {
            if (found.tag() == Indexes.BUILDING && found.value() == null) changes.put(entry.key(), entry.value());
        });
    }

    private int firstNotBelow(byte[] fence, int from, int end) {
        int low = from;
        for (int high = end; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Keys.isBelow(entries.get(middle).key(), fence)) low = middle + 1;
            else high = middle;
        }
        return low;
    }
}
