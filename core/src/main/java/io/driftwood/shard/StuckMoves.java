package io.driftwood.shard;

import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** T4. A frozen object needs the shard that it is going to. So a leader calls off the moves to one that has stopped answering. */
final class StuckMoves {
    /** Well past a failover. */
    private static final long PATIENCE_NS = 3_000_000_000L;

    /** A large object has longer, so that it can cross a link of 250 KB a second. */
    private static final long NS_PER_BYTE = 4_000;

    private static final long LOOK_NS = 500_000_000;

    private final ShardState state;
    private final ProposalBatcher log;
    private final Map<Integer, Long> answeredNs = new HashMap<>();
    private long nextLookNs;

    StuckMoves(ShardState state, ProposalBatcher log, long nowNs) {
        this.state = state;
        this.log = log;
        nextLookNs = nowNs;
    }

    /** The shard has answered for some move. */
    void answered(int shard, long nowNs) {
        answeredNs.put(shard, nowNs);
    }

    /** Since its last answer, or for ever. */
    long silentNs(int shard, long nowNs) {
        Long lastNs = answeredNs.get(shard);
        return lastNs == null ? Long.MAX_VALUE : nowNs - lastNs;
    }

    static long crossingNs(int bytes) {
        return NS_PER_BYTE * bytes;
    }

    void look(long nowNs) {
        if (nowNs - nextLookNs < 0) return;
        nextLookNs = nowNs + LOOK_NS;
        BitSet silent = new BitSet();
        for (Move move : state.outgoing.all()) {
            if (!move.seen) move.firstSeenAtNs = nowNs;
            move.seen = true;
            if (isStuck(move, nowNs)) silent.set(move.destination);
        }
        // With those that have not been sent yet, since they wait behind it.
        for (Move move : state.outgoing.all())
            if (move.stage == Move.Stage.SAVE && silent.get(move.destination) && isOld(move, nowNs))
                proposeToCallOff(move);
    }

    /** A move that has only just begun has its own wait, in case the destination has come back. */
    private static boolean isOld(Move move, long nowNs) {
        return nowNs - move.firstSeenAtNs > PATIENCE_NS || move.asked && nowNs - move.firstAskedAtNs > PATIENCE_NS;
    }

    private boolean isStuck(Move move, long nowNs) {
        if (move.stage != Move.Stage.SAVE || !move.asked) return false;
        long patienceNs = PATIENCE_NS + crossingNs(state.heap.cellBytes(Refs.slot(move.object)));
        return Math.min(silentNs(move.destination, nowNs), nowNs - move.firstAskedAtNs) > patienceNs;
    }

    private void proposeToCallOff(Move move) {
        Writer record = log.beginRecord(RecordKind.CALL_OFF, Long.BYTES, Priority.SMALL);
        if (record == null) return;
        record.i64(move.id);
        log.endRecord();
    }
}
