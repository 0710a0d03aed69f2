package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Batch;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Path;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Utf8;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A map from strings to references. Each call on one key is linearizable. This Java object is one program's way in:
 * share it between threads, and close it.
 *
 * <p>It is a hash trie of buckets. A write is one batch that expects the bucket's version. A full bucket splits in three
 * steps, and any writer that finds it frozen carries on from there:
 *
 * <ol>
 *   <li>Freeze it, so that other writers help instead of getting in the way. Its entries can still be read.
 *   <li>Copy them into sixteen new buckets, spread over the shards.
 *   <li>In one batch, point it at a branch that lists those, and empty it, if it is still frozen as it was copied.
 * </ol>
 *
 * A bucket grows in place, so it also splits early if its shard is full while others are not.
 *
 * <p>Letting go of a value never needs room, so it does not depend on a split: a removal thaws the bucket, and so does a
 * replacement if there is no room to split. The copies are then garbage.
 *
 * <p>Buckets never merge, so a map that has been large keeps its empty buckets.
 */
public final class HeapMap<T> implements AutoCloseable {
    public static final int MAX_KEY_BYTES = Limit.MAP_KEY_BYTES.max();

    private static final int DIGIT_BITS = 4;
    private static final int FAN_OUT = 1 << DIGIT_BITS;
    private static final int MAX_DEPTH = Long.SIZE / DIGIT_BITS;
    private static final int BUCKET_ENTRIES = 64;

    /** Each handle that a program keeps is reported in every cycle. Past these, a lookup reads its way down. */
    private static final int MAX_KEPT_BRANCHES = 4500;

    // A bucket's references are its branch, then its values. Its byte fields are the keys; a null value is a free
    // place.
    private static final int BRANCH = 0;

    /** It counts the bucket's writes, and is complemented while the bucket is frozen. No count comes twice. */
    private static final int VERSION = 0;

    private static final long SPLIT = Long.MIN_VALUE;
    private static final Path WITH_BRANCH = Path.edge(BRANCH);

    private final Driftwood heap;
    private final Class<T> type;
    private final Scope kept;
    private final Ref header;
    private final long seed;
    private final Known top;
    private final AtomicInteger keptBranches = new AtomicInteger();

    /** A bucket that this program knows of, and once that has split, its children. */
    private static final class Known {
        final Ref bucket;
        volatile @Nullable List<Known> children;

        Known(Ref bucket) {
            this.bucket = bucket;
        }
    }

    private record Leaf(View bucket, int depth) {}

    private HeapMap(Driftwood heap, Class<T> type, View header) {
        this.heap = heap;
        this.type = type;
        this.kept = heap.scope();
        this.header = kept.keep(header.ref());
        this.seed = header.getLong(0);
        this.top = new Known(kept.keep(Objects.requireNonNull(header.getRef(0))));
    }

    /** An empty map. Store its {@link #ref} somewhere, or it is garbage once it is closed. */
    public static <T> HeapMap<T> create(Driftwood heap, Class<T> type) {
        try (Scope scope = heap.scope()) {
            Ref bucket = Parts.make(scope, Draft.of(Parts.MAP_BUCKET, 1, 1, 0));
            return open(
                    heap,
                    type,
                    Parts.make(scope, Draft.of(Parts.MAP).refs(bucket).longs(bucket.id())));
        }
    }

    public static <T> HeapMap<T> open(Driftwood heap, Class<T> type, Ref map) {
        try (Scope scope = heap.scope()) {
            return new HeapMap<>(heap, type, Parts.expect(scope.read(map), Parts.MAP, 1, 1, "a map"));
        }
    }

    /** The map itself, to store in a field or a root. The handle lasts until {@link #close}. */
    public Ref ref() {
        return header;
    }

    public @Nullable Handle<T> get(TypedScope scope, String key) {
        byte[] bytes = bytes(key);
        // A scope of its own, or the caller's would hold on to every value in the bucket.
        try (Scope own = heap.scope(scope.raw().deadline())) {
            View bucket = leaf(own, hash(bytes)).bucket;
            int place = find(bucket, bytes);
            return place < 0 ? null : keep(scope, value(bucket, place));
        }
    }

    /** Returns the value that it replaced. */
    public @Nullable Handle<T> put(TypedScope scope, String key, Handle<T> value) {
        return update(scope, key, old -> value.ref());
    }

