package io.driftwood.bench.peers;

import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.Parallel;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The replan, for a store that has neither references nor a collector. An order holds its plan's key and a version, and
 * each of a plan's six objects holds the keys of them all. So it reads two objects where Driftwood's reads seven, checks
 * nothing, and deletes its own garbage.
 */
final class KeyValueReplans {
    private static final int PLAN_OBJECTS = FreightWorkload.OBJECTS_PER_ORDER - 1;
    private static final int OBJECT_BYTES = 64;
    private static final double ZIPF = 0.99;
    private static final int LOAD_BATCH = 250;
    private static final int LOADERS = 32;

    private final KeyValueStore store;
    private final int orders;
    private final double[] cumulativeWeights;
    private final AtomicLong lastId = new AtomicLong();

    KeyValueReplans(KeyValueStore store, int orders) {
        this.store = store;
        this.orders = orders;
        cumulativeWeights = new double[orders];
        Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -ZIPF));
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    }

    void load() {
        Parallel.forEach(Math.ceilDiv(orders, LOAD_BATCH), LOADERS, batch -> {
            SortedMap<Long, byte[]> objects = new TreeMap<>();
            int first = (int) batch * LOAD_BATCH;
            for (int order = first; order < Math.min(orders, first + LOAD_BATCH); order++)
                objects.put(KeyValueStore.key(order, 0), object(newPlan(order, objects)[0], 0));
            store.putAll(objects);
        });
    }

    /** Makes one attempt, and says whether it won. */
    boolean replan() {
        int number = pickOrder();
        long key = KeyValueStore.key(number, 0);
        byte[] order = Objects.requireNonNull(store.get(key));
        byte[] plan;
        // Another replan may have just replaced the plan, and deleted it.
        while ((plan = store.get(field(order, 0))) == null) {
            byte[] stale = order;
            order = Objects.requireNonNull(store.get(key));
            if (Arrays.equals(stale, order)) throw new IllegalStateException("order " + number + " has lost its plan");
        }
        SortedMap<Long, byte[]> objects = new TreeMap<>();
        long[] fresh = newPlan(number, objects);
        store.putAll(objects);
        boolean won = store.compareAndSet(key, order, object(fresh[0], field(order, 1) + 1));
        store.deleteAll(won ? keysIn(plan) : fresh);
        return won;
    }

    private int pickOrder() {
        double point = ThreadLocalRandom.current().nextDouble(cumulativeWeights[orders - 1]);
        int found = Arrays.binarySearch(cumulativeWeights, point);
        return found < 0 ? -found - 1 : found;
    }

    private long[] newPlan(int order, SortedMap<Long, byte[]> into) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long[] keys = new long[PLAN_OBJECTS];
        for (int i = 0; i < keys.length; i++) {
            int affinity = random.nextDouble() < FreightWorkload.LOCALITY ? order : random.nextInt(orders);
            keys[i] = KeyValueStore.key(affinity, lastId.incrementAndGet());
        }
        for (long key : keys) into.put(key, object(keys));
        return keys;
    }

    private static byte[] object(long... fields) {
        ByteBuffer object = ByteBuffer.allocate(OBJECT_BYTES);
        for (long field : fields) object.putLong(field);
        return object.array();
    }

    private static long field(byte[] object, int index) {
        return ByteBuffer.wrap(object).getLong(Long.BYTES * index);
    }

    private static long[] keysIn(byte[] plan) {
        long[] keys = new long[PLAN_OBJECTS];
        Arrays.setAll(keys, i -> field(plan, i));
        return keys;
    }
}
