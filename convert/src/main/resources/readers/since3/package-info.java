/** What formats 3 and 7 have in common, and format 2 lacks or has under other names. */
package io.driftwood.shard;
