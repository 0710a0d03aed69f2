/**
 * One shard's part in collection. {@link io.driftwood.collector.CycleState} is what every member keeps, through the
 * log. Everything else belongs to a leader, and a new leader builds it afresh. The rules (G, L and Q) and the argument
 * for them are in docs/collector.md.
 *
 * <p>Slices make no lambdas and use no streams: the first use of each takes the JVM milliseconds (journal/slices.md).
 */
package io.driftwood.collector;
