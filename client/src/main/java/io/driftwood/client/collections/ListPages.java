package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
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
 * branches. A link never changes once it is set, so the program keeps each one that it has seen. Those that a salvage has left dead
 * are {@link ListRepair repaired} before that.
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

    /** One more of the header's, which only a list that has been through a salvage has. */
    static final int REPAIRED_IN_ERA = 3;

    static final int FAN_OUT = 1024;

    private static final int HEADER_FIELDS = 3;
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

    /** @param deadline for each request of a repair */
    ListPages(Driftwood heap, View header, Duration deadline) {
        Parts.expect(header, header.type() == Parts.LIST && hasShape(header), "a list");
        long leastSize = ListRepair.ifDue(heap, deadline, header);
        this.heap = heap;
        this.kept = heap.scope();
        this.header = new Part(kept.keep(header.ref()), new AtomicReferenceArray<>(HEADER_FIELDS));
        this.pageSize = (int) header.getLong(PAGE_SIZE);
        this.initialSize = header.getLong(INITIAL_SIZE);
        this.knownSize = new AtomicLong(leastSize);
        this.hintedPages = new AtomicInteger((int) header.getLong(FULL_PAGES));
        this.fullPages = new AtomicInteger(Math.max(hintedPages.get(), (int) (leastSize / pageSize)));
        this.making = new SingleFlight(heap);
    }

    private static boolean hasShape(View header) {
        return header.refCount() == HEADER_FIELDS
                && (header.longCount() == FULL_PAGES + 1 || header.longCount() == REPAIRED_IN_ERA + 1);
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
        return keptBy(caller, findToRead(caller, page));
    }

    /** The list's own handle, for a read, which holds what it reads. */
    @Nullable
    Ref findToRead(Context caller, int page) {
        return reach(caller, page, false);
    }

    Ref make(@Nullable Context caller, int page) {
        return Objects.requireNonNull(keptBy(caller, reach(caller, page, true)));
    }

    private @Nullable Ref reach(@Nullable Context caller, int page, boolean makes) {
        Part found = page == 0 ? child(caller, header, 0, page, 0, makes) : belowBranch(caller, page, makes);
        return found == null ? null : found.ref;
    }

    /** A body may close the list before its commit. */
    private static @Nullable Ref keptBy(@Nullable Context caller, @Nullable Ref page) {
        return page != null && caller instanceof TypedTransaction tx ? tx.raw().keep(page) : page;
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
            if (theirs != null) heap.awaitStep(theirs, false);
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
            if (found == null && makes) found = Parts.reshape(() -> link(scope, parent.ref, field, page, fanOut));
            if (found == null && caller instanceof TypedTransaction tx) {
                found = linkIfThereIsRoom(tx, parent.ref, field, page, fanOut);
                if (found == null) found = follow(tx, parent.ref, field);
            }
            return remember(parent, field, found, fanOut);
        }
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
        View child = tx.raw().await(tx.raw().followAsync(tx.raw().keep(parent), field, ReadPath.NONE));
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
        return scope.allocate(placeOf(heap, header.ref, page), empty);
    }

    static Place placeOf(Driftwood heap, Ref header, int page) {
        return Parts.inTurn(heap, (long) header.hashCode() + page);
    }

    private @Nullable Part remember(Part parent, int field, @Nullable Ref child, int fanOut) {
        if (child != null && parent.children.get(field) == null)
            parent.children.compareAndSet(field, null, new Part(kept.keep(child), new AtomicReferenceArray<>(fanOut)));
        return parent.children.get(field);
    }

    /** Learns every link, and returns how many objects the list itself is made of. */
    long findAll() {
        return findBelow(header, -1);
    }

    /** @param depth how many branches lie between it and its pages. For the header, that depends on the field */
    private long findBelow(Part parent, int depth) {
        long objects = 1;
        try (Scope scope = heap.scope()) {
            View view = scope.read(parent.ref);
            for (int field = 0; field < view.refCount(); field++) {
                int below = parent == header ? field : depth;
                Part child = remember(parent, field, view.getRef(field), below == 0 ? 0 : FAN_OUT);
                if (child != null) objects += below == 0 ? 1 : findBelow(child, below - 1);
            }
        }
        return objects;
    }

    @Override
    public void close() {
        kept.close();
    }
}
