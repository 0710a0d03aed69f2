package io.driftwood.client;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The whole heap as it was at one instant, from {@link HeapViews}. Nothing in it changes, so a report of any size agrees with itself,
 * and the cluster does no work for it. Any number of threads may share it. It has a thread and a connection until it is closed.
 *
 * <p>Every write fails with a {@link BadArgumentException}, and its handles are of no use to any other client. While the server is down,
 * reads are refused. Once the view has ended, they throw {@link ViewEndedException}.
 */
public final class HeapView implements AutoCloseable {
    private final Driftwood heap;
    private final Instant instant;
    private final Runnable stopLoop;
    private final Map<Object, Object> counterparts = new HashMap<>();

    HeapView(Driftwood heap, Instant instant, Runnable stopLoop) {
        this.heap = heap;
        this.instant = instant;
        this.stopLoop = stopLoop;
    }

    /** It takes every read that a cluster does, and is closed with the view. */
    public Driftwood heap() {
        return heap;
    }

    /** By the server's clock, to the millisecond. It is also the view's name: see {@link HeapViews#open}. */
    public Instant instant() {
        return instant;
    }

    /**
     * The same object as it was, or null if it had not been made yet.
     *
     * @param scope one of this view's
     * @param object a handle of the cluster, or of a later view
     */
    public @Nullable Ref find(Scope scope, Ref object) {
        checkIsOf(object.owner.engine);
        object.owner.checkOpen();
        if (scope.owner.engine.first != heap.engine()) throw new BadArgumentException("the scope is not this view's");
        // V6 allows this way round: what is alive now was no garbage then, and a view frees nothing.
        return scope.exists(object.objectId()) ? scope.owner.forNext().handle(object.id()) : null;
    }

    /** Throws a {@link BadArgumentException} unless this is a view of that cluster, since its latest restore or salvage. */
    public void checkIsOf(Driftwood other) {
        checkIsOf(other.engine());
    }

    private void checkIsOf(Engine other) {
        if (other.cluster() != heap.engine().cluster())
            throw new BadArgumentException(
                    "the view of " + instant + " is of another cluster, or from before a"
                            + " restore or a salvage of this one. To read it all the same, declare the types and open the maps in its own `heap()`");
    }

    /** For schemas and collections: what stands for one of them in this view, which is made once. */
    public synchronized <T> T counterpartOf(Object original, Supplier<T> make) {
        Object found = counterparts.get(original);
        if (found == null) found = make.get();
        counterparts.put(original, found);
        return (T) found;
    }

    /** Closes its scopes, and the collections that were opened in it. The server may keep the view for longer. */
    @Override
    public void close() {
        try {
            heap.close();
        } finally {
            stopLoop.run();
        }
    }

    @Override
    public String toString() {
        return "the view of " + instant;
    }
}
