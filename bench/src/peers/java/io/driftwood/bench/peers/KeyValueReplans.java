package io.driftwood.bench.peers;

import static io.driftwood.bench.peers.KeyValueStore.PARTITIONS;
import static io.driftwood.bench.peers.KeyValueStore.partition;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.Zipf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The replan, for a store that has neither references nor a collector. A wrong answer fails its future.
 *
 * <ol>
 *   <li>Read the order, which holds its plan's six keys and a version.
 *   <li>Read and check the six objects. If one has gone, another replan has won, so begin again.
 *   <li>Store the new objects that belong on other partitions, so that no order points to what a backup lacks.
 *   <li>Store the rest, and swap the order, in one batch. The replan's time ends here.
 *   <li>Delete the old plan, or the new one if the swap lost.
 * </ol>
 */
final class KeyValueReplans {
    private static final int PLAN_OBJECTS = FreightWorkload.OBJECTS_PER_ORDER - 1;
    private static final int OBJECT_BYTES = 64;
    private static final int LOAD_BATCH = 250;
    private static final int LOADERS = 8;

    private final BatchingClient client;
    private final int orders;
    private final Zipf popularity;
    private final AtomicLong lastId;
    private final AtomicLong deleting = new AtomicLong();

    /** An order, whose stamp is its version, or an object of a plan, whose stamp is its own key. */
    private record Value(long[] plan, long stamp, long order) {
        static Value of(byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes);
            long[] plan = new long[PLAN_OBJECTS];
            Arrays.setAll(plan, _ -> in.getLong());
            return new Value(plan, in.getLong(), in.getLong());
        }

        byte[] bytes() {
            ByteBuffer out = ByteBuffer.allocate(OBJECT_BYTES);
            for (long key : plan) out.putLong(key);
            return out.putLong(stamp).putLong(order).array();
        }
    }

    KeyValueReplans(BatchingClient client, int orders, double zipf) {
        this.client = client;
        this.orders = orders;
        popularity = new Zipf(orders, zipf);
        lastId = new AtomicLong(orders);
    }

    void load() {
        Parallel.forEach(Math.ceilDiv(orders, LOAD_BATCH), LOADERS, batch -> {
            List<CompletableFuture<?>> stored = new ArrayList<>();
            for (long order = batch * LOAD_BATCH; order < Math.min(orders, (batch + 1) * LOAD_BATCH); order++) {
                Value first = new Value(newPlan(order), 0, order);
                stored.addAll(onPartitions(first.plan, (at, keys) -> client.write(at, puts(keys, first))));
                Writes root = new Writes();
                root.puts().add(new Writes.Put(order, first.bytes()));
                stored.add(client.write(partition(order), root));
            }
            client.flush();
            allOf(stored).join();
        });
    }

    /** How many keys the store must have once no replan is running or {@link #isDeleting deleting}. */
    long keysAtRest() {
        return (long) orders * FreightWorkload.OBJECTS_PER_ORDER;
    }

    boolean isDeleting() {
        return deleting.get() > 0;
    }

    /** Makes one attempt, and says whether it won. An order's key is its number. */
    CompletableFuture<Boolean> replan() {
        return read(popularity.next(ThreadLocalRandom.current()), -1).thenCompose(this::replace);
    }

    /** @param staleVersion one whose plan has been found deleted, so that the order must have moved on from it */
    private CompletableFuture<Value> read(long key, long staleVersion) {
        return client.getAll(partition(key), List.of(key)).thenCompose(found -> {
            byte[] bytes = found.getFirst();
            if (bytes == null) throw new IllegalStateException("order " + key + " is lost");
            Value order = Value.of(bytes);
            if (order.order != key) throw new IllegalStateException("order " + key + " is another");
            if (order.stamp <= staleVersion) throw new IllegalStateException("order " + key + " has lost its plan");
            List<CompletableFuture<Boolean>> parts = onPartitions(
                    order.plan,
                    (at, keys) -> client.getAll(at, keys).thenApply(objects -> arePresent(order, keys, objects)));
            return allOf(parts).thenCompose(_ -> {
                for (CompletableFuture<Boolean> part : parts) if (!part.join()) return read(key, order.stamp);
                return completedFuture(order);
            });
        });
    }

    private static boolean arePresent(Value order, List<Long> keys, List<byte @Nullable []> objects) {
        for (int i = 0; i < keys.size(); i++) {
            byte[] object = objects.get(i);
            if (object == null) return false;
            if (!Arrays.equals(object, new Value(order.plan, keys.get(i), order.order).bytes()))
                throw new IllegalStateException("an object of order " + order.order + " is wrong");
        }
        return true;
    }

    private CompletableFuture<Boolean> replace(Value old) {
        Value fresh = new Value(newPlan(old.order), old.stamp + 1, old.order);
        int home = partition(old.order);
        Writes commit = puts(keysOn(home, fresh.plan), fresh);
        commit.swaps().add(new Writes.Swap(old.order, old.bytes(), fresh.bytes()));
        List<CompletableFuture<List<Boolean>>> stored = onPartitions(
                fresh.plan,
                (at, keys) -> at == home ? completedFuture(List.of()) : client.write(at, puts(keys, fresh)));
        return allOf(stored).thenCompose(_ -> client.write(home, commit)).thenApply(swaps -> {
            boolean won = swaps.getFirst();
            delete(won ? old.plan : fresh.plan);
            return won;
        });
    }

    private void delete(long[] plan) {
        deleting.incrementAndGet();
        var _ = allOf(onPartitions(plan, (at, keys) -> client.write(at, new Writes(List.of(), List.of(), keys))))
                .thenRun(deleting::decrementAndGet);
    }

    private long[] newPlan(long order) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long firstId = lastId.getAndAdd(PLAN_OBJECTS);
        long[] keys = new long[PLAN_OBJECTS];
        for (int i = 0; i < keys.length; i++) {
            int at = random.nextDouble() < FreightWorkload.LOCALITY ? partition(order) : random.nextInt(PARTITIONS);
            keys[i] = KeyValueStore.key(at, firstId + i);
        }
        return keys;
    }

    private static Writes puts(List<Long> keys, Value order) {
        Writes writes = new Writes();
        for (long key : keys) writes.puts().add(new Writes.Put(key, new Value(order.plan, key, order.order).bytes()));
        return writes;
    }

    /** Calls once for each partition that has some of the keys. */
    private static <T> List<T> onPartitions(long[] keys, BiFunction<Integer, List<Long>, T> call) {
        List<T> calls = new ArrayList<>(PARTITIONS);
        for (int at = 0; at < PARTITIONS; at++) {
            List<Long> some = keysOn(at, keys);
            if (!some.isEmpty()) calls.add(call.apply(at, some));
        }
        return calls;
    }

    private static List<Long> keysOn(int at, long[] keys) {
        List<Long> some = new ArrayList<>();
        for (long key : keys) if (partition(key) == at) some.add(key);
        return some;
    }

    private static CompletableFuture<Void> allOf(List<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    }
}
