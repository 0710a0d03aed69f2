package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.OverloadedException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts a great many entries in a map. One at a time, each would have its leaf rewritten, and every thirtieth would split it.
 *
 * <ol>
 *   <li>The caller's thread encodes as many as fit in a share of its memory, and sorts them as the tree does. That is a <em>run</em>.
 *   <li>It divides the run into <em>chunks</em>, each of which belongs on one shard.
 *   <li>Where several chunks begin in one leaf, it cuts that, so that each has a leaf of its own on the right shard.
 *   <li>Each chunk is then one transaction, which makes its values and its leaves together, each once. Several are in flight, from parts of
 *       the run that are far apart, so that they seldom have the same parent.
 *   <li>Meanwhile the caller's thread gathers the next run.
 * </ol>
 *
 * These are ordinary transactions, so others may use the map all the while, or load it too.
 */
final class MapLoader<V> {
    private static final int MAX_CHUNK_ENTRIES = 960;
    private static final int MAX_CHUNK_BYTES = 128 << 10;

    /** Their keys lie all over each index, so a larger chunk would meet every other. */
    private static final int MAX_INDEXED_CHUNK_ENTRIES = 96;

    /** An overload refuses at once, so each half would be refused too before anything had drained. */
    private static final Duration OVERLOAD_REST = Duration.ofMillis(200);

    private static final int LANES = 16;
    private static final Duration PROGRESS_PERIOD = Duration.ofMillis(250);
    private static final int ENTRIES_BETWEEN_REPORTS = 4096;

    /** What the Java objects of an entry take, besides its key and two copies of its fields. */
    private static final int OVERHEAD_BYTES = 256;

    /** The run before it may still be in memory too. */
    static final long MAX_RUN_BYTES = Runtime.getRuntime().maxMemory() / 6;

    private final Merger merger;
    private final BTree tree;
    private final Driftwood heap;
    private final EntryWrites<V> writer;
    private final Name name;
    private final LongConsumer progress;
    private final boolean hasIndexes;
    private final long maxRunBytes;
    private final AtomicLong saved = new AtomicLong();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private volatile boolean mayHaveSaved;
    private CompletableFuture<Void> running = Pace.DONE;
    private long reported;
    private final List<Item<V>> run = new ArrayList<>();
    private long runBytes;

    /** @param prefix the first bytes of the key after its level, which spares most comparisons a look at the key */
    private record Item<V>(long prefix, EntryWrite<V> write, int bytes) implements Comparable<Item<V>> {
        static <V> Item<V> of(EntryWrite<V> write) {
            byte[] key = write.key();
            return new Item<>(
                    Keys.head(key),
                    write,
                    key.length + Objects.requireNonNull(write.encoded()).sizeBytes());
        }

        @Override
        public int compareTo(Item<V> other) {
            return prefix != other.prefix
                    ? Long.compareUnsigned(prefix, other.prefix)
                    : Keys.ORDER.compare(write.key(), other.write.key());
        }
    }

    /** @param repeats how many entries it leaves out, since later ones have their keys */
    private record Chunk<V>(List<EntryWrite<V>> writes, int repeats) {
        byte[] firstKey() {
            return writes.get(0).key();
        }
    }

    MapLoader(OpenedMap<V> map, Name name, LongConsumer progress, long maxRunBytes) {
        this.maxRunBytes = maxRunBytes;
        this.merger = map.merger();
        this.tree = map.tree();
        this.heap = tree.schema.heap();
        this.writer = map.writer().inTransaction;
        this.hasIndexes = !map.indexes().areNone();
        this.name = name;
        this.progress = progress;
    }

    /** When it returns or throws, it has nothing in flight but what is unknown. */
    long load(Stream<EntryWrite<V>> entries) {
        try {
            entries.sequential().forEachOrdered(this::gather);
            startRun();
            finishRun();
            return saved.get();
        } catch (RuntimeException thrown) {
            failure.compareAndSet(null, thrown);
            heap.await(running);
            throw mayHaveSaved ? Parts.afterSteps("the load", thrown) : thrown;
        }
    }

    private void gather(EntryWrite<V> entry) {
        Item<V> item = Item.of(entry);
        run.add(item);
        runBytes += OVERHEAD_BYTES + 2L * item.bytes;
        if (run.size() % ENTRIES_BETWEEN_REPORTS == 0) report();
        if (runBytes >= maxRunBytes) startRun();
    }

    private void startRun() {
        // The sort is stable, so of two entries with one key the later stays the later.
        run.sort(null);
        List<Chunk<V>> chunks = divide();
        run.clear();
        runBytes = 0;
        finishRun();
        cutFor(chunks);
        running = start(chunks);
    }

    private List<Chunk<V>> divide() {
        int mostEntries = hasIndexes ? MAX_INDEXED_CHUNK_ENTRIES : MAX_CHUNK_ENTRIES;
        Queue<byte[]> borders = new ArrayDeque<>(
                run.size() < BTree.CAPACITY ? List.of() : tree.spread.borders(heap, Keys.FIRST, Keys.END));
        borders.add(Keys.END);
        List<Chunk<V>> chunks = new ArrayList<>();
        for (int next = 0; next < run.size(); ) {
            while (!Keys.isBelow(run.get(next).write.key(), borders.element())) borders.remove();
            List<EntryWrite<V>> writes = new ArrayList<>();
            int first = next;
            for (int bytes = 0; next < run.size() && writes.size() < mostEntries && bytes < MAX_CHUNK_BYTES; next++) {
                Item<V> item = run.get(next);
                if (!Keys.isBelow(item.write.key(), borders.element())) break;
                if (next + 1 < run.size() && item.compareTo(run.get(next + 1)) == 0) continue;
                writes.add(item.write);
                bytes += item.bytes;
            }
            chunks.add(new Chunk<>(writes, next - first - writes.size()));
        }
        return chunks;
    }

