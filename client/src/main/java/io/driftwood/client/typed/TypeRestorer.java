package io.driftwood.client.typed;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the heap back the declarations that a schema knows, after a forced recovery of the roots' shard. Other shards may
 * have objects of those types, which no new program could read otherwise.
 */
final class TypeRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(TypeRestorer.class);

    private final Driftwood heap;
    private final List<TypeRegistry.Entry> entries;
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private volatile int restoredEpoch;

    TypeRestorer(Driftwood heap, List<TypeRegistry.Entry> entries, int epoch) {
        this.heap = heap;
        this.entries = entries;
        restoredEpoch = epoch;
    }

    /** It never blocks: the caller may be the client's loop, or have no need of the roots' shard. */
    void check() {
        int epoch = heap.rootEpoch();
        if (epoch <= restoredEpoch || !isRunning.compareAndSet(false, true)) return;
        Thread thread = new Thread(() -> restore(epoch), "driftwood-types");
        thread.setDaemon(true);
        thread.start();
    }

    private void restore(int epoch) {
        try {
            TypeRegistry.restore(heap, entries);
            restoredEpoch = epoch;
        } catch (DriftwoodException e) {
            LOG.debug("The types could not be declared again, until the schema is next used", e);
        } finally {
            isRunning.set(false);
        }
    }
}
