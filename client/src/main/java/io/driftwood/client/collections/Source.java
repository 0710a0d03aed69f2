package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Followed;
import io.driftwood.client.Lookup;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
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

    /** An object whose references are all values, and perhaps those too. */
    record Page(View view, @Nullable Followed<@Nullable View> values) {
        @Nullable
        View came(int field) {
            return values == null || field >= values.size() ? null : values.get(field);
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
        if (valuePath == null) return read(page, ReadPath.NONE).thenApply(view -> new Page(view, null));
        return read(page, ReadPath.each(valuePath))
                .thenApply(view -> new Page(view, view.followEach()))
                .exceptionallyCompose(failure -> Parts.cause(failure) instanceof BadArgumentException
                        ? readPage(page, null)
                        : CompletableFuture.failedFuture(failure));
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
        if (came != null && !came.mayHaveChangedSinceFound()) return CompletableFuture.completedFuture(came);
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
