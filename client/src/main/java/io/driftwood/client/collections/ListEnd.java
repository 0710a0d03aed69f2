package io.driftwood.client.collections;

import static io.driftwood.client.collections.ListPages.FULL_PAGES;
import static io.driftwood.client.collections.ListPages.MAX_PAGES;
import static io.driftwood.client.collections.ListPages.USED;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Batch;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Deferred;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Result;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.wire.Limit;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the end of a list, and appends there.
 *
 * <ol>
 *   <li>A page counts the elements that it holds. Appends start only at a page whose predecessors are all full, and full pages stay full.
 *   <li>The page's shard gives each append the next field (X13), so appends don't conflict with each other.
 *   <li>One that finds the page full goes on to the next. The header has a hint of which that is, for a program that is far behind.
 * </ol>
 */
record ListEnd<T>(Schema schema, ListPages pages) {
    /** The first page that is not full, at the instant when it held {@code used}. */
    private record End(int page, int used) {}

    /** How many elements an attempt at a transaction has appended. */
    private static final class Appended implements Deferred {
        int count;

        /** The end that others had committed when it first looked. Nothing validates that. */
        @Nullable
        End seen;

        /** Where its next element goes, once it has read the end as a part of the transaction. */
        @Nullable
        End next;

        /** Others may have filled the page that has its elements, and the end can't then be looked for beyond that. */
        int firstPageToRead(ListPages pages) {
            End own = next != null ? next : seen;
            return own != null ? own.page : pages.fullPages.get();
        }

        @Override
        public CompletableFuture<?> flush() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void committed() {}
    }

    long size(TypedScope scope) {
        long size = indexOf(end(scope));
        learn(size);
        return size;
    }

    long size(TypedTransaction tx) {
        return indexOf(end(tx, appendedBy(tx).firstPageToRead(pages)));
    }

    /** It goes by the end that this program last saw, so as a rule it is one request. */
    long add(TypedScope scope, EntryWrite.Value<T> element) {
        for (boolean isFirstTry = true; ; isFirstTry = false) {
            long size = Math.max(pages.knownSize.get(), (long) pages.fullPages.get() * pages.pageSize);
            End end = new End((int) (size / pages.pageSize), (int) (size % pages.pageSize));
            try {
                return addAt(scope, end, pageAt(scope, end), element);
            } catch (ConflictException pageIsFull) {
                if (Parts.isOutOfTime(scope)) throw Parts.lostRace();
                // The first page may only need to grow.
                if (isFirstTry && end.page > 0) learn(indexOf(new End(end.page + 1, 0)));
                else size(scope);
            }
        }
    }

    /** It reads the end, since it gives the index. So it conflicts with other appends. */
    long add(TypedTransaction tx, EntryWrite.Value<T> element) {
        Appended own = appendedBy(tx);
        End end = own.next;
        if (end == null || end.used == pages.pageSize) end = end(tx, own.firstPageToRead(pages));
        appendAt(tx, end, element);
        own.next = new End(end.page, end.used + 1);
        return indexOf(end);
    }

    /** It validates nothing, unless the transaction's own elements fill the page, and so decide where the next one begins. */
    void append(TypedTransaction tx, EntryWrite.Value<T> element) {
        Appended own = appendedBy(tx);
        if (own.seen == null) own.seen = committedEnd(tx);
        int used = own.seen.used + own.count;
        if (own.next == null && used < pages.pageSize) appendAt(tx, new End(own.seen.page, used), element);
        else add(tx, element);
    }

    private Appended appendedBy(TypedTransaction tx) {
        return tx.raw().deferred(pages.header(), Appended.class, Appended::new);
    }

    private long addAt(TypedScope scope, End end, Ref page, EntryWrite.Value<T> element) {
        Batch batch = scope.raw().batch();
        if (end.page == 0) batch.grow(page, pages.fieldsFor(0, end.used), 1, 0);
        T record = element.record();
        Ref stored = record != null ? batch.allocate(schema.encode(record)) : Handle.refOf(element.handle());
        Result<Long> field = batch.appendRef(page, USED, stored);
        return Parts.decide(batch::commit, () -> {
            long index = indexOf(new End(end.page, field.get().intValue()));
            learn(index + 1);
            return index;
        });
    }

    private void appendAt(TypedTransaction caller, End end, EntryWrite.Value<T> element) {
        Transaction tx = caller.raw();
        Ref page = pageAt(caller, end);
        T record = element.record();
        Ref stored =
                record != null ? tx.create(Place.near(page), schema.encode(record)) : Handle.refOf(element.handle());
        if (end.page == 0) tx.grow(page, pages.fieldsFor(0, end.used), 1, 0);
        tx.appendRef(page, USED, stored);
        appendedBy(caller).count++;
    }

    private Ref pageAt(Context caller, End end) {
        if (end.page == MAX_PAGES) throw new BadArgumentException(Limit.LIST_PAGES.reached());
        int full = pages.fullPages.get();
        if (end.used == 0 && pages.hintedPages.getAndAccumulate(full, Math::max) < full) {
            // Only a hint, and true whenever it lands, so nobody waits for it.
            try (Scope scope = Parts.scopeFor(schema.heap(), caller)) {
                var unused = scope.async().setLong(pages.header(), FULL_PAGES, full);
            }
        }
        return pages.make(caller, end.page);
    }

    private void learn(long size) {
        pages.knownSize.accumulateAndGet(size, Math::max);
        pages.fullPages.accumulateAndGet((int) (size / pages.pageSize), Math::max);
    }

    private End end(TypedScope caller) {
        Scope scope = caller.raw();
        for (int number = pages.fullPages.get(); number < MAX_PAGES; number = pages.fullPages.get()) {
            Ref page = pages.find(caller, number);
            int used = page == null ? pages.initiallyUsed(number) : (int) scope.getLong(page, USED);
            if (used < pages.pageSize) return new End(number, used);
            pages.fullPages.accumulateAndGet(
                    Math.max(number + 1, (int) scope.getLong(pages.header(), FULL_PAGES)), Math::max);
        }
        return new End(MAX_PAGES, 0);
    }

    private End committedEnd(TypedTransaction tx) {
        try (TypedScope scope = schema.in(Parts.scopeFor(schema.heap(), tx))) {
            return end(scope);
        }
    }

    /** Full pages stay full, so only those from the end on need validating, and may have this transaction's own elements. */
    private End end(TypedTransaction tx, int first) {
        for (int number = first; number < MAX_PAGES; number = Math.max(number + 1, committedEnd(tx).page)) {
            Ref page = pages.find(tx, number);
            int used =
                    page == null ? pages.initiallyUsed(number) : (int) tx.raw().getLong(page, USED);
            if (used < pages.pageSize) return new End(number, used);
            // The commit would fail, but a body that throws has only its reads validated, and those hold.
            if (used > pages.pageSize) throw new ConflictException("others have filled the page that it appended to");
        }
        return new End(MAX_PAGES, 0);
    }

    private long indexOf(End end) {
        return (long) end.page * pages.pageSize + end.used;
    }
}
