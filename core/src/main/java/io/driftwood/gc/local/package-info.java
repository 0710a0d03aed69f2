/** A leader's collection of its own shard, which needs no message to any other (L1 to L5). */
package io.driftwood.gc.local;
