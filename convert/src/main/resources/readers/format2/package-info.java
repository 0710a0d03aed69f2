/** What is particular to format 2, which is that of the release at commit 1c855ed. */
package io.driftwood.shard;
