package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ReadPath;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedTransaction;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call on many keys of a map. In a scope it goes through them a round at a time, so that it never fills the client's queues. The scope
 * is {@link Parts#forOneCall for that one call}.
 */
record ManyKeys<K, V>(Pace pace, OpenedMap<V> map, Name name) {
    private static final int MAX_ROUND_KEYS = 2048;
    /** Well within what one shard's queue may take, even if the client has many loops. */
    private static final long FULL_ROUND_BYTES =
            Math.min(4 << 20, Runtime.getRuntime().maxMemory() / 512);

    /** Something with its key, which was encoded before the caller could fill the same array for another. */
    record Keyed<T>(byte[] key, T item) {}

    static <K> List<Keyed<K>> keyed(KeyCodec<K> codec, Collection<? extends K> keys) {
        return keys.stream().map(key -> new Keyed<K>(codec.encode(key), key)).toList();
    }

    static <K, V> Stream<Keyed<V>> keyed(
            KeyCodec<K> codec, Stream<? extends Map.Entry<? extends K, ? extends V>> entries, UnaryOperator<V> keep) {
        return entries.map(entry -> new Keyed<>(codec.encode(entry.getKey()), keep.apply(entry.getValue())));
    }

    CompletableFuture<Map<K, V>> getAll(Context context, List<Keyed<K>> keys, ReadPath path) {
        Map<K, V> found = new LinkedHashMap<>();
        return inRounds(
                        keys.stream().map(each -> map.tree().keyFor(each.key)).toList(),
                        key -> key.length,
                        (round, first) -> {
                            if (first > 0 && Parts.isOutOfTime(context))
                                return failedFuture(Parts.outOfTime(first, keys.size()));
                            return pace.afterReading(name.readAsync(
                                            context, () -> map.reader().readAll(pace, context, round, path)))
                                    .thenAccept(values -> {
                                        for (int i = 0; i < values.size(); i++) {
                                            Snapshot<V> value = values.get(i);
                                            if (value != null) found.put(keys.get(first + i).item, value.value());
                                        }
                                    });
                        })
                .thenApply(done -> found);
    }

    CompletableFuture<Void> putAll(Context context, List<Keyed<V>> entries) {
        // Keys that Java tells apart may be one key here, as 1.0 and 1.00 are.
        Map<byte[], EntryWrite<V>> byKey = new TreeMap<>(Keys.ORDER);
        for (Keyed<V> entry : entries) {
            EntryWrite<V> write = toPut(entry);
            byKey.put(write.key(), write);
        }
        List<EntryWrite<V>> writes = List.copyOf(byKey.values());
        name.joinIfTransaction(context);
        if (context instanceof TypedTransaction tx && !writes.isEmpty())
            return map.writer().inTransaction.make(pace, tx, writes).thenRun(() -> {});
        if (!map.indexes().areNone())
            return new PutsInTurn<>(pace, map, name, context, writes, 0, writes.size()).putTheRest();
        return inRounds(writes, ManyKeys::bytesOf, (round, first) -> {
            if (first > 0 && Parts.isOutOfTime(context))
                return failedFuture(Parts.afterSteps("putAll", Parts.outOfTime(first, writes.size())));
            int end = first + round.size();
            var inTurn = new PutsInTurn<>(pace, map, name, context, writes, first, end);
            return pace.after(overfillsALeaf(context, round))
                    .thenCompose(overfills -> overfills ? pace.after(inTurn.putTheRest()) : Pace.DONE)
                    .thenCompose(none -> putSideBySide(context, writes.subList(inTurn.done(), end), inTurn.done() > 0));
        });
    }

    private CompletableFuture<Void> putSideBySide(Context context, List<EntryWrite<V>> writes, boolean followsOthers) {
        return pace.after(
                outcomeOf(writes.stream().map(write -> put(context, write)).toList(), followsOthers));
    }

    /** The keys are in order, so two that are a leaf's capacity apart show it. If the way can't be found, the puts will say why. */
    private CompletableFuture<Boolean> overfillsALeaf(Context context, List<EntryWrite<V>> round) {
        if (round.size() <= BTree.CAPACITY) return completedFuture(false);
        return Parts.all(IntStream.iterate(0, i -> i < round.size(), i -> i + BTree.CAPACITY)
                        .mapToObj(i -> Pace.DONE.thenCompose(now -> map.tree()
                                .route(new Source(context), round.get(i).key()))))
                .thenApply(routes ->
                        routes.stream().map(BranchCache.Route::node).distinct().count() < routes.size())
                .exceptionally(failure -> false);
    }

    long load(Stream<Keyed<V>> entries, LongConsumer progress, long maxRunBytes) {
        return new MapLoader<>(map, name, progress, maxRunBytes).load(entries.map(this::toPut));
    }

    /** It is encoded now, so that a bad entry is found before any is written. */
    private EntryWrite<V> toPut(Keyed<V> entry) {
        EntryWrite.Value<V> value = EntryWrite.Value.of(entry.item);
        Draft encoded = map.tree().schema.encode(value.requireRecord());
        return new EntryWrite<>(map.tree().keyFor(entry.key), EntryWrite.ALWAYS, value, encoded);
    }

    /** It throws nothing, since other puts may be on their way already. */
    private CompletableFuture<?> put(Context context, EntryWrite<V> write) {
        Pace sideBySide = new Pace(pace.heap(), false);
        return Pace.DONE.<@Nullable Handle<V>>thenCompose(now -> name.<@Nullable Handle<V>>writeAsync(
                context, under -> map.writer().write(sideBySide, under, write)));
    }

    private static int bytesOf(EntryWrite<?> write) {
        return write.key().length + Objects.requireNonNull(write.encoded()).sizeBytes();
    }

    /** @param round is given its items, and the place of the first of them */
    private static <T> CompletableFuture<Void> inRounds(
            List<T> items, ToIntFunction<T> size, BiFunction<List<T>, Integer, CompletableFuture<Void>> round) {
        CompletableFuture<Void> earlier = Pace.DONE;
        for (int next = 0; next < items.size(); ) {
            int first = next;
            int most = Math.min(items.size(), first + MAX_ROUND_KEYS);
            for (long bytes = 0; next < most && bytes < FULL_ROUND_BYTES; next++)
                bytes += size.applyAsInt(items.get(next));
            List<T> ofRound = items.subList(first, next);
            earlier = earlier.thenCompose(done -> round.apply(ofRound, first));
        }
        return earlier;
    }

    /** Ends when all the writes have, which each take effect by themselves. It says that nothing has happened only if that is so. */
    private static CompletableFuture<Void> outcomeOf(
            List<? extends CompletableFuture<?>> writes, boolean followsOthers) {
        return CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new)).exceptionallyCompose(wrapped -> {
            Throwable failure = Parts.cause(wrapped);
            boolean hasHadEffect = followsOthers || writes.stream().anyMatch(ManyKeys::mayHaveTakenEffect);
            return failedFuture(
                    hasHadEffect && failure instanceof RuntimeException unchecked
                            ? Parts.afterSteps("putAll", unchecked)
                            : failure);
        });
    }

    private static boolean mayHaveTakenEffect(CompletableFuture<?> write) {
        return write.handle((done, failure) -> failure == null
                        || (Parts.cause(failure) instanceof DriftwoodException ours && ours.mayHaveTakenEffect()))
                .join();
    }
}
