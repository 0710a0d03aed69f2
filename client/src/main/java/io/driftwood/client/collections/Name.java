package io.driftwood.client.collections;

import io.driftwood.client.ClosedException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.NamedRoot;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a collection was opened by. Each of its calls goes through this.
 *
 * <ul>
 *   <li>B9. A call succeeds only if the root still points to the collection after the call has taken effect. A transaction is one call.
 * </ul>
 *
 * @param root null if it was opened by its reference, and so cannot be deleted
 */
record Name(@Nullable NamedRoot root) {
    static final Name NONE = new Name(null);

    String wordsFor(Object key) {
        return (root == null ? "" : "in the map '" + root.name() + "', ") + "key " + key;
    }

    /** The call must write in the context that it is given. */
    <T extends @Nullable Object> T write(Context context, Function<Context, T> call) {
        NamedRoot toCheck = toCheckIn(context);
        return Parts.<T>blockFor(
                context,
                () -> toCheck == null ? call.apply(context) : ((TypedScope) context).<T>writeUnder(toCheck, call));
    }

    <T extends @Nullable Object> CompletableFuture<T> writeAsync(
            Context context, Function<Context, CompletableFuture<T>> call) {
        NamedRoot toCheck = toCheckIn(context);
        return toCheck == null ? call.apply(context) : ((TypedScope) context).<T>writeUnderAsync(toCheck, call);
    }

    <T extends @Nullable Object> CompletableFuture<T> readAsync(Context context, Supplier<CompletableFuture<T>> call) {
        joinIfTransaction(context);
        return after(context, call.get());
    }

    <T extends @Nullable Object> T read(Context context, Supplier<T> call) {
        NamedRoot toCheck = toCheckIn(context);
        if (toCheck == null) return Parts.<T>blockFor(context, call);
        TypedScope scope = (TypedScope) context;
        T found;
        try {
            found = Parts.<T>blockFor(context, call);
        } catch (RefusedException | ExpiredException | ClosedException | IllegalStateException noAnswer) {
            throw noAnswer;
        } catch (RuntimeException answer) {
            // That an index is out of bounds, say, may be true only of a list that has been deleted.
            scope.raw().checkRoot(toCheck);
            throw answer;
        }
        scope.raw().checkRoot(toCheck);
        return found;
    }

    <T extends @Nullable Object> CompletableFuture<T> after(Context context, CompletableFuture<T> read) {
        if (root == null || !(context instanceof TypedScope scope)) return read;
        NamedRoot toCheck = root;
        return read.thenCompose(found -> scope.raw().async().checkRoot(toCheck).thenApply(none -> found));
    }

    /** A transaction will make the check itself, when it commits. */
    void joinIfTransaction(Context context) {
        if (root != null && context instanceof TypedTransaction tx) tx.raw().dependOn(root);
    }

    private @Nullable NamedRoot toCheckIn(Context context) {
        joinIfTransaction(context);
        return context instanceof TypedScope ? root : null;
    }
}
