/**
 * The {@code compare} command: the replan on Redis, Hazelcast and Ignite, in turn with Driftwood's. Only Maven's profile
 * {@code peers} builds it. See bench/README.md.
 */
package io.driftwood.bench.peers;
