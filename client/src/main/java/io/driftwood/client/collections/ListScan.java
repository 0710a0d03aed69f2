package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.Fetch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Goes through a list, a page at a time. */
final class ListScan<T> implements AutoCloseable {
    /** In pages. It reads one more ahead for each that it has passed. */
    private static final int MAX_READ_AHEAD = 4;

    /** In elements, each of which may take a transaction. */
    private static final int MAX_VALUES_AT_ONCE = 128;

    private final Driftwood heap;
    private final ListPages pages;
    private final Class<T> type;
    private final ReadPath valuePath;
    private final long size;
    private final Supplier<Source> sources;
    private final Deque<Pending> reading = new ArrayDeque<>();

    /** The page that it is on, and the first field there that it has not passed. */
    private @Nullable Pending page;

    private int field;
    private int passed;
    private long unasked;

    private record Pending(Source source, long first, CompletableFuture<Source.Page> page) {}

    /** @param value gives null if the element has become so since its page was read */
    private record Element(Source source, long index, CompletableFuture<@Nullable View> value) {}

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
        return Batches.stream(this::nextElements, this::await);
    }

    private @Nullable HeapEntry<Long, T> await(Element element) {
        View value = heap.awaitStep(element.value, false);
        return value == null ? null : element.source.entry(element.index, value, type);
    }

    private @Nullable List<Element> nextElements() {
        if (page == null || field >= length(page)) turnPage();
        if (page == null) return null;
        Source.Page read = heap.awaitStep(page.page, false);
        List<Element> elements = new ArrayList<>();
        for (int end = Math.min(length(page), field + MAX_VALUES_AT_ONCE); field < end; field++) {
            if (!read.view().isNull(field)) elements.add(element(page.source, read, field, page.first + field));
        }
        return elements;
    }

    private void turnPage() {
        if (page != null) page.source.release();
        while (unasked < size && reading.size() < Math.max(1, Math.min(passed, MAX_READ_AHEAD))) ask();
        page = reading.poll();
        field = 0;
        passed++;
    }

    private int length(Pending pending) {
        return (int) Math.min(heap.awaitStep(pending.page, false).view().refCount(), size - pending.first);
    }

    private Element element(Source source, Source.Page read, int at, long index) {
        return new Element(
                source,
                index,
                source.currentValue(
                        read,
                        at,
                        valuePath,
                        tx -> tx.raw().followAsync(read.view().ref(), at, valuePath)));
    }

    private void ask() {
        int number = (int) (unasked / pages.pageSize);
        Source source = sources.get();
        Ref found = pages.find(source.context(), number);
        if (found == null) source.release();
        else reading.add(new Pending(source, unasked, source.confirmed(source.readPage(found, valuePath))));
        unasked += pages.pageSize;
    }

    @Override
    public void close() {
        if (page != null) page.source.release();
        while (!reading.isEmpty()) reading.remove().source.release();
    }
}