    private void cutFor(List<Chunk<V>> chunks) {
        for (int first = 0; first + 1 < chunks.size(); ) {
            try (TypedScope scope = tree.schema.scope()) {
                byte[] key = chunks.get(first).firstKey();
                byte[] high = Keys.lowered(
                        tree.await(tree.route(new Source(scope), key)).high());
                List<byte[]> fences = new ArrayList<>();
                for (int bytes = 0;
                        first + 1 < chunks.size() && fences.size() < MAX_CHUNK_ENTRIES && bytes < MAX_CHUNK_BYTES;
                        first++) {
                    byte[] fence = chunks.get(first + 1).firstKey();
                    if (!Keys.isBelow(fence, high)) break;
                    fences.add(fence);
                    bytes += fence.length;
                }
                if (fences.isEmpty()) first++;
                else Parts.reshape(() -> scope.transact(tx -> cut(tx, key, fences)));
            }
        }
    }

    private boolean cut(TypedTransaction tx, byte[] key, List<byte[]> fences) {
        name.joinIfTransaction(tx);
        TreeNode leaf = tree.await(tree.read(new Source(tx), key, null));
        List<byte[]> inside = fences.stream().filter(leaf::covers).toList();
        if (!inside.isEmpty()) tree.await(TreeChanges.of(merger, tx).cut(leaf, inside));
        return true;
    }

    /** What it gives never fails. A lane that does notes that, which stops the others. */
    private CompletableFuture<Void> start(List<Chunk<V>> chunks) {
        CompletableFuture<?>[] lanes = new CompletableFuture<?>[hasIndexes ? 1 : LANES];
        Arrays.fill(lanes, Pace.DONE);
        for (int i = 0; i < chunks.size(); i++) {
            Chunk<V> chunk = chunks.get(i);
            int lane = (int) ((long) i * lanes.length / chunks.size());
            lanes[lane] = lanes[lane]
                    .thenCompose(done -> save(chunk))
                    .handle((done, thrown) -> thrown != null && failure.compareAndSet(null, Parts.cause(thrown)));
        }
        return CompletableFuture.allOf(lanes);
    }

    private CompletableFuture<Void> save(Chunk<V> chunk) {
        return save(chunk, false);
    }

    /** @param sendsApart whether its value is made beforehand, since a commit has no room for that and the one that it replaces */
    private CompletableFuture<Void> save(Chunk<V> chunk, boolean sendsApart) {
        if (failure.get() != null) return Pace.DONE;
        List<EntryWrite<V>> writes = chunk.writes;
        TypedScope scope = tree.schema.scope();
        AtomicInteger attempts = new AtomicInteger();
        return scope.transactAsync(tx -> {
                    attempts.incrementAndGet();
                    return write(tx, writes, new EntryWrites.Way(sendsApart ? scope.raw() : null, false));
                })
                .handle((done, thrown) -> thrown)
                .thenCompose(thrown -> {
                    scope.close();
                    if (thrown == null || (thrown instanceof DriftwoodException ours && ours.mayHaveTakenEffect()))
                        mayHaveSaved = true;
                    if (thrown == null) {
                        saved.addAndGet((long) writes.size() + chunk.repeats);
                        return Pace.DONE;
                    }
                    if (writes.size() == 1 && !sendsApart && !hasIndexes && SmallerLeaves.wouldHelp(thrown))
                        return save(chunk, true);
                    if (writes.size() == 1 || !mayDoInHalves(thrown, attempts.get() > 1)) return failedFuture(thrown);
                    int half = writes.size() / 2;
                    return (thrown instanceof OverloadedException ? heap.after(OVERLOAD_REST) : Pace.DONE)
                            .thenCompose(rested -> save(new Chunk<>(writes.subList(0, half), 0)))
                            .thenCompose(done -> save(new Chunk<>(writes.subList(half, writes.size()), chunk.repeats)));
                });
    }

    /** It was too large for a request or a queue, or for its deadline among other writers. In an outage, each half would only wait as long again. */
    private static boolean mayDoInHalves(Throwable thrown, boolean hasRunAgain) {
        return thrown instanceof BadArgumentException
                || thrown instanceof OverloadedException
                || (thrown instanceof RefusedException refusal
                        && (hasRunAgain || refusal.hasLostRace())
                        && !(thrown instanceof HeapFullException));
    }

    private CompletableFuture<Boolean> write(TypedTransaction tx, List<EntryWrite<V>> writes, EntryWrites.Way way) {
        name.joinIfTransaction(tx);
        TreeChanges changes = TreeChanges.of(merger, tx);
        changes.keepLeavesWithValues();
        List<byte[]> keys = writes.stream().map(EntryWrite::key).toList();
        return changes.readCrowdedLeaves(keys)
                .thenCompose(done ->
                        writer.make(new Pace(heap, false), tx, writes, way).thenApply(old -> true));
    }

    private void finishRun() {
        while (!running.isDone()) {
            heap.await(CompletableFuture.anyOf(running, heap.after(PROGRESS_PERIOD)));
            report();
        }
        report();
    }

    private void report() {
        long now = saved.get();
        if (now > reported) progress.accept(now);
        reported = now;
        Throwable thrown = failure.get();
        if (thrown != null) new Pace(heap, true).result(failedFuture(thrown));
    }
}
