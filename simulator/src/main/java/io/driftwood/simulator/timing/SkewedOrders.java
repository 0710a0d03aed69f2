package io.driftwood.simulator.timing;

import io.driftwood.simulator.world.SeededRandom;

/**
 * Picks orders by Zipf's law, as if each node had as many as Larchmont's do. No simulation can hold those, and Zipf over the few
 * that it can would have most replans meet a plan that was made a moment ago. So only the busiest ranks have orders of their own.
 * All the other ranks take the remaining orders in rotation, and so always meet the plan that has rested longest.
 */
final class SkewedOrders {
    private static final double EXPONENT = 0.8;
    private static final long IMAGINED_PER_NODE = 714_286;
    private static final int BUSY_FRACTION = 8;

    /** Every order's number, shuffled. The busy ones come first, by rank. */
    private final int[] orders;

    private final int busy;
    private final double lowest = weightBelow(0.5);
    private final double highest;
    private final SeededRandom random;
    private int nextQuiet;

    /** @param imaginedNodes the size of the cluster whose busiest order has the same share of the replans */
    SkewedOrders(int nodes, int imaginedNodes, int ordersPerNode, SeededRandom random) {
        this.random = random;
        orders = new int[nodes * ordersPerNode];
        for (int i = 0; i < orders.length; i++) {
            int other = random.nextInt(i + 1);
            orders[i] = orders[other];
            orders[other] = i;
        }
        busy = orders.length / BUSY_FRACTION;
        highest = weightBelow(imaginedNodes * IMAGINED_PER_NODE + 0.5);
    }

    /** The integral of the law, but for a factor. Rounding it to ranks gives the first 7% more than its due, and the second 2%. */
    private static double weightBelow(double rank) {
        return StrictMath.pow(rank, 1 - EXPONENT);
    }

    int next() {
        double weight = lowest + random.nextDouble() * (highest - lowest);
        long rank = Math.max(1, Math.round(StrictMath.pow(weight, 1 / (1 - EXPONENT))));
        if (rank <= busy) return orders[(int) rank - 1];
        nextQuiet = (nextQuiet + 1) % (orders.length - busy);
        return orders[busy + nextQuiet];
    }
}
