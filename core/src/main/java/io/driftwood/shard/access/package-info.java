/**
 * The parts of a shard's replicated state that requests work on, each with the rules for touching it: objects, named roots,
 * channels, locks and claims. Batches and commits share them, so both refuse the same things in the same words.
 */
package io.driftwood.shard.access;
