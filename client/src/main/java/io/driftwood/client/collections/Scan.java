package io.driftwood.client.collections;

import io.driftwood.client.Lookup;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.collections.BranchCache.Route;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Goes through some keys of a tree, a leaf at a time. Each leaf's fence says where to go on, so a key that is there
 * throughout is met exactly once, and in a transaction the leaves that are validated cover every phantom.
 */
final class Scan implements AutoCloseable {
    /** It reads one more leaf ahead for each that it has passed, so a short scan wastes little. */
    private static final int MAX_READ_AHEAD = 32;

    /** A transaction has to validate all that it has read. */
    private static final int MAX_READ_AHEAD_IN_TRANSACTION = 16;

    static final NavigableMap<byte[], OwnChange> NO_CHANGES = new TreeMap<>(Keys.ORDER);

    final BTree tree;
    private final Merger merger;
    private final Supplier<Source> sources;
    private final Bounds bounds;
    private final @Nullable ReadPath valuePath;
    private final NavigableMap<byte[], OwnChange> ownChanges;
    private final Deque<Pending> reading = new ArrayDeque<>();
    private @Nullable Source current;
    private int passed;
    private boolean wasEmpty;
    private int mostAhead = MAX_READ_AHEAD;

    /** The first key that it has not passed, and the first for which it has not asked. */
    private byte[] next;

    private byte[] unasked;
    private Bounds rest;

    /** From the first key, up to but not including the second. */
    record Bounds(byte[] from, byte[] to, boolean isDescending) {
        static final Bounds ALL = new Bounds(Keys.FIRST, Keys.END, false);

        boolean contains(byte[] key) {
            return !Keys.isBelow(key, from) && Keys.isBelow(key, to);
        }
    }

    /** @param value null unless values were asked for */
    record Item(Source source, byte[] key, @Nullable View value) {}

    /** @param value gives null if the key has gone since its leaf was read */
    record Asked(Source source, byte[] key, @Nullable CompletableFuture<@Nullable View> value) {}

    /** What the scan's transaction has done to a key. */
    interface OwnChange {
        byte[] key();

        /** Null if it has removed it. */
        @Nullable
        Ref value();
    }

    private record Pending(Source source, CompletableFuture<TreeNode> leaf) {}

    /**
     * @param sources gives one for each leaf, which is released when the scan has left that leaf
     * @param valuePath null to read only keys
     */
    Scan(
            Merger of,
            Supplier<Source> sources,
            Bounds bounds,
            @Nullable ReadPath valuePath,
            NavigableMap<byte[], OwnChange> ownChanges) {
        this.tree = of.tree;
        this.merger = of;
        this.sources = sources;
        this.bounds = bounds;
        this.valuePath = valuePath;
        this.ownChanges = ownChanges;
        next = bounds.isDescending ? Keys.before(bounds.to) : bounds.from;
        unasked = next;
        rest = bounds;
    }

    /** @param decode may read too */
    <R> Stream<R> stream(Function<Item, R> decode) {
        return stream(() -> nextLeaf(), decode);
    }

    /** It is one of so many, which have twice one's reading ahead between them. */
    Scan beside(int scans) {
        mostAhead = 2 * MAX_READ_AHEAD / scans;
        return this;
    }

    <R> Stream<R> stream(Supplier<@Nullable List<Asked>> leaves, Function<Item, R> decode) {
        return Batches.stream(leaves, asked -> {
            Item item = await(asked);
            return item == null ? null : decode.apply(item);
        });
    }

    @Nullable
    Item await(Asked asked) {
        if (asked.value == null) return new Item(asked.source, asked.key, null);
        View value = tree.await(asked.value);
        return value == null ? null : new Item(asked.source, asked.key, value);
    }

    @Nullable
    List<Asked> nextLeaf() {
        byte[] start = next;
        TreeNode leaf = nextNode();
        return leaf == null ? null : items(Objects.requireNonNull(current), leaf, start);
    }

    /** The next leaf itself, which may have keys that were passed already. */
    @Nullable
    TreeNode nextNode() {
        if (current != null) current.release();
        while (bounds.contains(next)) {
            readAhead();
            Pending pending = reading.remove();
            current = pending.source;
            TreeNode leaf = tree.await(pending.leaf);
            if (leaf.covers(next)) {
                checkIsWhole(leaf);
                // One alone does no harm, and may be all that the tree has.
                if (leaf.size() == 0 && wasEmpty) reportEmpty(current.context(), next);
                wasEmpty = leaf.size() == 0;
                passed++;
                next = beyond(leaf.low(), leaf.high());
                rest = bounds.isDescending
                        ? new Bounds(bounds.from, leaf.low(), true)
                        : new Bounds(leaf.high(), bounds.to, false);
                return leaf;
            }
            close();
        }
        return null;
    }

    private void reportEmpty(Context reader, byte[] key) {
        if (reader instanceof TypedTransaction tx) EmptyLeaves.of(tx).add(merger, key);
        else merger.mergeSoon(key);
    }

