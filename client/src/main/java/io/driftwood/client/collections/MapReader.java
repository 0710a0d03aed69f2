package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.ConflictException;
import io.driftwood.client.Lookup;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the entries of a map by their keys. */
final class MapReader<V> {
    private final Merger merger;
    private final Class<V> type;

    MapReader(Merger merger, Class<V> type) {
        this.merger = merger;
        this.type = type;
    }

    CompletableFuture<Lookup> lookUp(Context context, byte[] key, @Nullable ReadPath path) {
        return context instanceof TypedTransaction tx
                ? TreeChanges.of(merger, tx).lookUp(key, path)
                : merger.tree.lookUp(new Source(context), key, path);
    }

    /** X14. On the client's loop the map may have to be opened again first, and nobody else waits for that. */
    static <V> void expect(
            Reopening<OpenedMap<V>> opened, TypedTransaction tx, byte[] key, String part, @Nullable Handle<V> value) {
        Ref expected = value == null ? null : tx.raw().keep(value.ref());
        // They must exist before the flush begins, or it would not go on to them.
        var unused = tx.raw().expectations();
        CompletableFuture<Void> noted = opened.with(tx, parts -> {
            parts.reader().expect(tx, key, part, parts.header(), expected);
            return Pace.DONE;
        });
        if (noted != Pace.DONE) LateCalls.of(tx).addExpectation(noted);
    }

    /** A guard needs the key's leaf and its tag, which only a look-up can give. */
    private void expect(TypedTransaction tx, byte[] encoded, String part, Ref map, @Nullable Ref expected) {
        byte[] key = merger.tree.keyFor(encoded);
        tx.expectReading(
                map,
                part,
                (probe, kept) -> merger.tree
                        .lookUp(new Source(probe), key, null)
                        .thenApply(found -> Objects.equals(found.value(), expected)));
    }

    CompletableFuture<@Nullable Snapshot<V>> read(Pace pace, Context context, byte[] key, ReadPath path) {
        return pace.afterReading(view(context, key, path))
                .<@Nullable Snapshot<V>>thenCompose(value -> decode(pace, context, value));
    }

    /** Gives a value or null for each key. */
    CompletableFuture<List<@Nullable Snapshot<V>>> readAll(
            Pace pace, Context context, List<byte[]> keys, ReadPath path) {
        return pace.afterReading(Parts.<@Nullable View>all(keys.stream().map(key -> view(context, key, path))))
                .thenCompose(values ->
                        Parts.<@Nullable Snapshot<V>>all(values.stream().map(value -> decode(pace, context, value))));
    }

    private CompletableFuture<@Nullable View> view(Context context, byte[] key, ReadPath path) {
        return lookUp(context, key, path).<@Nullable View>thenCompose(found -> {
            View value = found.view();
            // Between the two reads a transaction may have taken it out and changed it, which no reader of the key may
            // see.
            // Looking at the key again proves nothing, since it may have been put back (X8).
            if (value != null && context instanceof TypedScope scope && value.mayHaveChangedSinceFound())
                return validated(scope, key, found, value)
                        .exceptionallyCompose(failure -> Parts.cause(failure) instanceof ConflictException
                                ? scope.<@Nullable View>transactAsync(tx -> view(tx, key, path))
                                : CompletableFuture.failedFuture(failure));
            return completedFuture(value);
        });
    }

    /** A transaction that only shows what has been read to hold at one instant, and so saves reading it again. */
    private static CompletableFuture<@Nullable View> validated(TypedScope scope, byte[] key, Lookup found, View value) {
        return scope.<@Nullable View>transactOnceAsync(tx -> {
            tx.raw().tables().assumeEntry(found.table(), found.tag(), key, found.value());
            value.forEach(tx.raw()::assume);
            return CompletableFuture.<@Nullable View>completedFuture(value);
        });
    }

    private CompletableFuture<@Nullable Snapshot<V>> decode(Pace pace, Context context, @Nullable View value) {
        return value == null
                ? completedFuture(null)
                : pace.snapshot(context, value, type).<@Nullable Snapshot<V>>thenApply(found -> found);
    }
}
