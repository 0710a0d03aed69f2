/**
 * One class for each message between programs, shards and the coordinator. Its fields are in the order that they have in
 * the frame, and it alone reads and writes them.
 *
 * <p>Most are records. Those that every request meets are flyweights, so that they cost no allocation: their owner
 * keeps one, fills it with {@code set} or {@code read}, and takes what it needs before the next frame.
 */
package io.driftwood.wire.message;
