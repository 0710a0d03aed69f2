/**
 * Requests, from submission to their end, each run at most once (R5, R6): a session with each shard, retries, and reads
 * in one round trip (R2). It knows nothing of the collector, and tells the layer of roots what happens through two
 * listeners.
 */
package io.driftwood.client.internal.rpc;
