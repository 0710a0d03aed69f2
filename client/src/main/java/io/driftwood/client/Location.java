package io.driftwood.client;

/**
 * Where an object is.
 *
 * @param node the node that should lead its shard
 */
public record Location(int shard, int node) {}
