package io.driftwood.client.internal.rpc;

/** One leader's time in office. */
public record ShardTerm(int shard, long term) {}
