package io.driftwood.freight;

/**
 * What all the planners of one order book agree on.
 *
 * @param seed where all the data and every choice come from
 * @param zipf the exponent by which orders are picked
 * @param plain whether to leave out hand-offs and migrations
 * @param scatter whether remote objects go on uniformly random nodes, and not on a few at a time
 * @param owners whether each planner keeps to the orders on a few nodes, and their plans to the nodes near those
 */
public record FreightWorkload(long seed, long orders, double zipf, boolean plain, boolean scatter, boolean owners) {
    public static final int TERMINALS = 1000;

    /** An order and the six objects of its plan. */
    public static final int OBJECTS_PER_ORDER = 7;

    public static final int HAND_OFF_ONE_IN = 20;
    public static final int MIGRATE_ONE_IN = 1000;

    /** The chance that an object goes on its parent's node. */
    public static final double LOCALITY = 0.7;

    static final double TERMINAL_ZIPF = 0.99;

    public FreightWorkload {
        if (orders < 1 || orders > 1 << 30) throw new IllegalArgumentException("there can't be " + orders + " orders");
        if (!(zipf >= 0)) throw new IllegalArgumentException("the Zipf exponent can't be " + zipf);
    }

    /** The standard mix. */
    public static FreightWorkload of(long seed, long orders) {
        return new FreightWorkload(seed, orders, 0.99, false, false, false);
    }
}
