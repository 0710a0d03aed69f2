package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Batch;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.Limit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A list of references that grows at its end. An element keeps its index for good; set it to null to let it go. Each
 * call on one element is linearizable. This Java object is one program's way in: share it between threads, and close it.
 *
 * <pre>
 * header -> up to 1,024 branches -> 1,024 pages each -> pageSize elements each
 * </pre>
 *
 * Pages go round the nodes, and are made when first needed. A page counts the elements that it holds, so appending is
 * one batch on one shard. Appends start only at a page whose predecessors are all full; the header has a hint of which.
 */
public final class HeapList<T> implements AutoCloseable {
    /** Gives room for 2<sup>30</sup> elements. */
    public static final int DEFAULT_PAGE_SIZE = 1024;

    public static final int MAX_PAGE_SIZE = Limit.LIST_PAGE_ELEMENTS.max();

    private static final int FAN_OUT = 1024;
    private static final int MAX_PAGES = Limit.LIST_PAGES.max();

    // The header's longs, and a page's.
    private static final int PAGE_SIZE = 0;
    private static final int INITIAL_SIZE = 1;
    private static final int FULL_PAGES = 2;
    private static final int USED = 0;

    private final Driftwood heap;
    private final Class<T> type;
    private final Scope kept;
    private final Ref header;
    private final int pageSize;
    private final long initialSize;
    private final AtomicReferenceArray<@Nullable Branch> branches = new AtomicReferenceArray<>(FAN_OUT);

    private volatile long knownSize;

    private record Branch(Ref ref, AtomicReferenceArray<@Nullable Ref> pages) {}

    /** The first page that is not full, at the instant when it held {@code used}. */
    private record End(int page, long used) {}

    private HeapList(Driftwood heap, Class<T> type, View header) {
        this.heap = heap;
        this.type = type;
        this.kept = heap.scope();
        this.header = kept.keep(header.ref());
        this.pageSize = (int) header.getLong(PAGE_SIZE);
        this.initialSize = header.getLong(INITIAL_SIZE);
    }

    /** An empty list. Store its {@link #ref} somewhere, or it is garbage once it is closed. */
    public static <T> HeapList<T> create(Driftwood heap, Class<T> type) {
        return create(heap, type, 0, DEFAULT_PAGE_SIZE);
    }

    /** A list of {@code size} nulls, which many programs can then fill in parallel. It has room for 2<sup>20</sup> pages. */
    public static <T> HeapList<T> create(Driftwood heap, Class<T> type, long size, int pageSize) {
        if (pageSize < 1 || size < 0)
            throw new BadArgumentException("a list cannot have " + size + " elements in pages of " + pageSize);
        if (pageSize > MAX_PAGE_SIZE) throw new BadArgumentException(Limit.LIST_PAGE_ELEMENTS.exceededBy(pageSize));
        if (size > (long) pageSize * MAX_PAGES)
            throw new BadArgumentException(Limit.LIST_PAGES.exceededBy((size - 1) / pageSize + 1));
        try (Scope scope = heap.scope()) {
            Draft header = Draft.of(Parts.LIST, FAN_OUT, 0, 0).longs(pageSize, size, size / pageSize);
            return open(heap, type, Parts.make(scope, header));
        }
    }

    public static <T> HeapList<T> open(Driftwood heap, Class<T> type, Ref list) {
        try (Scope scope = heap.scope()) {
            return new HeapList<>(
                    heap, type, Parts.expect(scope.read(list), Parts.LIST, FAN_OUT, FULL_PAGES + 1, "a list"));
        }
    }

    /** The list itself, to store in a field or a root. The handle lasts until {@link #close}. */
    public Ref ref() {
        return header;
    }

    public int pageSize() {
        return pageSize;
    }

    public long size() {
        try (Scope scope = heap.scope()) {
            End end = end(scope, (int) scope.getLong(header, FULL_PAGES));
            return (long) end.page * pageSize + end.used;
        }
    }

    public @Nullable Handle<T> get(TypedScope scope, long index) {
        Ref page = pageOf(index);
        return page == null ? null : Handle.ofNullable(type, scope.raw().getRef(page, offset(index)));
    }

    /** Reads an element and what it leads to. Whatever is {@link #pageNear near its page} comes in one request. */
    public @Nullable Snapshot<T> read(TypedScope scope, long index, Fetch<T> fetch) {
        return heap.await(readAsync(scope, index, fetch));
    }

