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
            long start = 0;
            for (int i = 1; i <= Long.BYTES; i++)
                start = (start << Byte.SIZE) | (i < entry.key().length ? entry.key()[i] & 0xFF : 0);
            return new Sortable(start, entry);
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
        List<Entry> sorted = unsorted.stream()
                .map(Sortable::of)
                .sorted()
                .map(Sortable::entry)
                .toList();
        int each = Math.max(MIN_LANE_ENTRIES, sorted.size() / MAX_LANES + 1);
        List<CompletableFuture<Boolean>> lanes = new ArrayList<>();
        for (int to = sorted.size(); to > 0; to -= each) {
            Backfill lane = new Backfill(index, sorted.subList(Math.max(0, to - each), to));
            // In a new index all begin at the first leaf, and one step takes a lane away from that. So the highest
            // starts first.
            index.tree.await(lane.step());
            lanes.add(lane.ended);
        }
        index.tree.await(Parts.all(lanes.stream()));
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
        return fillFrom(tx, done, end, MAX_LEAVES);
    }

    private CompletableFuture<Integer> fillFrom(TypedTransaction tx, int from, int end, int leavesLeft) {
        if (from == end || leavesLeft == 0) return completedFuture(from);
        return tree.route(new Source(tx), entries.get(from).key()).thenCompose(route -> {
            int to = firstNotBelow(Keys.lowered(route.high()), from + 1, end);
            tried = to - done;
            // If the way was out of date, the next step comes back for what this leaf did not cover.
            return fill(tx, from, to)
                    .thenCombine(fillFrom(tx, to, end, leavesLeft - 1), (here, later) -> here < to ? here : later);
        });
    }

    private CompletableFuture<Integer> fill(TypedTransaction tx, int from, int to) {
        TreeChanges changes = TreeChanges.of(index, tx);
        if (to - from <= MAX_LOOKED_UP)
            return Parts.all(entries.subList(from, to).stream().map(entry -> putIfAbsent(changes, entry)))
                    .thenApply(all -> to);
        return tree.read(new Source(tx), entries.get(from).key(), null).thenApply(leaf -> {
            int covered = firstNotBelow(leaf.high(), from + 1, to);
            if (leaf.tag() != Indexes.BUILDING) return covered;
            byte[][] taken = new byte[leaf.size()][];
            Arrays.setAll(taken, leaf::key);
            changes.insertAll(
                    leaf,
                    entries.subList(from, covered).stream()
                            .filter(entry -> Arrays.binarySearch(taken, entry.key(), Keys.ORDER) < 0));
            return covered;
        });
    }

    private static CompletableFuture<Void> putIfAbsent(TreeChanges changes, Entry entry) {
        return changes.lookUp(entry.key(), null).thenAccept(found -> {
            if (found.tag() == Indexes.BUILDING && found.value() == null) changes.put(entry.key(), entry.value());
        });
    }

    private int firstNotBelow(byte[] fence, int from, int end) {
        int at = from;
        while (at < end && Keys.isBelow(entries.get(at).key(), fence)) at++;
        return at;
    }
}
