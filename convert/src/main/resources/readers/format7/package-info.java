/** What is particular to format 7, which is that of the release at commit 8f28e373. */
package io.driftwood.shard;
