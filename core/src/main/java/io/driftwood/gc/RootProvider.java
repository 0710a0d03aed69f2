package io.driftwood.gc;

import java.nio.LongBuffer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The rest of the shard, as its collector sees it. */
public interface RootProvider {
    /**
     * The pins of what is in transit: migrations (T4), the outbox (X3) and prepared effects (X5). Some are remote.
     *
     * @param unread G11: takes all the references of a prepared image that has many, nulls included
     */
    void forEachTransitPin(LongConsumer pin, Consumer<LongBuffer> unread);

    /** Begins a walk over the other pins: named roots and tickets. */
    PinWalk walkPins();

    /** It comes to every pin that lasts as long as it does, and perhaps to others. */
    interface PinWalk {
        /** Puts the next references in the array, and returns how many: fewer than the most only at the end. */
        int next(long[] refs, int most);
    }

    /** More programs have been fenced, and what the shard keeps for them can go. */
    void fenced(ExpiredPrograms fence);

    /** The objects in these slots of a word are about to go. */
    void freeing(int word, long bits, boolean locally);
}
