package io.driftwood.client.collections;

import static io.driftwood.client.collections.ListPages.MAX_PAGES;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.Successor;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Utf8;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A list of objects that grows at its end. An element keeps its index for good; set it to null to let it go. This Java
 * object is one program's way in: open it once, share it between threads, and close it.
 *
 * <p>Each call takes a {@link Context}. In a scope, a call on one element is linearizable. In a transaction, every call is a
 * part of it.
 *
 * <p>Its {@link ListPages pages} go round the nodes. {@link ListEnd} says how it grows.
 */
public final class HeapList<T> implements AutoCloseable {
    /** Gives room for 2<sup>30</sup> elements. */
    public static final int DEFAULT_PAGE_SIZE = 1024;

    public static final int MAX_PAGE_SIZE = Limit.LIST_PAGE_ELEMENTS.max();

    private final Schema schema;
    private final Driftwood heap;
    private final Class<T> type;
    private final Reopening<ListPages> opened;
    private final Relearning relearning;
    private final int pageSize;

    private HeapList(Schema schema, @Nullable String name, Class<T> type, Function<TypedScope, Ref> locate) {
        this.schema = schema;
        this.heap = schema.heap();
        this.type = type;
        try (TypedScope scope = schema.scope()) {
            opened = new Reopening<>(schema, name, locate.apply(scope), this::open, ListPages::close);
        }
        relearning = new Relearning(heap, opened::generation, this::findPages);
        pageSize = pages(null).pageSize;
    }

    private ListPages open(TypedScope scope, Ref found) {
        View header = Format2.readHeader(schema, scope, found);
        if (header.type() == Parts.LIST && header.bytesCount() > 0)
            ElementTypes.expect(scope.raw(), header.getString(0), type);
        return new ListPages(heap, header, scope.raw().deadline());
    }

    private ListPages pages(@Nullable Context caller) {
        return opened.get(caller);
    }

    /** The list under a named root, which is made if there is none. Any number of programs may do this at once. */
    public static <T> HeapList<T> open(Schema schema, String name, Class<T> type) {
        // Only a list with a name remembers its type: the others may be many and short.
        Draft empty = ListPages.header(0, DEFAULT_PAGE_SIZE)
                .bytes(Utf8.encode(ElementTypes.nameOf(type), BadArgumentException::new));
        return new HeapList<>(schema, name, type, scope -> Parts.openRoot(scope, name, empty));
    }

    /** A list that was {@link #create created}, by its {@link #ref}. */
    public static <T> HeapList<T> open(Schema schema, Ref list, Class<T> type) {
        return new HeapList<>(schema, null, type, scope -> list);
    }

    /** An empty list with no name. Store its {@link #ref} in a record, or it is garbage once it is closed. */
    public static <T> HeapList<T> create(Schema schema, Class<T> type) {
        return create(schema, type, 0, DEFAULT_PAGE_SIZE);
    }

    /** A list of {@code size} nulls, which many programs can then fill in parallel. It has room for 2<sup>20</sup> pages. */
    public static <T> HeapList<T> create(Schema schema, Class<T> type, long size, int pageSize) {
        if (pageSize < 1 || size < 0)
            throw new BadArgumentException("a list cannot have " + size + " elements in pages of " + pageSize);
        if (pageSize > MAX_PAGE_SIZE) throw new BadArgumentException(Limit.LIST_PAGE_ELEMENTS.exceededBy(pageSize));
        if (size > (long) pageSize * MAX_PAGES)
            throw new BadArgumentException(Limit.LIST_PAGES.exceededBy((size - 1) / pageSize + 1));
        return new HeapList<>(schema, null, type, scope -> Parts.make(scope, ListPages.header(size, pageSize)));
    }

    /** The list itself, to store in a field. The handle lasts until {@link #close}, or an expiry, and keeps even a deleted list alive. */
    public Ref ref() {
        return opened.pin().header();
    }

    public int pageSize() {
        return pageSize;
    }

    public long size(Context caller) {
        Context context = Parts.forOneCall(caller);
        return opened.name.read(
                context,
                () -> context instanceof TypedTransaction tx ? end(tx).size(tx) : learnSize((TypedScope) context));
    }

