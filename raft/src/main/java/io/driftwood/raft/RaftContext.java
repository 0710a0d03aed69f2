package io.driftwood.raft;

import io.driftwood.platform.Loop;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.LogCursor;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.RaftSender;
import io.driftwood.raft.pacing.Throttle;
import io.driftwood.raft.pacing.TurnClock;
import io.driftwood.storage.Packer;
import io.driftwood.storage.Storage;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What all the members on one node share.
 *
 * @param process the node, and the incarnation that a placement names when it makes this process a founder
 * @param catchUp the rate of what is sent to members that are far behind
 * @param sites see {@link Replication#locate}
 * @param marksFoundings see {@link Replication#markFoundings}
 * @param savesPackets see {@link Replication#savePackets}
 * @param protocol see {@link Replication#useProtocol}
 * @param awaitsWitness see {@link Replication#awaitWitnesses}
 */
record RaftContext(
        Identity process,
        ReplicationSettings settings,
        Loop loop,
        RandomGenerator random,
        TurnClock clock,
        RaftSender sender,
        Storage storage,
        EntryCache cache,
        Throttle catchUp,
        CheckpointPace checkpoints,
        Packer packer,
        Pledges pledges,
        Outwaited outwaited,
        Supplier<IntFunction<@Nullable List<String>>> sites,
        BooleanSupplier marksFoundings,
        BooleanSupplier savesPackets,
        IntSupplier protocol,
        IntPredicate awaitsWitness) {
    int node() {
        return process.node();
    }

    long nowNs() {
        return clock.nowNs();
    }

    LogCursor newCursor(RaftLog log) {
        return new LogCursor(log, cache, 8L * settings.appendBytes());
    }

    Identity newIdentity() {
        return process.another(random);
    }
}