    /** Blocks if this program has yet to learn where the page is. So on the client's loop, {@link #findPages} first. */
    public CompletableFuture<@Nullable Snapshot<T>> readAsync(TypedScope scope, long index, Fetch<T> fetch) {
        Ref page = pageOf(index);
        if (page == null) return CompletableFuture.completedFuture(null);
        return scope.raw()
                .async()
                .follow(page, offset(index), fetch.path(type))
                .thenCompose(view ->
                        view == null ? CompletableFuture.completedFuture(null) : scope.snapshotAsync(view, type));
    }

    /** As part of a transaction, which then commits only if this element is still the same. */
    public @Nullable Snapshot<T> read(TypedTransaction tx, long index, Fetch<T> fetch) {
        return tx.raw().await(readAsync(tx, index, fetch));
    }

    /** It blocks as the other does, and to make the page if there is none, since its absence could not be validated. */
    public CompletableFuture<@Nullable Snapshot<T>> readAsync(TypedTransaction tx, long index, Fetch<T> fetch) {
        return tx.raw()
                .followAsync(pageNear(index), offset(index), fetch.path(type))
                .thenApply(view -> view == null ? null : tx.fetched(view, type));
    }

    /** As part of a transaction. */
    public void set(TypedTransaction tx, long index, @Nullable Handle<T> element) {
        tx.raw().setRef(pageNear(index), offset(index), Handle.refOf(element));
    }

    /** Setting null needs no room. */
    public void set(long index, @Nullable Handle<T> element) {
        if (element == null && pageOf(index) == null) return;
        try (Scope scope = heap.scope()) {
            scope.setRef(pageNear(index), offset(index), Handle.refOf(element));
        }
    }

    public boolean compareAndSet(long index, @Nullable Handle<T> expected, @Nullable Handle<T> element) {
        // A page that has not been made holds only nulls, and is made only to store something.
        if ((expected != null || element == null) && pageOf(index) == null) return expected == null;
        try (Scope scope = heap.scope()) {
            return scope.compareAndSetRef(
                    pageNear(index), offset(index), Handle.refOf(expected), Handle.refOf(element));
        }
    }

    /** Sets elements from an index on, in one atomic batch for each page. If it fails, earlier pages may have been set. */
    public void setAll(long from, List<Handle<T>> elements) {
        if (elements.isEmpty()) return;
        checkIndex(from + elements.size() - 1);
        try (Scope scope = heap.scope()) {
            for (int done = 0; done < elements.size(); ) {
                Ref page = pageNear(from + done);
                Batch batch = scope.batch();
                for (int at = offset(from + done); at < pageSize && done < elements.size(); at++) {
                    batch.setRef(page, at, elements.get(done++).ref());
                }
                commitPage(batch, done == elements.size());
            }
        }
    }

    private static void commitPage(Batch batch, boolean last) {
        try {
            batch.commit();
        } catch (OutcomeUnknownException e) {
            if (last) throw e;
            throw e.map(done -> {
                throw new RefusedException("a page was set too late, and those after it were not");
            });
        }
    }

    /** Appends an element and returns its index. Appends contend for the last page: to load a long list, size it first. */
    public long add(Handle<T> element) {
        try (Scope scope = heap.scope()) {
            long deadlineNs = Parts.deadlineNs(scope);
            int hint = (int) scope.getLong(header, FULL_PAGES);
            for (End end = end(scope, hint); end.page < MAX_PAGES; end = end(scope, end.page)) {
                // Only a hint, and true whenever it lands, so nobody waits for it.
                if (end.page > hint) {
                    var unused = scope.async().compareAndSetLong(header, FULL_PAGES, hint, end.page);
                }
                hint = end.page;
                try {
                    return append(scope, end, element);
                } catch (ConflictException lostTheRace) {
                    Parts.mayTryAgain(deadlineNs);
                }
            }
            throw new BadArgumentException(Limit.LIST_PAGES.reached());
        }
    }

    /** Visits the elements that are not null, in order, a page at a time. Each handle lasts only for its visit. */
    public void forEach(BiConsumer<Long, Handle<T>> action) {
        long size = size();
        for (long first = 0; first < size; first += pageSize) {
            Ref page = page((int) (first / pageSize));
            if (page == null) continue;
            try (Scope scope = heap.scope()) {
                View view = scope.read(page);
                for (int at = 0; at < pageSize; at++) {
                    Ref element = view.getRef(at);
                    if (element != null) action.accept(first + at, Handle.of(type, element));
                }
            }
        }
    }

