package io.driftwood.client;

import java.util.List;

/**
 * A node of the cluster.
 *
 * @param shards the open shards that it should lead, whose objects are said to be on it
 */
public record Node(int id, String address, String host, List<Integer> shards) {}
