package io.driftwood.shard.access;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.Heap;
import java.util.function.BooleanSupplier;

/**
 * The parts of a shard's replicated state that a commit checks and changes.
 *
 * @param hasSettings whether the shard has switched to protocol 10 (U3)
 */
public record ShardParts(
        Heap heap,
        ShardCollector collector,
        Mutator mutator,
        LockTable locks,
        ClaimTable claims,
        NamedRoots roots,
        ChannelQueues channels,
        Peers peers,
        TableSpace space,
        BooleanSupplier hasSettings) {}
