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
 * <p>A weak reference is larger than a record of a few numbers. So those that have outlived a collection are put in bundles, in which one is
 * held weakly and the others strongly. Records that were read together mostly die together. When that one has gone, each of the others
 * gets a weak reference again, and keeps it.
 */
final class WeakRecords {
    private static final int BUNDLE_SIZE = 31;

    private final boolean mayBundle;
    private Queue<WeakReference<Object>> young = new ArrayDeque<>();
    private final Queue<Bundle> bundles = new ArrayDeque<>();
    private final Queue<WeakReference<Object>> single = new ArrayDeque<>();

    /** It is cleared by the next collection. */
    private WeakReference<Object> canary = new WeakReference<>(new Object());

    private record Bundle(WeakReference<Object> first, List<Object> others) {}

    /** @param mayBundle whether the records are small, and keep nothing else alive */
    WeakRecords(boolean mayBundle) {
        this.mayBundle = mayBundle;
    }

    void add(Object record) {
        while (!single.isEmpty() && single.element().refersTo(null)) single.remove();
        // The first that is still alive goes to the back, so that it does not shield those behind it.
        if (!single.isEmpty()) single.add(single.remove());
        Bundle oldest = bundles.poll();
        if (oldest != null && !oldest.first.refersTo(null)) bundles.add(oldest);
        else if (oldest != null) for (Object other : oldest.others) single.add(new WeakReference<>(other));
        if (mayBundle && canary.refersTo(null)) bundleSurvivors();
        (mayBundle ? young : single).add(new WeakReference<>(record));
    }

    private void bundleSurvivors() {
        List<Object> others = new ArrayList<>();
        for (WeakReference<Object> each; (each = young.poll()) != null; ) {
            Object alive = each.get();
            if (alive == null) continue;
            if (others.size() + 1 < BUNDLE_SIZE) {
                others.add(alive);
            } else {
                bundles.add(new Bundle(each, List.copyOf(others)));
                others.clear();
            }
        }
        young = new ArrayDeque<>();
        for (Object left : others) young.add(new WeakReference<>(left));
        canary = new WeakReference<>(new Object());
    }

    /** Hands over all that may be alive, and is then empty. */
    void drain(Consumer<Object> to) {
        for (Bundle each; (each = bundles.poll()) != null; ) {
            single.add(each.first);
            each.others.forEach(to);
        }
        for (Queue<WeakReference<Object>> queue : List.of(young, single)) {
            while (!queue.isEmpty()) {
                Object alive = queue.remove().get();
                if (alive != null) to.accept(alive);
            }
        }
    }
}
