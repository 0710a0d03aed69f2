package io.driftwood.raft;

import io.driftwood.platform.Loop;
import io.driftwood.raft.config.Identity;
import io.driftwood.storage.Storage;
import io.driftwood.wire.Writer;
import java.util.random.RandomGenerator;

/**
 * What all the members on one node share.
 *
 * @param process the node, and the incarnation that a placement names when it makes this process a founder
 * @param chunk a buffer for one chunk of a checkpoint
 */
record RaftContext(
        Identity process,
        ReplicationSettings settings,
        Loop loop,
        RandomGenerator random,
        TurnClock pacer,
        RaftSender post,
        Storage storage,
        EntryCache tail,
        Throttle copies,
        CheckpointPace checkpoints,
        Writer chunk) {
    int node() {
        return process.node();
    }

    long nowNs() {
        return pacer.nowNs();
    }

    Identity newIdentity() {
        return new Identity(node(), random.nextLong() | 1);
    }
}
