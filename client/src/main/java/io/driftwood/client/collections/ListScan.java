package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Goes through a list, a page at a time. */
final class ListScan<T> implements AutoCloseable {
    /** In pages. It reads one more ahead for each that it has passed. */
    private static final int MAX_READ_AHEAD = 4;

    private final Driftwood heap;
    private final ListPages pages;
    private final Class<T> type;
    private final ReadPath valuePath;
    private final long size;
    private final Supplier<Source> sources;
    private final Deque<Pending> reading = new ArrayDeque<>();
    private @Nullable Source current;
    private int passed;
    private long unasked;

    private record Pending(Source source, long first, CompletableFuture<Source.Page> page) {}

    private record Element(Source source, long index, CompletableFuture<View> value) {}

    /** @param sources gives one for each page, which is released when the scan has left that page */
    ListScan(Driftwood heap, ListPages pages, Class<T> type, long size, Supplier<Source> sources) {
        this.heap = heap;
        this.pages = pages;
        this.type = type;
        this.valuePath = Fetch.<T>alone().path(type);
        this.size = size;
        this.sources = sources;
    }

    Stream<HeapEntry<Long, T>> stream() {
        return Stream.iterate(List.<Element>of(), Objects::nonNull, elements -> nextPage())
                .flatMap(List::stream)
                .map(element -> element.source.entry(element.index, heap.await(element.value), type));
    }

    private @Nullable List<Element> nextPage() {
        if (current != null) current.release();
        while (unasked < size && reading.size() < Math.max(1, Math.min(passed, MAX_READ_AHEAD))) ask();
        Pending pending = reading.poll();
        if (pending == null) return null;
        current = pending.source;
        passed++;
        Source.Page page = heap.await(pending.page);
        List<Element> elements = new ArrayList<>();
        for (int at = 0; at < Math.min(page.view().refCount(), size - pending.first); at++) {
            if (!page.view().isNull(at))
                elements.add(new Element(current, pending.first + at, current.value(page, at, valuePath)));
        }
        return elements;
    }

    private void ask() {
        int number = (int) (unasked / pages.pageSize);
        Source source = sources.get();
        // A transaction could not validate a page's absence.
        Ref page = source.context() instanceof TypedScope ? pages.find(number) : pages.make(number);
        if (page == null) source.release();
        else reading.add(new Pending(source, unasked, source.readPage(page, valuePath)));
        unasked += pages.pageSize;
    }

    @Override
    public void close() {
        if (current != null) current.release();
        while (!reading.isEmpty()) reading.remove().source.release();
    }
}
