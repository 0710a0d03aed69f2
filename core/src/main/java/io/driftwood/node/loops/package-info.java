/**
 * Carries frames between a node's main loop, which has all its connections, and one of its other loops.
 *
 * <ol>
 *   <li>The main loop copies each frame for the other's shards into a batch, beside a {@code SharedLink} that stands for its sender.
 *   <li>Once it has read its sockets, it posts the batch. So a turn costs at most one wake-up for each loop, and a busy loop none.
 *   <li>The other loop takes frames from nodes at once, and those from programs for as long as its turn allows (A4).
 *   <li>What it sends on a {@code SharedLink} goes back in a batch too. The main loop puts each frame on the real link, where the
 *       frames of all the loops share packets and routes.
 *   <li>Until a batch has been read, it counts against a bound, past which frames are dropped, as on any link.
 * </ol>
 */
package io.driftwood.node.loops;
