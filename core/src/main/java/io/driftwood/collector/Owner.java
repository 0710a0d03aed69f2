package io.driftwood.collector;

import java.util.function.LongConsumer;

/** The rest of the shard, as its collector sees it. */
public interface Owner {
    /** Named roots, tickets and objects in migration. */
    void forEachPin(LongConsumer pin);

    /** More programs have been fenced, and what the shard keeps for them can go. */
    void fenced(Fence fence);

    void freeing(long ref, boolean locally);
}
