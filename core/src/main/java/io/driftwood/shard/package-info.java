/**
 * A shard: the deterministic state machine that a group replicates. Writes are logged as the program sent them, and
 * every member runs them. Reads run on the leader alone.
 */
package io.driftwood.shard;
