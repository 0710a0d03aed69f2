/**
 * The collector: a distributed snapshot-at-the-beginning (SATB) mark and sweep, with a local collection in each shard.
 * The rules (G, L and Q) and the argument for them are in docs/internals/collector.md.
 *
 * <ul>
 *   <li>Here is what its parts share: the barrier, the cycle's replicated state, the tracer, and commands and records.
 *   <li>{@code gc.coordinator} starts each cycle, and detects the end of its mark.
 *   <li>{@code gc.global} is a shard leader's part in a cycle, and {@code gc.local} its collection of its shard alone.
 *   <li>{@code gc.shard} puts one shard's parts together.
 * </ul>
 */
package io.driftwood.gc;
