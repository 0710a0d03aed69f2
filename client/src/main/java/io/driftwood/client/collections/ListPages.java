package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.LostException;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.Limit;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Finds a list's pages, and makes them when they are first needed. As with the blocks of an inode, a short list needs no
 * branches. A link never changes once it is set, so the program keeps each one that it has seen. Only one to a lost part at the end is
 * replaced, and that is never kept.
 *
 * <pre>
 * header -> page 0
 *        -> a branch -> pages 1 to 1,023
 *        -> a branch -> 1,023 branches -> 1,024 pages each
 * </pre>
 */
final class ListPages implements AutoCloseable {
    static final int MAX_PAGES = Limit.LIST_PAGES.max();

    // The header's longs, and a page's.
    static final int PAGE_SIZE = 0;
    static final int INITIAL_SIZE = 1;
    static final int FULL_PAGES = 2;
    static final int USED = 0;

    private static final int HEADER_FIELDS = 3;
    private static final int FAN_OUT = 1024;
    private static final int MIN_FIRST_PAGE = 4;
    private static final Duration MAX_WAIT_FOR_ROOM = Duration.ofSeconds(2);

    final int pageSize;
    final long initialSize;

    // A list shrinks only in a loss, which ends the cluster and so this program. So each of these stays true.
    final AtomicLong knownSize;
    final AtomicInteger fullPages;

    /** The most that this program knows the header's hint to have been given. */
    final AtomicInteger hintedPages;

    private final SingleFlight making;
    private final Driftwood heap;
    private final Scope kept;
    private final Part header;

    /** @param children none, for a page */
    private record Part(Ref ref, AtomicReferenceArray<@Nullable Part> children) {}

    ListPages(Driftwood heap, View header) {
        Parts.expect(header, header.type() == Parts.LIST && hasShape(header), "a list");
        this.heap = heap;
        this.kept = heap.scope();
        this.header = new Part(kept.keep(header.ref()), new AtomicReferenceArray<>(HEADER_FIELDS));
        this.pageSize = (int) header.getLong(PAGE_SIZE);
        this.initialSize = header.getLong(INITIAL_SIZE);
        this.knownSize = new AtomicLong(initialSize);
        this.fullPages = new AtomicInteger((int) header.getLong(FULL_PAGES));
        this.hintedPages = new AtomicInteger(fullPages.get());
        this.making = new SingleFlight(heap);
    }

    private static boolean hasShape(View header) {
        return header.refCount() == HEADER_FIELDS && header.longCount() == FULL_PAGES + 1;
    }

    static Draft header(long size, int pageSize) {
        return Draft.of(Parts.LIST, HEADER_FIELDS, 0, 0).longs(pageSize, size, size / pageSize);
    }

    Ref header() {
        return header.ref;
    }

    int initiallyUsed(int page) {
        return (int) Math.max(0, Math.min(pageSize, initialSize - (long) page * pageSize));
    }

    /** How many fields a page has for so many elements. The first doubles as it fills. */
    int fieldsFor(int page, int used) {
        return page > 0 ? pageSize : Math.min(pageSize, Math.max(MIN_FIRST_PAGE, 2 * Integer.highestOneBit(used)));
    }

    /** For a call that reads. Null if it has not been made, which a transaction then validates. */
    @Nullable
    Ref find(Context caller, int page) {
        return reach(caller, page, false);
    }

    Ref make(@Nullable Context caller, int page) {
        return Objects.requireNonNull(reach(caller, page, true));
    }

    private @Nullable Ref reach(@Nullable Context caller, int page, boolean makes) {
        Part found = page == 0 ? child(caller, header, 0, page, 0, makes) : belowBranch(caller, page, makes);
        if (found == null) return null;
        // A body may close the list before its commit.
        return caller instanceof TypedTransaction tx ? tx.raw().keep(found.ref) : found.ref;
    }

    private @Nullable Part belowBranch(@Nullable Context caller, int page, boolean makes) {
        Part branch = child(caller, header, page < FAN_OUT ? 1 : 2, page, FAN_OUT, makes);
        if (branch != null && page >= FAN_OUT) branch = child(caller, branch, page / FAN_OUT, page, FAN_OUT, makes);
        return branch == null ? null : child(caller, branch, page % FAN_OUT, page, 0, makes);
    }

    /** @param fanOut the child's, which is 0 if it is the page itself */
    private @Nullable Part child(
            @Nullable Context caller, Part parent, int field, int page, int fanOut, boolean makes) {
        Part known = parent.children.get(field);
        if (known != null) return known;
        if (!makes || caller == null) return learnChild(caller, parent, field, page, fanOut, makes);
        // All who append come to a new page together, and each would make one.
        CompletableFuture<Boolean> theirs = making.beginOrJoin(page, new Source(caller).deadline());
        try {
            if (theirs != null) heap.await(theirs);
            Part made = parent.children.get(field);
            return made != null ? made : learnChild(caller, parent, field, page, fanOut, true);
        } finally {
            if (theirs == null) making.end(page, true);
        }
    }

    private @Nullable Part learnChild(
            @Nullable Context caller, Part parent, int field, int page, int fanOut, boolean makes) {
        try (Scope scope = Parts.scopeFor(heap, caller)) {
            Ref found = scope.getRef(parent.ref, field);
            if (found != null) checkNotLost(scope, found);
            if (found == null && makes) found = Parts.reshape(() -> link(scope, parent.ref, field, page, fanOut));
            if (found == null && caller instanceof TypedTransaction tx) {
                found = linkIfThereIsRoom(tx, parent.ref, field, page, fanOut);
                if (found == null) found = follow(tx, parent.ref, field);
            }
            if (found != null && page == 0 && fullPages.get() > 0 && heap.hasHadLoss()) growAgain(scope, found);
            return remember(parent, field, found, fanOut);
        }
    }

