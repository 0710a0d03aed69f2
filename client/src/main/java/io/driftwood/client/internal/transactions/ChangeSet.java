package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.routing.Where;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one attempt at a transaction asks of the cluster.
 *
 * @param reads what must still be so at the commit
 * @param writes in the order that they were made
 * @param created by their names
 */
public record ChangeSet(List<Access> reads, List<Access> writes, List<NewObject> created) {
    /**
     * @param place null for the home shard. A neighbour may be the name of an earlier new object
     * @param image may hold names
     */
    public record NewObject(@Nullable Where place, byte[] image) {}

    boolean sends() {
        for (int i = 0; i < writes.size(); i++) if (writes.get(i) instanceof Access.Send) return true;
        return false;
    }
}
