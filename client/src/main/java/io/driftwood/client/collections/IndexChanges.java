package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Deferred;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Lookup;
import io.driftwood.client.Ref;
import io.driftwood.client.TableGuards;
import io.driftwood.client.collections.BranchCache.Route;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.TableLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt at a transaction changes in an index. What each key has now follows from the map, so the body reads nothing there.
 * When it has returned, the keys are looked up all at once, or else their leaves are guessed.
 *
 * <ul>
 *   <li>B12. A guess takes a key's leaf from memory, and commits the guards that a look-up would have left in a sound index: the leaf
 *       covers the key, has no tag, and has the entry that the map implies. So a wrong one is a conflict, and the next attempt looks.
 *   <li>X19. A key that has a new object's handle gets that object's id only then.
 * </ul>
 */
final class IndexChanges implements Deferred {
    /** One wrong guess spoils them all, and so many look-ups take no longer than one. */
    private static final int MAX_GUESSES = 2 * TreeChanges.MAX_SINGLE_WRITES;

    private static final int MAX_LOOK_UPS_AT_ONCE = 2048;
    private static final Comparator<Edit> REMOVALS_FIRST = Comparator.comparing(edit -> edit.value != null);

    private final TypedTransaction tx;
    private final Ref root;
    private final IndexKeys keys;
    private final Supplier<CompletableFuture<Void>> hearOfDrop;
    private final KeyTable<Edit> edits = new KeyTable<>();

    /** If the body has closed the map, the flush goes on with one of its own. */
    private volatile Merger index;

    private volatile boolean rewritesNothing;

    // What the flush has done, for when the attempt has ended.
    private volatile List<Guess> guessed = List.of();
    private volatile @Nullable TreeChanges lookedUp;

    /**
     * @param had what the index has at the key
     * @param mayDiffer whether it may have something else even so, as it may for a mutable value that an earlier release let in
     */
    record Edit(
            byte[] key,
            @Nullable Ref had,
            boolean mayDiffer,
            @Nullable Ref value) implements Scan.OwnChange {
        boolean isChange() {
            return mayDiffer || !Objects.equals(had, value);
        }
    }

    private record Guess(Edit edit, Ref leaf) {}

    private IndexChanges(Indexes.Kept index, TypedTransaction tx, Supplier<CompletableFuture<Void>> hearOfDrop) {
        this.tx = tx;
        this.index = index.merger();
        this.keys = index.keys();
        this.hearOfDrop = hearOfDrop;
        root = tx.raw().keep(index.merger().tree.root);
    }

    static IndexChanges of(Indexes.Kept index, TypedTransaction tx, Supplier<CompletableFuture<Void>> hearOfDrop) {
        IndexChanges changes = tx.raw()
                .deferred(index.merger().tree.root, IndexChanges.class, () -> new IndexChanges(index, tx, hearOfDrop));
        // The body may have closed the map, and opened it again.
        if (!changes.index.tree.root.isHeld()) changes.index = index.merger();
        return changes;
    }

    /** The caller keeps the body's other threads out. */
    void add(Edit edit) {
        Edit first = edits.get(edit.key);
        edits.put(edit.key, first == null ? edit : new Edit(edit.key, first.had, first.mayDiffer, edit.value));
    }

    /** B8. A key that is to go is to stay, with a tombstone. */
    void rewriteNothing() {
        rewritesNothing = true;
    }

    /** As {@link TreeChanges#madeSoFar}. */
    NavigableMap<byte[], Scan.OwnChange> madeSoFar(Scan.Bounds bounds) {
        NavigableMap<byte[], Scan.OwnChange> made = new TreeMap<>(Keys.ORDER);
        for (Edit edit : edits.values()) if (edit.isChange() && bounds.contains(edit.key)) made.put(edit.key, edit);
        return made;
    }

    @Override
    public CompletableFuture<?> flush() {
        List<Edit> all = edits.values();
        all.removeIf(edit -> !edit.isChange());
        if (all.isEmpty()) return Pace.DONE;
        HandleKeys handles = HandleKeys.of(keys.shape().kind());
        if (handles.parts().isEmpty()) return flush(all);
        List<Long> standIns =
                all.stream().flatMap(edit -> handles.standInsIn(edit.key)).toList();
        if (standIns.isEmpty()) return flush(all);
        return tx.raw().keyIds().choose(standIns).thenCompose(finalId -> {
            all.replaceAll(edit -> new Edit(handles.withIds(edit.key, finalId), edit.had, edit.mayDiffer, edit.value));
            return flush(all);
        });
    }

    private CompletableFuture<?> flush(List<Edit> all) {
        BTree tree = index.tree;
        if (tree.root.isHeld()) return all.size() > MAX_GUESSES ? lookUpAndWrite(all) : guessOrLook(all);
        BTree own = new BTree(tree.schema, root, tree.type, tree.spread);
        index = new Merger(own);
        return completedFuture(all).thenCompose(this::lookUpAndWrite).whenComplete((done, failure) -> own.close());
    }

