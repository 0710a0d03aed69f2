package io.driftwood.node;

import java.util.List;

/**
 * How one node is doing, by its own account.
 *
 * @param node its id, or 0 until it has joined
 * @param healthy false if it needs an operator: its disk has failed, is full or is a copy that waits, the cluster has refused it,
 *     or one of its groups has been unable to go on by itself for the grace period
 * @param ready whether it has joined, each of its members has caught up, and every group has had three voters since it
 *     started, so that the next node may be restarted
 * @param problems in plain words
 */
public record NodeHealth(int node, boolean healthy, boolean ready, List<String> problems) {}
