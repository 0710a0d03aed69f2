package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.driftwood.client.DamagedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.FreedException;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.TreeNode.Entry;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each shard its share of a map's leaves, and of its indexes'. It is public for tools that have none of a program's classes, and
 * programs use {@link HeapMap#spread}. It stores nothing, so it can be stopped and run again at any time.
 *
 * <ol>
 *   <li>It takes the map's {@link BuildTurn}, since two at once would each move the surplus.
 *   <li>It counts each tree's leaves by shard, from the branches alone. {@link LeafShares} says which are to move.
 *   <li>B2. One transaction copies a leaf with its tag, retires the original, and points the parent at the copy. A migration would not
 *       do, since its forwarder ties an object to where it was made.
 * </ol>
 */
public final class MapSpreader {
    private static final int MAX_MOVES_AT_ONCE = 16;
    private static final int MOVES_BETWEEN_REPORTS = 256;

    // For a glance at a map.
    private static final int MAX_BRANCHES_SAMPLED = 64;
    private static final int MIN_LEAVES_EXPECTED = 16;

    private final Schema schema;
    private final Driftwood heap;
    private final boolean movesMutable;
    private final Consumer<SpreadProgress> progress;
    private final Queue<CompletableFuture<Outcome>> moving = new ArrayDeque<>();
    private final long[] outcomes = new long[Outcome.values().length];
    private long leaves;
    private long surplus;
    private long ended;

    private enum Outcome {
        MOVED,
        MUTABLE,
        PASSED_OVER
    }

    private record Planned(Merger of, LeafShares shares) {}

    /** @param movesMutable whether the caller will make the values anew */
    MapSpreader(Schema schema, boolean movesMutable, Consumer<SpreadProgress> progress) {
        this.schema = schema;
        this.heap = schema.heap();
        this.movesMutable = movesMutable;
        this.progress = progress;
    }

    /** Whether it is a map of today's form. One that was converted becomes that when a program opens it. */
    public static boolean isMap(View header) {
        return header.type() == Parts.MAP && header.refCount() > 0 && header.bytesCount() >= header.refCount();
    }

    /** @param progress is told now and then, on this thread */
    public static SpreadProgress spread(Driftwood heap, Ref map, Consumer<SpreadProgress> progress) {
        return new MapSpreader(Schema.declare(heap), false, progress).run(map);
    }

    /** Whether a map's leaves could move, and these shards have under a quarter of their share. It goes by a sample of the branches. */
    public static boolean isDue(Driftwood heap, Scope scope, View map, Set<Integer> shards, int allShards) {
        List<Ref> level = List.of(Objects.requireNonNull(map.getRef(0)));
        for (boolean areLeaves = false; !areLeaves; ) {
            int step = 1 + level.size() / MAX_BRANCHES_SAMPLED;
            List<CompletableFuture<View>> reads = new ArrayList<>();
            for (int i = 0; i < level.size(); i += step) reads.add(scope.async().read(level.get(i)));
            level = new ArrayList<>();
            areLeaves = true;
            for (View view : heap.await(Parts.all(reads.stream()))) {
                TreeNode node = TreeNode.of(new Source.Page(view));
                if (node.low().length == 0 || node.level() == 0) continue;
                areLeaves = node.level() == 1;
                for (Entry link : node.entries()) level.add(link.value());
            }
        }
        long expected = (long) level.size() * shards.size() / allShards;
        long found =
                level.stream().filter(leaf -> shards.contains(leaf.homeShard())).count();
        if (expected < MIN_LEAVES_EXPECTED || 4 * found >= expected) return false;
        View leaf = scope.read(level.get(level.size() / 2));
        return leaf.refCount() == 0
                || scope.read(Objects.requireNonNull(leaf.getRef(0))).isImmutable();
    }

    SpreadProgress run(Ref header) {
        Parts.reshape(() -> {
            BuildTurn.take(heap, header, now -> true, () -> spreadTrees(header));
            return true;
        });
        return report();
    }

    private void spreadTrees(Ref header) {
        List<Planned> trees = new ArrayList<>();
        try (TypedScope scope = schema.scope()) {
            View view = scope.raw().read(header);
            Parts.expect(view, isMap(view), "a map");
            for (int field : IntStream.range(0, view.refCount()).toArray()) {
                Ref root = view.getRef(field);
                if (root == null) continue;
                // No leaf is split, so the order of the keys means nothing here.
                BTree tree = new BTree(schema, root, field == 0 ? Parts.MAP_NODE : Parts.INDEX_NODE, Spread.IN_RUNS);
                trees.add(new Planned(new Merger(tree), new LeafShares(heap)));
            }
            for (Planned each : trees) {
                forEachLeaf(each.of.tree, link -> each.shares.count(link.value().homeShard()));
                leaves += each.shares.leaves();
                surplus += each.shares.plan();
            }
            report();
            for (Planned each : trees) forEachLeaf(each.of.tree, link -> moveIfSurplus(each, link));
            while (!moving.isEmpty()) awaitOldest();
            // Leaves have been merged since they were counted.
            surplus = ended;
        } finally {
            for (Planned each : trees) each.of.tree.close();
        }
    }

    /** B4: a root stays where it is. The links' keys are of the branches' level. */
    private void forEachLeaf(BTree tree, Consumer<Entry> visitor) {
        byte[] end = Keys.raised(Keys.END);
        for (byte[] next = Keys.raised(Keys.FIRST); Keys.isBelow(next, end); ) {
            try (TypedScope scope = schema.scope()) {
                Source source = new Source(scope);
                if (next.length == 1 && tree.await(tree.readLevel(source)) == 0) return;
                TreeNode branch = tree.await(tree.read(source, next, null));
                for (Entry link : branch.entries()) if (!Keys.isBelow(link.key(), next)) visitor.accept(link);
                next = branch.high();
            }
        }
    }

    private void moveIfSurplus(Planned tree, Entry link) {
        int from = link.value().homeShard();
        int to = tree.shares.destinationFrom(from);
        if (to == from) return;
        if (moving.size() == MAX_MOVES_AT_ONCE) awaitOldest();
        TypedScope scope = schema.scope();
        moving.add(scope.transactAsync(tx -> move(tx, tree.of, Keys.lowered(link.key()), from, to))
                .whenComplete((outcome, failure) -> scope.close())
                .exceptionallyCompose(failure -> concernsOneLeaf(Parts.cause(failure))
                        ? completedFuture(Outcome.PASSED_OVER)
                        : failedFuture(failure)));
    }

    private static boolean concernsOneLeaf(Throwable failure) {
        return failure instanceof FreedException
                || failure instanceof DamagedException
                || (failure instanceof RefusedException refusal && refusal.hasLostRace());
    }

    private CompletableFuture<Outcome> move(TypedTransaction tx, Merger of, byte[] key, int from, int to) {
        return of.tree.read(new Source(tx), key, null).thenCompose(leaf -> {
            if (leaf.ref().homeShard() != from) return completedFuture(Outcome.PASSED_OVER);
            return valueBeside(tx, of.tree, leaf)
                    .thenCompose(value -> value != null && !value.isImmutable()
                            ? completedFuture(Outcome.MUTABLE)
                            : TreeChanges.of(of, tx)
                                    .move(leaf, Place.preferShard(to))
                                    .thenApply(isMoved -> isMoved ? Outcome.MOVED : Outcome.PASSED_OVER));
        });
    }

    /** One stands for all. A mutable value stays where it is for good, and to read it from another shard takes a transaction. */
    private CompletableFuture<@Nullable View> valueBeside(TypedTransaction tx, BTree tree, TreeNode leaf) {
        if (tree.type == Parts.MAP_NODE && !movesMutable)
            for (Entry entry : leaf.entries())
                if (entry.value().homeShard() == leaf.ref().homeShard())
                    return new Source(tx.peek())
                            .read(entry.value(), ReadPath.NONE)
                            .<@Nullable View>thenApply(view -> view);
        return completedFuture(null);
    }

    private void awaitOldest() {
        outcomes[heap.await(moving.remove()).ordinal()]++;
        if (++ended % MOVES_BETWEEN_REPORTS == 0) report();
    }

    private SpreadProgress report() {
        SpreadProgress now = new SpreadProgress(
                leaves,
                surplus,
                outcomes[Outcome.MOVED.ordinal()],
                outcomes[Outcome.MUTABLE.ordinal()],
                outcomes[Outcome.PASSED_OVER.ordinal()],
                0);
        progress.accept(now);
        return now;
    }
}
