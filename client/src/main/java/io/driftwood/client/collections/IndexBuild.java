package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.ConflictException;
import io.driftwood.client.ReadPath;
import io.driftwood.client.collections.TreeNode.Entry;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.TableLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * B6: builds an index while its map is being written to.
 *
 * <ol>
 *   <li>The index begins as one leaf with the tag {@link Indexes#BUILDING}, which its splits pass on.
 *   <li>The build scans the map. It works out each leaf's index entries, and sets the index's bit in that leaf if it is still as it was
 *       read. From then on, whoever writes there keeps the index (B5).
 *   <li>In an index leaf that is being built, a writer expects nothing, and puts a {@link BTree#tombstone} where it would remove a key.
 *   <li>The build sorts many entries at a time, and {@link Backfill} puts each in unless its key is there. A write since step 2 would
 *       have left a value or a tombstone at that key, so an entry that goes in is still right.
 *   <li>Once it has been through the whole map, it clears each index leaf of its tag and its tombstones. Nothing is backfilled
 *       there any more, so a slower build can't bring back what a tombstone kept out.
 * </ol>
 *
 * Each step can be taken again, so any number of programs may build at once, or finish the work of one that has died.
 *
 * @param entriesOf gives the index's entries for a leaf of the map. It runs on the caller's thread, since it may block
 */
record IndexBuild(
        Merger of, ReadPath valuePath, Merger index, long bit, BiFunction<Source, TreeNode, List<Entry>> entriesOf) {
    /** Of the program's memory. The more that is sorted at once, the more entries each rewriting of an index leaf takes in. */
    private static final int MAX_RUN_BYTES = 96 << 20;

    private static final int BYTES_PER_ENTRY = 80;
    private static final int MAX_TAGGED_AT_ONCE = 256;

    private record Tagging(TreeNode leaf, List<Entry> entries, CompletableFuture<?> done) {}

    void run() {
        for (byte[] next = Keys.FIRST; Keys.isBelow(next, Keys.END); ) {
            try (TypedScope scope = of.tree.schema.scope()) {
                List<Entry> run = new ArrayList<>();
                next = gather(scope, next, run);
                Backfill.putAll(index, run);
            }
        }
        Leaves.changeEach(index.tree, this::finish);
    }

    /** Returns the key to go on from. The scope holds the entries' values. */
    private byte[] gather(TypedScope scope, byte[] from, List<Entry> run) {
        Source source = new Source(scope);
        Queue<Tagging> tagging = new ArrayDeque<>();
        byte[] next = from;
        long bytes = 0;
        try (Scan scan =
                new Scan(of, () -> source, new Scan.Bounds(from, Keys.END, false), valuePath, Scan.NO_CHANGES)) {
            for (TreeNode leaf; bytes < MAX_RUN_BYTES && (leaf = scan.nextNode()) != null; next = leaf.high()) {
                List<Entry> entries = entriesOf.apply(source, leaf);
                bytes += (long) BYTES_PER_ENTRY * Math.max(entries.size(), leaf.size());
                for (Entry entry : entries) bytes += entry.key().length;
                tagging.add(new Tagging(leaf, entries, tagIfUnchanged(leaf)));
                if (tagging.size() == MAX_TAGGED_AT_ONCE) collect(scope, tagging.remove(), run);
            }
        }
        while (!tagging.isEmpty()) collect(scope, tagging.remove(), run);
        return next;
    }

    private CompletableFuture<?> tagIfUnchanged(TreeNode leaf) {
        if ((leaf.tag() & bit) != 0) return completedFuture(true);
        TypedScope scope = of.tree.schema.scope();
        return scope.transactOnceAsync(tx -> {
                    tx.raw().assume(leaf.page().view());
                    tag(tx, leaf);
                    return completedFuture(true);
                })
                .whenComplete((done, failure) -> scope.close());
    }

    private void tag(TypedTransaction tx, TreeNode leaf) {
        tx.raw().setLong(leaf.ref(), TableLayout.TAG, leaf.tag() | bit);
    }

    private void collect(TypedScope scope, Tagging tagging, List<Entry> run) {
        try {
            of.tree.await(tagging.done);
            run.addAll(tagging.entries);
        } catch (ConflictException hasChanged) {
            // A transaction takes its turn if it keeps losing, so a busy leaf can't hold the build up for good.
            for (byte[] next = tagging.leaf.low(); Keys.isBelow(next, tagging.leaf.high()); ) {
                byte[] key = next;
                Tagging again = scope.transact(tx -> tagAfresh(tx, key));
                run.addAll(again.entries);
                next = again.leaf.high();
            }
        }
    }

    private Tagging tagAfresh(TypedTransaction tx, byte[] key) {
        TreeNode leaf = of.tree.await(of.tree.read(new Source(tx), key, valuePath));
        tag(tx, leaf);
        return new Tagging(leaf, entriesOf.apply(new Source(tx), leaf), completedFuture(true));
    }

    private void finish(TypedTransaction tx, TreeNode leaf) {
        if (leaf.tag() != Indexes.BUILDING) return;
        long tombstone = index.tree.tombstone().id();
        for (int i = 0; i < leaf.size(); i++) {
            if (leaf.page().view().getId(i) != tombstone) continue;
            List<Entry> live = leaf.entries();
            live.removeIf(entry -> entry.value().id() == tombstone);
            tx.raw().setFields(leaf.ref(), TreeNode.draft(Parts.INDEX_NODE, 0, leaf.low(), live, leaf.high()));
            return;
        }
        tx.raw().setLong(leaf.ref(), TableLayout.TAG, 0);
    }
}
