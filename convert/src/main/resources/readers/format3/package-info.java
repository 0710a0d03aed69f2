/** What is particular to format 3, which is that of the release at commit f0ce0b3e. */
package io.driftwood.shard;