    /** A copy of an element, or null if that is null. */
    public @Nullable T get(Context context, long index) {
        Snapshot<T> found = read(context, index, Fetch.alone());
        return found == null ? null : found.value();
    }

    /** An element's object. */
    public @Nullable Handle<T> handle(Context caller, long index) {
        Context context = Parts.forOneCall(caller);
        return opened.name.<@Nullable Handle<T>>read(context, () -> handleAt(context, index));
    }

    private @Nullable Handle<T> handleAt(Context context, long index) {
        Ref page = pageOf(context, index);
        if (page == null) return null;
        if (context instanceof TypedScope scope)
            return Handle.ofNullable(type, scope.raw().getRef(page, offset(index)));
        View found = heap.awaitStep(
                ((TypedTransaction) context).raw().followAsync(page, offset(index), ReadPath.NONE), false);
        return found == null ? null : Handle.of(type, found.ref());
    }

    /** Reads an element and what it leads to. Whatever is {@link #pageNear near its page} comes in one request. */
    public @Nullable Snapshot<T> read(Context caller, long index, Fetch<T> fetch) {
        Context context = Parts.forOneCall(caller);
        return opened.name.<@Nullable Snapshot<T>>read(
                context, () -> heap.awaitStep(readAt(context, index, fetch), false));
    }

    /**
     * Blocks if this program has yet to learn of the element, or where its page is. So on the client's loop, {@link #findPages} first.
     * After a rejoin, the first such call on the loop has that done again, and waits for it without blocking.
     */
    public CompletableFuture<@Nullable Snapshot<T>> readAsync(Context caller, long index, Fetch<T> fetch) {
        Context context = Parts.forOneCall(caller);
        if (opened.name.root() != null && relearning.isDueOnLoop())
            return relearning.before(context, () -> readAsync(context, index, fetch));
        opened.name.joinIfTransaction(context);
        // B9: it may be out of bounds only because the list has been deleted.
        if (context instanceof TypedScope && !isInside(context, index))
            opened.name.<@Nullable Ref>read(context, () -> pageOf(context, index));
        return opened.name.<@Nullable Snapshot<T>>after(context, readAt(context, index, fetch));
    }

    private CompletableFuture<@Nullable Snapshot<T>> readAt(Context context, long index, Fetch<T> fetch) {
        checkIndex(context, index);
        Ref page = pages(context).findToRead(context, pageNumber(index));
        if (page == null) return CompletableFuture.completedFuture(null);
        if (context instanceof TypedTransaction tx) return tx.followAsync(page, offset(index), type, fetch);
        TypedScope scope = (TypedScope) context;
        return scope.raw().async().follow(page, offset(index), fetch.path(type)).thenCompose(view -> {
            if (view == null) return CompletableFuture.completedFuture(null);
            if (!view.mayHaveChangedSinceFound()) return scope.snapshotAsync(view, type);
            // Between the two reads a transaction may have taken it out and changed it. Looking again proves nothing
            // (X8).
            return scope.transactAsync(tx -> tx.followAsync(page, offset(index), type, fetch));
        });
    }

    /** In a scope, setting null needs no room. */
    public void set(Context caller, long index, @Nullable Handle<T> element) {
        Context context = Parts.forOneCall(caller);
        write(context, under -> setAt(under, index, element));
    }

    private void write(Context context, Consumer<Context> call) {
        opened.name.<@Nullable Void>write(context, under -> {
            call.accept(under);
            return null;
        });
    }

    private void setAt(Context context, long index, @Nullable Handle<T> element) {
        if (pageOf(context, index) == null && element == null) return;
        Ref page = pages(context).make(context, pageNumber(index));
        if (context instanceof TypedScope scope) scope.raw().setRef(page, offset(index), Handle.refOf(element));
        else Parts.transact(context, tx -> setIn(tx, page, offset(index), element));
    }

    private boolean setIn(TypedTransaction tx, Ref page, int field, @Nullable Handle<T> element) {
        tx.raw().setRef(page, field, Handle.refOf(element));
        return true;
    }