    /**
     * For a page that was found to be lost, itself or with its branch. Tells whether a later part is linked, which shows that it was full.
     *
     * @param replaces whether an empty part takes the lost one's place otherwise. That is one step, since others may go by that link
     */
    boolean goesOnAfterLost(Context caller, int page, boolean replaces) {
        try (Scope scope = Parts.scopeFor(heap, caller)) {
            return goesOnAfterLost(scope, page, replaces);
        }
    }

    private boolean goesOnAfterLost(Scope scope, int page, boolean replaces) {
        List<Integer> path =
                page == 0 ? List.of(0) : page < FAN_OUT ? List.of(1, page) : List.of(2, page / FAN_OUT, page % FAN_OUT);
        Ref part = header.ref;
        for (int depth = 0; depth < path.size() && part != null; depth++) {
            View parent = scope.read(part);
            int field = path.get(depth);
            for (int later = field + 1; later < parent.refCount(); later++)
                if (parent.getRef(later) != null) return true;
            Ref child = parent.getRef(field);
            if (child != null && isLost(scope, child)) {
                int fanOut = depth == path.size() - 1 ? 0 : FAN_OUT;
                if (replaces)
                    Parts.reshape(
                            () -> scope.compareAndSetRef(parent.ref(), field, child, makeEmpty(scope, page, fanOut)));
                return false;
            }
            part = child;
        }
        return false;
    }

    private void checkNotLost(Scope scope, Ref part) {
        if (heap.mayBeFromBeforeALoss(part)) scope.getRef(part, 0);
    }

    private boolean isLost(Scope scope, Ref part) {
        try {
            checkNotLost(scope, part);
            return false;
        } catch (LostException lost) {
            return true;
        }
    }

    /** A loss may have undone the first page's growth, and not the header's word that it is full, so no append will grow it. */
    private void growAgain(Scope scope, Ref first) {
        if (scope.read(first).refCount() >= pageSize) return;
        Parts.reshape(() -> {
            scope.grow(first, pageSize, 1, 0);
            return first;
        });
    }

    /** Were the transaction to see that it is missing, and then to write there, its own link would fail its validation. */
    private @Nullable Ref linkIfThereIsRoom(TypedTransaction tx, Ref parent, int field, int page, int fanOut) {
        if (!heap.hasRoom()) return null;
        // A full shard is slow to refuse, and the transaction needs the rest of its time.
        Duration patience = Collections.min(List.of(new Source(tx).deadline().dividedBy(4), MAX_WAIT_FOR_ROOM));
        try (Scope hasty = heap.scope(patience)) {
            return tx.raw().keep(Parts.reshape(() -> link(hasty, parent, field, page, fanOut)));
        } catch (RefusedException | BadArgumentException notNeededToRead) {
            // The second is how an open backup refuses every write.
            return null;
        }
    }

    private @Nullable Ref follow(TypedTransaction tx, Ref parent, int field) {
        View child = heap.await(tx.raw().followAsync(tx.raw().keep(parent), field, ReadPath.NONE));
        return child == null ? null : child.ref();
    }

    /** Whoever loses the race takes the winner's, and leaves its own to the collector. */
    private Ref link(Scope scope, Ref parent, int field, int page, int fanOut) {
        Ref made = makeEmpty(scope, page, fanOut);
        Ref winner = scope.compareAndExchangeRef(parent, field, null, made);
        return winner == null ? made : winner;
    }

    private Ref makeEmpty(Scope scope, int page, int fanOut) {
        Draft empty = fanOut > 0
                ? Draft.of(Parts.LIST_BRANCH, fanOut, 0, 0)
                : Draft.of(Parts.LIST_PAGE, fieldsFor(page, initiallyUsed(page)), 0, 0)
                        .longs(initiallyUsed(page));
        return scope.allocate(Parts.inTurn(heap, (long) header.ref.hashCode() + page), empty);
    }

    private @Nullable Part remember(Part parent, int field, @Nullable Ref child, int fanOut) {
        if (child != null && parent.children.get(field) == null)
            parent.children.compareAndSet(field, null, new Part(kept.keep(child), new AtomicReferenceArray<>(fanOut)));
        return parent.children.get(field);
    }

    /** Learns every link, and returns how many objects the list itself is made of. */
    long findAll() {
        try {
            reach(null, 0, false); // It may have to grow again.
        } catch (LostException leftToItsReaders) {
            // The other pages are still of use.
        }
        return findBelow(header, -1, 0);
    }

    /**
     * @param depth how many branches lie between it and its pages. For the header, that depends on the field
     * @param first the page that its first field leads to
     */
    private long findBelow(Part parent, int depth, int first) {
        long objects = 1;
        try (Scope scope = heap.scope()) {
            View view = scope.read(parent.ref);
            for (int field = 0; field < view.refCount(); field++) {
                int below = parent == header ? field : depth;
                int page = parent == header ? 0 : first + field * (below == 0 ? 1 : FAN_OUT);
                Ref link = view.getRef(field);
                boolean isFullPage = below == 0 && page < fullPages.get();
                if (link != null && !isFullPage && isLost(scope, link)) continue;
                Part child = remember(parent, field, link, below == 0 ? 0 : FAN_OUT);
                if (child != null) objects += below == 0 ? 1 : findBelow(child, below - 1, page);
            }
        }
        return objects;
    }

    @Override
    public void close() {
        kept.close();
    }
}