    /** Returns the value that was there, or null if this one went in. */
    public @Nullable Handle<T> putIfAbsent(TypedScope scope, String key, Handle<T> value) {
        return update(scope, key, old -> old == null ? value.ref() : old);
    }

    public @Nullable Handle<T> remove(TypedScope scope, String key) {
        return update(scope, key, old -> null);
    }

    /** Null, as either value, means that the key is absent. */
    public boolean compareAndSet(
            TypedScope scope, String key, @Nullable Handle<T> expected, @Nullable Handle<T> value) {
        Ref wanted = Handle.refOf(expected);
        try {
            Handle<T> found = update(scope, key, old -> Objects.equals(old, wanted) ? Handle.refOf(value) : old);
            return Objects.equals(found, expected);
        } catch (OutcomeUnknownException e) {
            throw e.map(found -> true); // It writes only if it matched.
        }
    }

    /**
     * Visits the entries in no useful order, a bucket at a time. A key that is there throughout is visited exactly once.
     * Each handle lasts only for its visit.
     */
    public void forEach(BiConsumer<String, Handle<T>> action) {
        visit(top.bucket, action);
    }

    @Override
    public void close() {
        kept.close();
    }

    private void visit(Ref at, BiConsumer<String, Handle<T>> action) {
        try (Scope scope = heap.scope()) {
            View bucket = scope.read(at, WITH_BRANCH);
            View branch = bucket.follow(BRANCH);
            for (int digit = 0; branch != null && digit < FAN_OUT; digit++) visit(child(branch, digit), action);
            for (int place = 0; place < bucket.bytesCount(); place++) {
                Ref value = value(bucket, place);
                if (value != null) action.accept(bucket.getString(place), Handle.of(type, value));
            }
        }
    }

    private @Nullable Handle<T> update(TypedScope scope, String key, UnaryOperator<@Nullable Ref> change) {
        byte[] bytes = bytes(key);
        long hash = hash(bytes);
        for (long deadlineNs = Parts.deadlineNs(scope.raw()); ; Parts.mayTryAgain(deadlineNs)) {
            int shardWithRoom = 0;
            try (Scope own = heap.scope(scope.raw().deadline())) {
                Leaf leaf = leaf(own, hash);
                View bucket = leaf.bucket;
                if (!heap.isRoomOnlyElsewhere(bucket.shard())) shardWithRoom = bucket.shard();
                int place = find(bucket, bytes);
                Ref old = place < 0 ? null : value(bucket, place);
                Ref next = change.apply(old);
                if (Objects.equals(old, next)) return keep(scope, old);
                if (place < 0) place = freePlace(bucket);
                long version = bucket.getLong(VERSION);
                boolean isFull =
                        old == null && leaf.depth < MAX_DEPTH && (place >= BUCKET_ENTRIES || shardWithRoom == 0);
                if (isFull || (version < 0 && next != null)) {
                    try {
                        Parts.reshape(() -> split(own, leaf));
                        continue;
                    } catch (HeapFullException e) {
                        if (isFull) throw e;
                    }
                }
                Ref ref = bucket.ref();
                Batch write = own.batch()
                        .expectLong(ref, VERSION, version)
                        .setLong(ref, VERSION, (version < 0 ? ~version : version) + 1);
                if (old == null) write.grow(ref, place + 2, 1, place + 1);
                if (old == null || next == null) write.setBytes(ref, place, next == null ? new byte[0] : bytes);
                write.setRef(ref, place + 1, next);
                Handle<T> replaced = keep(scope, old);
                Parts.decide(write, replaced);
                return replaced;
            } catch (ConflictException lostTheRace) {
                // Someone else has made progress. Look again.
            } catch (HeapFullException e) {
                // If the shard filled up after the map was last heard, the bucket can still be split.
                if (!heap.isRoomOnlyElsewhere(shardWithRoom)) throw e;
            }
        }
    }