    private CompletableFuture<?> guessOrLook(List<Edit> all) {
        all.sort(REMOVALS_FIRST);
        Source source = new Source(tx);
        List<CompletableFuture<Route>> routes = new ArrayList<>(all.size());
        for (Edit edit : all) routes.add(index.tree.route(source, edit.key));
        return CompletableFuture.allOf(routes.toArray(CompletableFuture[]::new)).thenCompose(known -> {
            List<Guess> guesses = new ArrayList<>(all.size());
            for (int i = 0; i < all.size(); i++)
                guesses.add(new Guess(all.get(i), routes.get(i).join().node()));
            if (!suit(guesses) || !index.guessing.isWorthIt())
                return lookUpAndWrite(all).thenRun(() -> judge(guesses));
            write(guesses);
            return Pace.DONE;
        });
    }

    /** Leaves out what needs more than to change entries in place: a long key overfills no leaf, and a cramped leaf has to move. */
    private boolean suit(List<Guess> guesses) {
        Driftwood heap = index.tree.schema.heap();
        if (rewritesNothing || !tx.raw().tables().mayGuess() || heap.isFromBeforeALoss(root)) return false;
        for (Guess guess : guesses) {
            if (guess.edit.mayDiffer || Splitter.mostEntries(guess.edit.key) == BTree.CAPACITY) return false;
            if (heap.isRoomOnlyElsewhere(guess.leaf.homeShard())) return false;
        }
        return true;
    }

    private void write(List<Guess> guesses) {
        guessed = guesses;
        TableGuards guards = tx.raw().tables();
        for (Guess guess : guesses) {
            guards.assumeEntry(guess.leaf, 0, guess.edit.key, guess.edit.had);
            tx.raw().putEntry(guess.leaf, guess.edit.key, TableLayout.MAX_ENTRIES, guess.edit.value);
        }
    }

    /** Notes whether they would have been right, now that the keys have been looked up. */
    private void judge(List<Guess> guesses) {
        TreeChanges changes = Objects.requireNonNull(lookedUp);
        boolean areRight = true;
        int mostEntries = 0;
        for (Guess guess : guesses) {
            Lookup found = changes.found(guess.edit.key);
            areRight &= found.tag() == 0 && found.table().equals(guess.leaf);
            mostEntries = Math.max(mostEntries, found.entries());
        }
        index.guessing.looked(mostEntries);
        index.guessing.note(areRight);
    }

    private CompletableFuture<Void> lookUpAndWrite(List<Edit> all) {
        TreeChanges changes = new TreeChanges(index, tx);
        lookedUp = changes;
        if (rewritesNothing) changes.changeInPlace();
        all.sort(Comparator.comparing(Edit::key, Keys.ORDER));
        CompletableFuture<?> found = Pace.DONE;
        for (int from = 0; from < all.size(); from += MAX_LOOK_UPS_AT_ONCE) {
            List<Edit> round = all.subList(from, Math.min(all.size(), from + MAX_LOOK_UPS_AT_ONCE));
            found = found.thenCompose(
                    done -> changes.lookUpAll(round.stream().map(Edit::key).toList()));
        }
        return found.thenCompose(done -> {
                    boolean isDropped = false;
                    for (Edit edit : all) isDropped |= !put(changes, edit);
                    return isDropped ? hearOfDrop.get() : Pace.DONE;
                })
                .thenCompose(done -> changes.flush())
                .thenRun(() -> {});
    }

    /** False if its leaf has been dropped, and so takes no more edits. */
    private boolean put(TreeChanges changes, Edit edit) {
        Lookup found = changes.found(edit.key);
        if (found.tag() == Indexes.DROPPED) return false;
        boolean isBeingBuilt = found.tag() == Indexes.BUILDING;
        Ref had = index.tree.isTombstone(found.value()) ? null : found.value();
        if (!isBeingBuilt && !edit.mayDiffer && !Objects.equals(had, edit.had)) throw keys.outOfStep(index.tree);
        // B6. A build may have read the old value, and have yet to put its key in.
        boolean needsTombstone = edit.value == null && (rewritesNothing || isBeingBuilt);
        changes.put(edit.key, needsTombstone ? root : edit.value);
        return true;
    }

    @Override
    public void committed() {
        TreeChanges changes = lookedUp;
        if (changes != null) changes.committed();
        else if (!guessed.isEmpty()) index.guessing.note(true);
    }

    /** As a rule it has lost over something else. If a guess was wrong, and this program has yet to learn so, the next attempt will. */
    @Override
    public void lost() {
        if (!guessed.stream().allMatch(guess -> index.tree.leadsTo(guess.edit.key, guess.leaf)))
            index.guessing.note(false);
    }
}
