/**
 * What a shard's leader tells an operator of its load and its memory: the counts behind the metrics, the samples of {@code driftwood top}, and
 * the scans of {@code driftwood du}. None of it is replicated, keeps an object alive, or affects what an entry does, and it ends with the term.
 */
package io.driftwood.shard.activity;
