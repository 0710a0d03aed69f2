/** Reads format 7, with the jars of the release at commit 8f28e373. */
package io.driftwood.shard;
