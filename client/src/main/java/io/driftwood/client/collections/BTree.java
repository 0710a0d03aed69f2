package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.Lookup;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.collections.BranchCache.Route;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree in the heap, with fence keys, and one program's way of finding its nodes, as in Minuet and FaRM. Both kinds of
 * map, and each index, are one of these. {@link TreeChanges} changes it, {@link Merger} shrinks it, and {@link Scan} goes
 * through it. {@link Damage} is for when a loss has broken these rules.
 *
 * <ul>
 *   <li>B1. At each level exactly one node covers a key, and its fences say so. So a call goes straight to the node
 *       that the program remembers, and no transaction validates the way there.
 *   <li>B2. Fences change only in a transaction, which changes the parent too, and retires any node that it unlinks.
 *   <li>B3. Who finds a node full only removes from it, and who guesses (B12) stops when it overflows. So however busy a key is, its leaf keeps still for the {@link Splitter}.
 *   <li>B4. The root stays the same object, and its level never falls.
 * </ul>
 */
final class BTree implements AutoCloseable {
    static final int CAPACITY = 64;

    /** A way is only ever wrong because somebody has changed the tree's shape since it was read. */
    private static final int MAX_WRONG_WAYS = 100;

    /** After a loss, a way that is still wrong when the parent has been read again so often may be wrong for good. */
    private static final int SUSPECT_WRONG_WAYS = 3;

    final Schema schema;
    final Ref root;
    final int type;
    final Spread spread;

    /** B7: a search has met one, so another index may have this one's name by now. */
    volatile boolean hasDroppedLeaf;

    private final BranchCache cache = new BranchCache();
    private final AtomicInteger rootLevel = new AtomicInteger();

    BTree(Schema schema, Ref root, int type, Spread spread) {
        this.schema = schema;
        this.root = root;
        this.type = type;
        this.spread = spread;
    }

    static Draft empty(int type) {
        return TreeNode.draft(type, 0, Keys.FIRST, List.of(), Keys.END);
    }

    /** What it has for a key that a {@link KeyCodec} has encoded. */
    byte[] keyFor(byte[] encoded) {
        return spread.inTree(encoded, root);
    }

    /** What an index has at a key that has gone, and can't be taken out yet (B6, B8). No entry has this for its value. */
    Ref tombstone() {
        return root;
    }

    boolean isTombstone(@Nullable Ref value) {
        return value != null && tombstone().equals(value);
    }

    /** Whether it has a few thousand keys at most, as last heard. */
    boolean isSmall() {
        return rootLevel.get() < 2;
    }

    <T> T await(CompletableFuture<T> future) {
        return schema.heap().awaitStep(future, false);
    }

    CompletableFuture<Lookup> lookUp(Source source, byte[] key, @Nullable ReadPath path) {
        return call(source, key, node -> source.lookUp(node, key, path), 0);
    }

    /** Reads the node that covers a key, and unless the path is null, its values. */
    CompletableFuture<TreeNode> read(Source source, byte[] key, @Nullable ReadPath valuePath) {
        Function<Source.Page, TreeNode> check = page -> {
            TreeNode node = TreeNode.of(page);
            if (!node.covers(key)) throw new ConflictException("the node no longer covers the key");
            return node;
        };
        return call(source, key, node -> source.readPage(node, valuePath).thenApply(check), 0)
                .thenCompose(node -> checked(source, key, node));
    }

    /** B10: for a node whose fences are to be believed. It asks nothing of the cluster if they fit the parent as remembered. */
    CompletableFuture<TreeNode> checked(Source source, byte[] key, TreeNode node) {
        if (!mayBeDamaged(node.ref()) || !node.covers(key)) return completedFuture(node);
        return route(source, key).thenCompose(route -> {
            if (node.isWithin(route)) return completedFuture(node);
            return Damage.ruleOut(this, scopeFor(source), key)
                    .thenCompose(sound -> forget(source, key, route.node()))
                    .thenApply(done -> node);
        });
    }

    private boolean mayBeDamaged(Ref node) {
        return schema.heap().hasHadLoss() && !node.equals(root);
    }

    private <T> CompletableFuture<T> call(
            Source source, byte[] key, Function<Ref, CompletableFuture<T>> call, int wrongWays) {
        return route(source, key)
                .thenCompose(route -> call.apply(route.node()).exceptionallyCompose(failure -> {
                    if (!(Parts.cause(failure) instanceof ConflictException)) return failedFuture(failure);
                    if (wrongWays == MAX_WRONG_WAYS)
                        return failedFuture(new RefusedException("the map keeps changing shape"));
                    CompletableFuture<?> sound = wrongWays == SUSPECT_WRONG_WAYS && mayBeDamaged(route.node())
                            ? Damage.ruleOut(this, scopeFor(source), key)
                            : completedFuture(null);
                    return sound.thenCompose(done -> forget(source, key, route.node()))
                            .thenCompose(done -> call(source, key, call, wrongWays + 1));
                }));
    }

    /** The node that probably covers a key. It asks nothing of the cluster if it knows the parent. */
    CompletableFuture<Route> route(Source source, byte[] key) {
        if (key[0] >= rootLevel.get()) {
            byte[] low = Keys.raised(new byte[] {key[0]});
            return completedFuture(new Route(source.keep(root), low, Keys.raised(low)));
        }
        byte[] above = Keys.raised(key);
        Route known = cache.route(source, above);
        if (known != null) return completedFuture(known);
        TypedScope holder = scopeFor(source);
        return completedFuture(new Source(holder))
                .thenCompose(own -> read(own, above, null))
                .whenComplete((parent, failure) -> {
                    if (failure == null) cache.add(holder, parent);
                    else holder.close();
                })
                .thenCompose(parent -> route(source, key));
    }

    /** Whether this program would still send a key to that leaf. */
    boolean leadsTo(byte[] key, Ref leaf) {
        return rootLevel.get() == 0 ? leaf.equals(root) : cache.leadsTo(Keys.raised(key), leaf);
    }

    private CompletableFuture<?> forget(Source source, byte[] key, Ref node) {
        if (node.equals(root)) return readLevel(source);
        cache.forget(Keys.raised(key), node);
        return completedFuture(node);
    }

    CompletableFuture<Integer> readLevel(Source source) {
        TypedScope scope = scopeFor(source);
        return completedFuture(root)
                .thenCompose(node -> scope.raw().async().getBytes(node, 0))
                .thenApply(low -> rootLevel.accumulateAndGet(low[0], Math::max))
                .whenComplete((level, failure) -> scope.close());
    }

    TypedScope scopeFor(Source source) {
        return schema.in(schema.heap().scope(source.deadline()).forOneCall());
    }

    @Override
    public void close() {
        cache.close();
    }
}
