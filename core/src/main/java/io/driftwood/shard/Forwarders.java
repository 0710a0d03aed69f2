package io.driftwood.shard;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.ForwarderLayout;
import io.driftwood.heap.Heap;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.stream.LongStream;

/** T4: what a shard keeps in place of the objects that have migrated from it. */
final class Forwarders {
    private final Heap heap;
    private final ShardCollector collector;

    /** Whether some may lead to copies that have no ids, until a {@link MigrantCensus} has ended. It is replicated. */
    boolean needsCensus;

    Forwarders(Heap heap, ShardCollector collector) {
        this.heap = heap;
        this.collector = collector;
    }

    /** Null unless the reference names a forwarder. */
    long targetOf(long ref) {
        return ForwarderLayout.targetOf(heap, ref);
    }

    /** Turns an object into a forwarder. */
    void forward(int slot, long copy) {
        Writer image = ForwarderLayout.write(copy, new Writer());
        // G1. The copy may have been allocated since TRACE, and then only the barrier leads the mark to the body's
        // targets.
        collector.edges().replace(slot, image.array(), 0, image.length());
        heap.setOrigin(slot, Refs.NULL);
    }

    /** A compare-and-set, so that a late repeat cannot undo a later move's shortening. */
    void shorten(long home, long from, long to) {
        if (from != Refs.NULL && targetOf(home) == from)
            collector.edges().setRef(Refs.slot(home), ForwarderLayout.fieldOf(heap, home), to);
    }

    /** A forwarder's target, and then any other ids that share its slot, and so live as long as it does. */
    long[] edges(long id) {
        LongStream others =
                LongStream.of(ForwarderLayout.idsAt(heap, Refs.slot(id))).filter(other -> other != id);
        return LongStream.concat(LongStream.of(targetOf(id)), others).toArray();
    }
}
