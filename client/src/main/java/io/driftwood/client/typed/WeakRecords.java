package io.driftwood.client.typed;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Some records, of which none is forgotten while anything else has it, and none is kept for good. Its caller guards it.
 *
 * <p>A weak reference is larger than a {@link SmallValues small} record. So those that have outlived a collection are put in bundles, in which one is
 * held weakly and the others strongly. Records that were read together mostly die together. When that one has gone, each of the others
 * gets a weak reference again, and keeps it.
 */
final class WeakRecords {
    private static final int BUNDLE_SIZE = 127;

    private Singles young = new Singles();

    /** Those of the young that have gone into their table, in the order in which they were read. */
    private Singles youngInTable = new Singles();

    private final Queue<Bundle> bundles = new ArrayDeque<>();
    private final Singles single = new Singles();

    // Most records are never asked about, so bundles come here only when one is.
    private final Queue<Bundle> hashedBundles = new ArrayDeque<>();
    private final IdentityBag hashed = new IdentityBag();

    /** It is cleared by the next collection. */
    private WeakReference<Object> canary = new WeakReference<>(new Object());

    private record Bundle(WeakReference<Object> first, List<Object> others) {}

    /** Records with a weak reference each. They go into the table only when one is asked about. */
    private static final class Singles {
        final Queue<WeakReference<Object>> unhashed = new ArrayDeque<>();
        final WeakTable<Boolean> table = new WeakTable<>();

        void add(Object record) {
            unhashed.add(new WeakReference<>(record));
        }

        void dropDead() {
            while (!unhashed.isEmpty() && unhashed.element().refersTo(null)) unhashed.remove();
        }

        void drainUnhashed(Consumer<Object> to) {
            while (!unhashed.isEmpty()) {
                Object alive = unhashed.remove().get();
                if (alive != null) to.accept(alive);
            }
        }

        boolean has(Object record, Consumer<Object> onHashed) {
            drainUnhashed(onHashed.andThen(alive -> table.put(alive, true)));
            return table.get(record) != null;
        }
    }

    void add(Object record) {
        single.dropDead();
        // The first that is still alive goes to the back, so that it does not shield those behind it.
        if (!single.unhashed.isEmpty()) single.unhashed.add(single.unhashed.remove());
        young.dropDead();
        undoOldestIfDead(bundles).forEach(single::add);
        for (Object other : undoOldestIfDead(hashedBundles)) {
            single.add(other);
            hashed.remove(other);
        }
        bundleSurvivors();
        young.add(record);
    }

    private static List<Object> undoOldestIfDead(Queue<Bundle> queue) {
        Bundle oldest = queue.poll();
        if (oldest == null) return List.of();
        if (oldest.first.refersTo(null)) return oldest.others;
        queue.add(oldest);
        return List.of();
    }

    private void bundleSurvivors() {
        if (!canary.refersTo(null)) return;
        List<Singles> survivors = List.of(youngInTable, young);
        young = new Singles();
        youngInTable = new Singles();
        List<Object> others = new ArrayList<>();
        for (Singles some : survivors) {
            some.drainUnhashed(alive -> {
                if (!SmallValues.includes(alive)) single.add(alive);
                else if (others.size() + 1 < BUNDLE_SIZE) others.add(alive);
                else {
                    bundles.add(new Bundle(new WeakReference<>(alive), List.copyOf(others)));
                    others.clear();
                }
            });
        }
        others.forEach(young::add);
        canary = new WeakReference<>(new Object());
    }

    boolean has(Object record) {
        bundleSurvivors();
        for (Bundle each; (each = bundles.poll()) != null; ) {
            hashedBundles.add(each);
            single.unhashed.add(each.first);
            each.others.forEach(hashed::add);
        }
        youngInTable.dropDead();
        return young.has(record, youngInTable::add) || single.has(record, alive -> {}) || hashed.contains(record);
    }
}
