/** One shard's objects, off the Java heap. It stores and frees what it is told to, and knows nothing of reachability. */
package io.driftwood.heap;