    /**
     * Replaces an element with what a function makes of it, atomically, and returns that. Either may be null, and the function may run more
     * than once. The new element is a new object, which keeps what a newer program had stored in the old, as {@link HeapMap#update} does.
     */
    public @Nullable T update(Context context, long index, UnaryOperator<@Nullable T> change) {
        return Parts.<@Nullable T>transact(context, tx -> {
            Snapshot<T> old = read(tx, index, Fetch.alone());
            T next = change.apply(old == null ? null : old.value());
            if (next == null) {
                set(tx, index, null);
                return null;
            }
            Successor successor = old == null
                    ? Successor.of(schema.encode(next))
                    : tx.encodeInPlaceOf(
                            tx.raw().await(tx.raw().recall(old.handle().ref())), next);
            Place place = Place.near(pages(tx).make(tx, pageNumber(index)));
            set(tx, index, Handle.of(type, tx.raw().create(place, successor.draft())));
            successor.onStored().run();
            return next;
        });
    }

    public boolean compareAndSet(
            Context caller, long index, @Nullable Handle<T> expected, @Nullable Handle<T> element) {
        Context context = Parts.forOneCall(caller);
        return opened.name.write(context, under -> compareAndSetAt(under, index, expected, element));
    }

    private boolean compareAndSetAt(
            Context context, long index, @Nullable Handle<T> expected, @Nullable Handle<T> element) {
        if (context instanceof TypedScope scope) {
            // A page that has not been made holds only nulls, and is made only to store something.
            if (pageOf(scope, index) == null && (expected != null || element == null)) return expected == null;
            Ref page = pages(scope).make(scope, pageNumber(index));
            return scope.raw().compareAndSetRef(page, offset(index), Handle.refOf(expected), Handle.refOf(element));
        }
        return Parts.transact(
                context,
                tx -> Objects.equals(handle(tx, index), expected)
                        && setIn(tx, pages(tx).make(tx, pageNumber(index)), offset(index), element));
    }

    /**
     * Sets elements from an index on. In a scope that is one atomic batch for each page, so a refusal of any but the first
     * is a {@link PartlyDoneException}.
     */
    public void setAll(Context caller, long from, List<Handle<T>> elements) {
        if (!elements.isEmpty()) write(Parts.forOneCall(caller), under -> setFrom(under, from, elements));
    }

    private void setFrom(Context context, long from, List<Handle<T>> elements) {
        checkIndex(context, from);
        checkIndex(context, from + elements.size() - 1);
        if (!(context instanceof TypedScope scope)) {
            Parts.transact(context, tx -> setAllIn(tx, from, elements));
            return;
        }
        for (int done = 0; done < elements.size(); ) {
            int count = Math.min(pageSize - offset(from + done), elements.size() - done);
            UnaryOperator<RuntimeException> meaning =
                    done == 0 ? failure -> failure : failure -> Parts.afterSomeEffect("setAll", failure);
            try {
                if (done > 0 && Parts.isOutOfTime(scope)) throw Parts.outOfTime(done, elements.size());
                setInOnePage(scope, from + done, elements.subList(done, done + count));
            } catch (OutcomeUnknownException e) {
                throw late(e, meaning, done + count == elements.size());
            } catch (RuntimeException e) {
                throw meaning.apply(e);
            }
            done += count;
        }
    }

    /** All that can fail comes first, since a body may catch the error and go on. */
    private boolean setAllIn(TypedTransaction tx, long from, List<Handle<T>> elements) {
        List<Ref> held =
                elements.stream().map(each -> tx.raw().keep(each.ref())).toList();
        List<Ref> pages = IntStream.rangeClosed(pageNumber(from), pageNumber(from + held.size() - 1))
                .mapToObj(number -> pages(tx).make(tx, number))
                .toList();
        for (int i = 0; i < held.size(); i++)
            tx.raw().setRef(pages.get(pageNumber(from + i) - pageNumber(from)), offset(from + i), held.get(i));
        return true;
    }

    private void setInOnePage(TypedScope scope, long from, List<Handle<T>> elements) {
        Ref page = pages(scope).make(scope, pageNumber(from));
        Batch batch = scope.raw().batch();
        for (int i = 0; i < elements.size(); i++)
            batch.setRef(page, offset(from) + i, elements.get(i).ref());
        batch.commit();
    }

    private static OutcomeUnknownException late(
            OutcomeUnknownException page, UnaryOperator<RuntimeException> meaning, boolean isLast) {
        return new OutcomeUnknownException(
                String.valueOf(page.getMessage()), page.outcome().handle((result, thrown) -> {
                    Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
                    if (failure instanceof RuntimeException known) throw meaning.apply(known);
                    if (failure != null) throw new CompletionException(failure);
                    if (isLast) return result;
                    throw new PartlyDoneException(
                            "a page was set too late, and those after it were not, so call setAll again");
                }));
    }