    /** The page that holds an index, made if need be. Allocate an element near it, and one request reads both. */
    public Ref pageNear(long index) {
        checkIndex(index);
        return makePage((int) (index / pageSize));
    }

    /** Learns where every page is, so that no later call has to. Returns how many objects the list itself is made of. */
    public long findPages() {
        long objects = 1;
        try (Scope scope = heap.scope()) {
            View top = scope.read(header);
            for (int number = 0; number < FAN_OUT; number++) {
                Branch branch = top.getId(number) == 0 ? null : branch(number);
                if (branch == null) continue;
                objects++;
                View pages = scope.read(branch.ref);
                for (int at = 0; at < FAN_OUT; at++) {
                    if (remember(branch, at, pages.getRef(at)) != null) objects++;
                }
            }
        }
        return objects;
    }

    @Override
    public void close() {
        kept.close();
    }

    private long append(Scope scope, End end, Handle<T> element) {
        Ref page = makePage(end.page);
        Batch write = scope.batch()
                .expectLong(page, USED, end.used)
                .setRef(page, (int) end.used, element.ref())
                .setLong(page, USED, end.used + 1);
        long index = (long) end.page * pageSize + end.used;
        Parts.decide(write, index);
        return index;
    }

    private End end(Scope scope, int fromPage) {
        for (int number = fromPage; number < MAX_PAGES; number++) {
            Ref page = page(number);
            long used = page == null ? initiallyUsed(number) : scope.getLong(page, USED);
            if (used < pageSize) return new End(number, used);
        }
        return new End(MAX_PAGES, 0);
    }

    private long initiallyUsed(int page) {
        return Math.max(0, Math.min(pageSize, initialSize - (long) page * pageSize));
    }

    private int offset(long index) {
        return (int) (index % pageSize);
    }

    private @Nullable Ref pageOf(long index) {
        checkIndex(index);
        return page((int) (index / pageSize));
    }

    /** A list never shrinks, so an index that was once inside it needs no more checks. */
    private void checkIndex(long index) {
        if (index >= 0 && (index < initialSize || index < knownSize)) return;
        long size = size();
        knownSize = size;
        Objects.checkIndex(index, size);
    }

    private @Nullable Ref page(int number) {
        Branch branch = branch(number / FAN_OUT);
        if (branch == null) return null;
        Ref known = branch.pages.get(number % FAN_OUT);
        if (known != null) return known;
        try (Scope scope = heap.scope()) {
            return remember(branch, number % FAN_OUT, scope.getRef(branch.ref, number % FAN_OUT));
        }
    }

    private @Nullable Ref remember(Branch branch, int at, @Nullable Ref page) {
        if (page != null && branch.pages.get(at) == null) branch.pages.compareAndSet(at, null, kept.keep(page));
        return branch.pages.get(at);
    }

    private @Nullable Branch branch(int number) {
        Branch known = branches.get(number);
        if (known != null) return known;
        try (Scope scope = heap.scope()) {
            Ref ref = scope.getRef(header, number);
            if (ref == null) return null;
            branches.compareAndSet(number, null, new Branch(kept.keep(ref), new AtomicReferenceArray<>(FAN_OUT)));
            return branches.get(number);
        }
    }

    private Ref makePage(int number) {
        while (true) {
            Ref page = page(number);
            if (page != null) return page;
            Parts.reshape(() -> growToward(number));
        }
    }

    /** Whoever loses a race to link in a branch or a page takes the winner's, and leaves its own to the collector. */
    private void growToward(int page) {
        Branch branch = branch(page / FAN_OUT);
        try (Scope scope = heap.scope()) {
            if (branch == null) {
                Draft empty = Draft.of(Parts.LIST_BRANCH, FAN_OUT, 0, 0);
                Ref made = heap.await(Parts.allocate(heap, scope, page / FAN_OUT, empty));
                scope.compareAndSetRef(header, page / FAN_OUT, null, made);
            } else {
                Draft empty = Draft.of(Parts.LIST_PAGE, pageSize, 0, 0).longs(initiallyUsed(page));
                Ref made = heap.await(Parts.allocate(heap, scope, (long) header.hashCode() + page, empty));
                scope.compareAndSetRef(branch.ref, page % FAN_OUT, null, made);
            }
        }
    }
}
