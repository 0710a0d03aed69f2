package io.driftwood.shard.access;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.Heap;

/** The parts of a shard's replicated state that a commit checks and changes. */
public record ShardParts(
        Heap heap,
        ShardCollector collector,
        Mutator mutator,
        LockTable locks,
        ClaimTable claims,
        NamedRoots roots,
        ChannelQueues channels,
        Peers peers) {}
