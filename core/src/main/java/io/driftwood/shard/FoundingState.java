package io.driftwood.shard;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.shard.access.LockTable;
import io.driftwood.shard.commit.HomeCopies;
import io.driftwood.shard.commit.Outbox;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RelinkMessage;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** How far a shard has come in the latest founding that it has been part of, and what entering each step does. It is replicated. */
final class FoundingState {
    /** The id of the cluster that was being founded, or 0. A founding that never ended may be followed by another. */
    private long cluster;

    private int step;
    private FoundingPhase phase = FoundingPhase.OPEN;
    private long pruned;

    /** The latest step that the shard has entered in that cluster's founding, or 0. */
    int stepIn(long foundedCluster) {
        return cluster == foundedCluster ? step : 0;
    }

    /** Whether the shard may speak to the other shards of that cluster. */
    boolean hasBegunSettlingIn(long foundedCluster) {
        return cluster == foundedCluster && phase != FoundingPhase.DROP;
    }

    boolean hasRelinkedIn(long foundedCluster) {
        return cluster == foundedCluster && (phase == FoundingPhase.SURVEY || phase == FoundingPhase.OPEN);
    }

    boolean isPruning() {
        return phase == FoundingPhase.PRUNE;
    }

    long pruned() {
        return pruned;
    }

    /** Takes the body of a {@link RecordKind#ENTER_STEP} record. A repeat changes nothing. */
    void enter(Reader record, ShardState state) {
        long foundedCluster = record.i64();
        int next = record.i32();
        if (next <= stepIn(foundedCluster)) return;
        cluster = foundedCluster;
        step = next;
        phase = FoundingPhase.read(record);
        // X15, H2: their objects may be among the lost.
        HomeCopies copies = state.outbox.copies();
        if (copies != null) copies.clear();
        switch (phase) {
            case DROP -> {
                drop(state);
                if (state.protocol >= 10) skipGenerations(cluster, state);
            }
            case SETTLE -> settle(state, BitSet.valueOf(record.longs())::get);
            case RELINK -> state.incoming.acceptWritten();
            // Every move has ended everywhere. What is left is of moves that their sources have lost, and would pin
            // copies for ever, or be taken for the answers to new moves with the same numbers.
            case PRUNE, SURVEY -> {
                FoundingPhase forgetsAt = state.protocol >= 10 ? FoundingPhase.SURVEY : FoundingPhase.PRUNE;
                if (phase == forgetsAt) state.incoming.forgetAll();
            }
            case RELINK_OLDER, OPEN -> {}
        }
    }

    /** Takes the body of a {@link RecordKind#ADDED} record. */
    static void added(long cluster, ShardState state) {
        if (state.heap.slotCount() == 0) skipGenerations(cluster, state);
    }

    private static void skipGenerations(long cluster, ShardState state) {
        // The low bits of the id are those of the former cluster's.
        state.heap.adoption().skipGenerations(cluster >>> ClusterMap.ORIGIN_BITS);
    }

    void drop(ShardState state) {
        pruned = 0;
        // The other shards may be at any other point of the cycle, or of an earlier one.
        state.collector.giveUpCycle();
        // That ends their sessions, and whatever they had leased.
        state.collector.fence(new ExpiredPrograms(highestProgram(state), new int[0]));
    }

    /** A program has a session wherever it has written. */
    static int highestProgram(ShardState state) {
        return Math.max(state.collector.highestProgram(), state.sessions.highestProgram());
    }

    /** The usual exchanges do the rest. But a shard that the new cluster lacks would never answer. */
    private static void settle(ShardState state, IntPredicate exists) {
        state.peers.forgetAll();
        state.roots.delegated.forgetAll();
        state.outgoing.callOffAll(exists);
        for (Outbox.Queue queue : state.outbox.queues())
            if (!exists.test(queue.destination)) state.outbox.drop(queue.destination, queue.end());
        for (LockTable.Prepared prepared : List.copyOf(state.locks.prepared()))
            if (!exists.test(prepared.home)) state.participant.decide(prepared.id, false);
    }

    /** Takes the body of a {@link RecordKind#RELINK} record. */
    void relink(Reader record, ShardState state) {
        boolean hasLost = record.bool();
        RelinkMessage found = RelinkMessage.read(record);
        // Once the step is over, the object may move on, or be freed.
        if (found.step() != step) return;
        Relinker relinker = new Relinker(state);
        for (int i = 0; i < found.ids().length; i++)
            relinker.relink(found.ids()[i], found.copies()[i], phase == FoundingPhase.RELINK, hasLost);
    }

    /** Takes the body of a {@link RecordKind#DISOWN} record. A later founding would otherwise take these for the latest copies. */
    void disown(Reader record, ShardState state) {
        for (long copy : record.longs())
            if (state.heap.contains(copy)) state.heap.setOrigin(Refs.slot(copy), Refs.NULL);
    }

    /** Takes the body of a {@link RecordKind#PRUNE} record. */
    void prune(Reader record, ShardState state) {
        for (long ref : record.longs()) {
            if (phase != FoundingPhase.PRUNE || !state.heap.contains(ref)) continue;
            new Relinker(state).prune(ref);
            pruned++;
        }
    }

    void write(Writer out) {
        out.i64(cluster).i32(step).code(phase).i64(pruned);
    }

    void read(Reader in) {
        cluster = in.i64();
        step = in.i32();
        phase = FoundingPhase.read(in);
        pruned = in.i64();
    }
}
