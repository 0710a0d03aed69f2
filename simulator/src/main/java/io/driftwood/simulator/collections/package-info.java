/**
 * Typed objects and collections under the simulator. It uses only the public client, and knows nothing of how a collection is laid out.
 *
 * <ol>
 *   <li>Each program has a few threads, which make blocking calls, strictly one thread at a time ({@link
 *       io.driftwood.simulator.world.BlockingCallers}). Some programs have an older version of the records.
 *   <li>A thread takes one {@link io.driftwood.simulator.collections.Turn} after another: a call in a scope, or a few in a transaction. The same
 *       code plays both, on maps, a list and a plain record. Some calls fill or clear long runs of keys, so that leaves split and merge.
 *   <li>Each call writes what it asked for, and what it was told, into one {@link io.driftwood.simulator.check.ModelHistory}. Every value has a
 *       stamp of its own, and every reading of an index is a reading of its map's cells.
 *   <li>When the faults are over, a new program reads everything, and one order must explain the whole history.
 *   <li>The programs then close their collections, and stay. Every record that the last reading did not find must be freed, and so must
 *       whatever no root leads to.
 * </ol>
 */
package io.driftwood.simulator.collections;