    private void checkIsWhole(TreeNode leaf) {
        if (isDropped(leaf)) throw new DeclarationException("the index has been dropped");
        // Only an index that is ready is searched, so a loss has taken this leaf back to when it lacked entries.
        if (tree.type == Parts.INDEX_NODE && leaf.tag() == Indexes.BUILDING)
            throw Damage.found("this index of the map");
    }

    /** The keys that it has not passed. */
    Bounds rest() {
        return rest;
    }

    void readAhead() {
        if (!bounds.contains(next)) return;
        while (reading.isEmpty() || (reading.size() < Math.min(passed, mostAhead) && bounds.contains(unasked))) ask();
    }

    /** Reads the first leaf now, which the stream then starts with. */
    boolean beginsAtDroppedLeaf() {
        if (!bounds.contains(next)) return false;
        ask();
        return isDropped(tree.await(reading.element().leaf));
    }

    private boolean isDropped(TreeNode leaf) {
        boolean isDropped = tree.type == Parts.INDEX_NODE && leaf.tag() == Indexes.DROPPED;
        if (isDropped) tree.hasDroppedLeaf = true;
        return isDropped;
    }

    /** It guesses where the leaf ends, so that it can ask for another before this one has come. */
    private void ask() {
        byte[] key = reading.isEmpty() ? next : unasked;
        Source source = sources.get();
        try {
            Route route = tree.await(tree.route(source, key));
            byte[] low = Keys.lowered(route.low());
            byte[] high = Keys.lowered(route.high());
            if (source.context() instanceof TypedTransaction)
                mostAhead = Math.min(mostAhead, MAX_READ_AHEAD_IN_TRANSACTION);
            reading.add(new Pending(source, source.confirmed(read(source, key, low, high))));
            unasked = beyond(low, high);
        } catch (RuntimeException e) {
            source.release();
            throw e;
        }
    }

    private CompletableFuture<TreeNode> read(Source source, byte[] key, byte[] low, byte[] high) {
        ReadPath path = valuePath;
        if (path == null || readsAllValues(source, low, high)) return tree.read(source, key, path);
        return tree.read(source, key, null)
                .thenCompose(leaf -> source.withValues(leaf.page(), entry -> bounds.contains(leaf.key(entry)), path)
                        .thenApply(TreeNode::of));
    }

    /**
     * A map's values lie beside their leaf, so all of them cost one request, and some cost one each. But a transaction would have to
     * validate those that it does not want, and after a loss one of them may be gone.
     */
    private boolean readsAllValues(Source source, byte[] low, byte[] high) {
        boolean wantsFirst = !Keys.isBelow(low, bounds.from);
        boolean wantsLast = !Keys.isBelow(bounds.to, high);
        boolean mayReadMore = tree.type == Parts.MAP_NODE
                && source.context() instanceof TypedScope
                && !tree.schema.heap().hasHadLoss();
        return mayReadMore ? wantsFirst || wantsLast : wantsFirst && wantsLast;
    }

    private byte[] beyond(byte[] low, byte[] high) {
        return bounds.isDescending ? Keys.before(low) : high;
    }

    private List<Asked> items(Source source, TreeNode leaf, byte[] start) {
        List<Asked> items = new ArrayList<>(leaf.size());
        for (int i = 0; i < leaf.size(); i++) {
            byte[] key = leaf.key(i);
            if (isWanted(key, start) && !ownChanges.containsKey(key) && !isTombstone(leaf, i))
                items.add(new Asked(source, key, value(source, leaf, i, key)));
        }
        for (OwnChange own : ownChanges.subMap(leaf.low(), leaf.high()).values()) {
            if (own.value() != null && isWanted(own.key(), start))
                items.add(new Asked(source, own.key(), valuePath == null ? null : source.read(own.value(), valuePath)));
        }
        if (!ownChanges.isEmpty()) items.sort((a, b) -> Keys.ORDER.compare(a.key, b.key));
        if (bounds.isDescending) Collections.reverse(items);
        return items;
    }

    /** B8. */
    private boolean isTombstone(TreeNode leaf, int entry) {
        return tree.type == Parts.INDEX_NODE
                && leaf.page().view().getId(entry) == tree.tombstone().id();
    }

    private @Nullable CompletableFuture<@Nullable View> value(Source source, TreeNode leaf, int entry, byte[] key) {
        ReadPath path = valuePath;
        if (path == null) return null;
        return source.currentValue(
                leaf.page(),
                entry,
                path,
                tx -> tree.lookUp(new Source(tx), key, path).thenApply(Lookup::view));
    }

    /** A leaf that has merged with the last one has keys that were passed already. */
    private boolean isWanted(byte[] key, byte[] start) {
        return bounds.contains(key) && !(bounds.isDescending ? Keys.isBelow(start, key) : Keys.isBelow(key, start));
    }

    @Override
    public void close() {
        if (current != null) current.release();
        while (!reading.isEmpty()) reading.remove().source.release();
    }
}