    /**
     * Appends an object and returns its index. To know that, a transaction has to read the size, and so conflicts with any other that
     * appends: see {@link #append}.
     */
    public long add(Context context, Handle<T> element) {
        return addAtEnd(context, EntryWrite.Value.at(Objects.requireNonNull(element)));
    }

    /** The same, for a new object, which is made beside its page. */
    public long add(Context context, T element) {
        return addAtEnd(context, EntryWrite.Value.of(element));
    }

    private long addAtEnd(Context caller, EntryWrite.Value<T> element) {
        Context context = Parts.forOneCall(caller);
        return opened.name.write(
                context,
                under -> under instanceof TypedTransaction tx
                        ? tx.raw().exclusively(() -> end(tx).add(tx, element))
                        : end(under).add((TypedScope) under, element));
    }

    /** As {@link #add}, but the index is chosen at the commit. So transactions that append don't conflict with each other. */
    public void append(Context context, Handle<T> element) {
        appendAtEnd(context, EntryWrite.Value.at(Objects.requireNonNull(element)));
    }

    public void append(Context context, T element) {
        appendAtEnd(context, EntryWrite.Value.of(element));
    }

    private void appendAtEnd(Context context, EntryWrite.Value<T> element) {
        if (!(context instanceof TypedTransaction tx)) {
            addAtEnd(context, element);
            return;
        }
        opened.name.joinIfTransaction(tx);
        tx.raw().exclusively(() -> {
            end(tx).append(tx, element);
            return true;
        });
    }

    private ListEnd<T> end(Context caller) {
        return new ListEnd<>(schema, pages(caller));
    }

    /**
     * The elements that are not null, in order, up to the size that the list has now. They are read as they are needed, and
     * each handle is held until the scope closes: see {@link #forEach}.
     */
    public Stream<HeapEntry<Long, T>> stream(Context context) {
        return Parts.exclusively(context, () -> {
            Source source = Source.forStream(context, opened.name);
            return new ListScan<>(heap, pages(context), type, size(context), () -> source).stream();
        });
    }

    /** As {@link #stream}, for a list of any size, since an element's handles last only for its visit. */
    public void forEach(Consumer<HeapEntry<Long, T>> action) {
        try (TypedScope scope = schema.scope();
                ListScan<T> scan = new ListScan<>(
                        heap, pages(scope), type, size(scope), () -> Source.forOnePage(schema.scope(), opened.name))) {
            scan.stream().forEach(action);
        }
    }

    /** The page that holds an index, made if need be. Allocate an element near it, and one request reads both. */
    public Ref pageNear(long index) {
        if (!isInside(null, index))
            Objects.checkIndex(index, pages(null).knownSize.get());
        return pages(null).make(null, pageNumber(index));
    }

    /** Learns the size, and where every page is, so that no later call has to. Returns how many objects the list itself is made of. */
    public long findPages() {
        try (TypedScope scope = schema.scope()) {
            // First, so that every page below that size is found.
            learnSize(scope);
        }
        return pages(null).findAll();
    }

    @Override
    public void close() {
        opened.close();
    }

    private int pageNumber(long index) {
        return (int) (index / pageSize);
    }

    private int offset(long index) {
        return (int) (index % pageSize);
    }

    /** Null if it has not been made, and so holds only nulls. */
    private @Nullable Ref pageOf(Context context, long index) {
        checkIndex(context, index);
        return pages(context).find(context, pageNumber(index));
    }

    private void checkIndex(Context context, long index) {
        if (!isInside(context, index))
            Objects.checkIndex(
                    index,
                    context instanceof TypedScope ? pages(context).knownSize.get() : size(context));
    }

    private boolean isInside(@Nullable Context caller, long index) {
        if (index >= 0 && index < pages(caller).knownSize.get()) return true;
        try (TypedScope scope = schema.in(Parts.scopeFor(heap, caller))) {
            return index >= 0 && index < learnSize(scope);
        }
    }

    private long learnSize(TypedScope scope) {
        return end(scope).size(scope);
    }
}
