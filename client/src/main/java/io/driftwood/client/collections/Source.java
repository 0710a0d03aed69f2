package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Lookup;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The untyped reads of a scope or a transaction, so that collections can treat the two alike.
 *
 * @param name is checked after each read that a stream gives entries from (B9)
 * @param isOwn whether it is a scope that was opened for one page, and is closed with it
 * @param asOfThen null unless a transaction's reads are to leave out its later changes
 */
record Source(
        Context context,
        Name name,
        boolean isOwn,
        @Nullable BiFunction<Ref, ReadPath, CompletableFuture<View>> asOfThen) {
    private static final Duration LEAST_DEADLINE = Duration.ofMillis(1);

    Source(Context context) {
        this(context, Name.NONE, false, null);
    }

    static Source forOnePage(TypedScope scope, Name name) {
        return new Source(scope, name, true, null);
    }

    /** A stream has the entries of when it was made, however far it has read ahead when its transaction changes them. */
    static Source forStream(Context context, Name name) {
        name.joinIfTransaction(context);
        return new Source(
                context,
                name,
                false,
                context instanceof TypedTransaction tx ? tx.raw().readerAsOfNow() : null);
    }

    /**
     * An object whose references are all values, and perhaps some of those too.
     *
     * @param isSettled whether each of those is known to have been so while the object pointed to it
     */
    record Page(View view, List<@Nullable View> values, boolean isSettled) {
        Page(View view) {
            this(view, Collections.emptyList(), false);
        }

        @Nullable
        View came(int field) {
            return field >= values.size() ? null : values.get(field);
        }
    }

    Ref keep(Ref handle) {
        return context instanceof TypedScope scope
                ? scope.raw().keep(handle)
                : tx().raw().keep(handle);
    }

    CompletableFuture<View> read(Ref object, ReadPath path) {
        if (context instanceof TypedScope scope) return scope.raw().async().read(object, path);
        return asOfThen != null ? asOfThen.apply(object, path) : tx().raw().readAsync(object, path);
    }

    CompletableFuture<Lookup> lookUp(Ref table, byte[] key, @Nullable ReadPath path) {
        if (context instanceof TypedScope scope) return scope.raw().async().lookUp(table, key, path);
        return tx().raw().lookUpAsync(table, key, path);
    }

    /** Unless the path is null, the values come with it, if they fit in one reply. */
    CompletableFuture<Page> readPage(Ref page, @Nullable ReadPath valuePath) {
        if (valuePath == null) return read(page, ReadPath.NONE).thenApply(view -> new Page(view));
        return read(page, ReadPath.each(valuePath))
                .thenApply(view -> new Page(view, view.followEach(), false))
                .thenCompose(this::settle)
                .exceptionallyCompose(failure -> Parts.cause(failure) instanceof BadArgumentException
                        ? readPage(page, null)
                        : CompletableFuture.failedFuture(failure));
    }

    /** For a page that was read alone: reads the values of some of its fields, all at once. */
    CompletableFuture<Page> withValues(Page page, IntPredicate isWanted, ReadPath valuePath) {
        if (!(context instanceof TypedScope scope)) return CompletableFuture.completedFuture(page);
        List<@Nullable View> values = Arrays.asList(new @Nullable View[page.view.refCount()]);
        int[] fields = IntStream.range(0, values.size()).filter(isWanted).toArray();
        return orElse(
                page,
                Parts.all(Arrays.stream(fields).mapToObj(field -> value(page, field, valuePath)))
                        .thenCompose(read -> {
                            for (int i = 0; i < fields.length; i++) values.set(fields[i], read.get(i));
                            return validate(
                                    scope,
                                    new Page(page.view, values, true),
                                    read.stream()
                                            .filter(view -> !view.isImmutable())
                                            .toList());
                        }));
    }

    /** Values on other shards came later than their page (X8). One transaction shows that none has changed, in place of one for each. */
    private CompletableFuture<Page> settle(Page page) {
        if (!(context instanceof TypedScope scope)) return CompletableFuture.completedFuture(page);
        List<View> later = new ArrayList<>(0);
        for (View value : page.values) if (value != null && value.mayHaveChangedSinceFound()) later.add(value);
        return orElse(page, validate(scope, new Page(page.view, page.values, true), later));
    }

    private static CompletableFuture<Page> validate(TypedScope scope, Page page, List<View> values) {
        if (values.isEmpty()) return CompletableFuture.completedFuture(page);
        return scope.transactOnceAsync(tx -> {
            tx.raw().assume(page.view);
            values.forEach(tx.raw()::assume);
            return CompletableFuture.completedFuture(page);
        });
    }

    /** If one of them is busy or lost, or they are too large together, each is left to {@link #currentValue}. */
    private static CompletableFuture<Page> orElse(Page unsettled, CompletableFuture<Page> settled) {
        return settled.exceptionallyCompose(failure -> Parts.cause(failure) instanceof RefusedException
                ? CompletableFuture.failedFuture(failure)
                : CompletableFuture.completedFuture(unsettled));
    }

    /** What a field that is not null points to. It is read now unless it came with its page. */
    CompletableFuture<View> value(Page page, int field, ReadPath valuePath) {
        View came = page.came(field);
        if (came != null) return CompletableFuture.completedFuture(came);
        return read(Objects.requireNonNull(page.view.getRef(field)), valuePath);
    }

    /**
     * The same, in a state that it had while the page pointed to it. Between two requests a transaction may have taken it out and
     * changed it, and looking at the page again proves nothing (X8). So a scope reads such an entry afresh, in a transaction.
     *
     * @param afresh gives null if the entry has gone
     */
    CompletableFuture<@Nullable View> currentValue(
            Page page,
            int field,
            ReadPath valuePath,
            Function<TypedTransaction, CompletableFuture<@Nullable View>> afresh) {
        View came = page.came(field);
        if (came != null && (page.isSettled || !came.mayHaveChangedSinceFound()))
            return CompletableFuture.completedFuture(came);
        return confirmed(value(page, field, valuePath)
                .<@Nullable View>thenCompose(view -> context instanceof TypedScope scope && !view.isImmutable()
                        ? scope.transactAsync(afresh)
                        : CompletableFuture.completedFuture(view)));
    }

    <T extends @Nullable Object> CompletableFuture<T> confirmed(CompletableFuture<T> read) {
        return name.after(context, read);
    }

    <K, V> HeapEntry<K, V> entry(K key, View value, Class<V> type) {
        Snapshot<V> found = context.snapshot(value, type);
        return new HeapEntry<>(key, found.handle(), found.value());
    }

    /** For a read in another scope on its behalf. */
    Duration deadline() {
        if (context instanceof TypedScope scope) return scope.raw().deadline();
        Duration left = tx().raw().timeLeft();
        return left.compareTo(LEAST_DEADLINE) < 0 ? LEAST_DEADLINE : left;
    }

    void release() {
        if (isOwn) ((TypedScope) context).close();
    }

    private TypedTransaction tx() {
        return (TypedTransaction) context;
    }
}