    private void split(Scope scope, Leaf leaf) {
        View bucket = leaf.bucket;
        Ref ref = bucket.ref();
        long version = bucket.getLong(VERSION);
        // Freezing the very version that was read means that what is copied is what was frozen.
        long frozen = version < 0 ? version : ~version;
        if (version != frozen)
            scope.batch()
                    .expectLong(ref, VERSION, version)
                    .setLong(ref, VERSION, frozen)
                    .commit();
        List<CompletableFuture<Ref>> made = new ArrayList<>();
        for (int digit = 0; digit < FAN_OUT; digit++) {
            made.add(Parts.allocate(heap, scope, (long) ref.hashCode() + digit, share(leaf, digit)));
        }
        Ref[] children = made.stream().map(heap::await).toArray(Ref[]::new);
        Batch batch = scope.batch().expectLong(ref, VERSION, frozen).setLong(ref, VERSION, SPLIT);
        Draft branch = Draft.of(Parts.MAP_BRANCH).refs(children);
        boolean isCramped = heap.isRoomOnlyElsewhere(bucket.shard());
        batch.setRef(ref, BRANCH, isCramped ? scope.allocate(branch) : batch.allocate(branch));
        for (int place = 0; place < bucket.bytesCount(); place++) {
            batch.setRef(ref, place + 1, null).setBytes(ref, place, new byte[0]);
        }
        batch.commit();
    }

    /** A new bucket with those of a leaf's entries that have this digit next. */
    private Draft share(Leaf leaf, int digit) {
        List<Integer> places = new ArrayList<>();
        for (int place = 0; place < leaf.bucket.bytesCount(); place++) {
            if (value(leaf.bucket, place) != null && digit(hash(leaf.bucket.getBytes(place)), leaf.depth) == digit)
                places.add(place);
        }
        Draft share = Draft.of(Parts.MAP_BUCKET, 1 + places.size(), 1, places.size());
        for (int i = 0; i < places.size(); i++) {
            share.setRef(1 + i, value(leaf.bucket, places.get(i))).setBytes(i, leaf.bucket.getBytes(places.get(i)));
        }
        return share;
    }

    /** The bucket in which a key belongs, read at an instant when it had not split. */
    private Leaf leaf(Scope scope, long hash) {
        Known known = top;
        for (int depth = 0; ; depth++) {
            List<Known> children = known.children;
            if (children == null) {
                View bucket = scope.read(known.bucket, WITH_BRANCH);
                View branch = bucket.follow(BRANCH);
                if (branch == null) return new Leaf(bucket, depth);
                children = remember(known, branch);
                if (children == null) {
                    known = new Known(child(branch, digit(hash, depth)));
                    continue;
                }
            }
            known = children.get(digit(hash, depth));
        }
    }

    private @Nullable List<Known> remember(Known parent, View branch) {
        synchronized (parent) {
            if (parent.children == null && keptBranches.get() < MAX_KEPT_BRANCHES) {
                keptBranches.incrementAndGet();
                List<Known> children = new ArrayList<>();
                for (int digit = 0; digit < FAN_OUT; digit++) children.add(new Known(kept.keep(child(branch, digit))));
                parent.children = children;
            }
            return parent.children;
        }
    }

    private static Ref child(View branch, int digit) {
        return Objects.requireNonNull(branch.getRef(digit));
    }

    private static @Nullable Ref value(View bucket, int place) {
        return bucket.getRef(place + 1);
    }

    private static int find(View bucket, byte[] key) {
        ByteBuffer wanted = ByteBuffer.wrap(key);
        for (int place = 0; place < bucket.bytesCount(); place++) {
            if (bucket.getId(place + 1) != 0 && bucket.getBuffer(place).equals(wanted)) return place;
        }
        return -1;
    }

    private static int freePlace(View bucket) {
        int place = 0;
        while (place < bucket.bytesCount() && bucket.getId(place + 1) != 0) place++;
        return place;
    }

    private @Nullable Handle<T> keep(TypedScope scope, @Nullable Ref value) {
        return value == null ? null : Handle.of(type, scope.raw().keep(value));
    }

    private static byte[] bytes(String key) {
        byte[] bytes = Utf8.encode(key, BadArgumentException::new);
        if (bytes.length > MAX_KEY_BYTES) throw new BadArgumentException(Limit.MAP_KEY_BYTES.exceededBy(bytes.length));
        return bytes;
    }

    /** Part of the stored format: it can never change. */
    private long hash(byte[] key) {
        long hash = seed ^ key.length;
        for (byte next : key) {
            hash = (hash ^ next & 0xFF) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 29;
        }
        hash *= 0xBF58476D1CE4E5B9L;
        return hash ^ hash >>> 32;
    }

    private static int digit(long hash, int depth) {
        return (int) (hash >>> DIGIT_BITS * depth) & FAN_OUT - 1;
    }
}
