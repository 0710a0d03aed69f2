/** One shard's collector: what every member does with the log's records, and what only the leader does. */
package io.driftwood.gc.shard;
