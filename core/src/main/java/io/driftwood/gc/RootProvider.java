package io.driftwood.gc;

import java.nio.LongBuffer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The rest of the shard, as its collector sees it. */
public interface RootProvider {
    /**
     * Begins a walk over the pins of what is in transit: migrations (T4), the outbox (X3) and prepared effects (X5). Some are remote.
     * Nothing may be applied until it is over.
     *
     * @param unread G11: takes all the references of a prepared image that has many, nulls included
     */
    TransitWalk walkTransitPins(LongConsumer pin, Consumer<LongBuffer> unread);

    /** The same at once, but for the outbox, all of whose references are exported (L1). */
    void forEachUnexportedTransitPin(LongConsumer pin, Consumer<LongBuffer> unread);

    interface TransitWalk {
        /** Gives the pins of the next delivery or transaction, and returns false if there was none. */
        boolean step();

        default void finish() {
            for (boolean more = true; more; ) more = step();
        }
    }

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
