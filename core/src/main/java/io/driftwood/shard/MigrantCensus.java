package io.driftwood.shard;

import io.driftwood.platform.Alarm;
import io.driftwood.platform.Link;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.wire.Forwardings;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.CensusMessage;
import io.driftwood.wire.message.ProbeAckMessage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;

/**
 * T7: a leader's pass over the forwarders that were made before copies had ids. It tells each copy's shard, a batch at a time. Only
 * its end is replicated, so a new leader begins again.
 *
 * <p>An object that has moved twice leaves a second forwarder, which looks like its birthplace's. That one is garbage once its move
 * has ended. So each pass first waits for the moves that are under way, and then for a full cycle that began after them.
 */
final class MigrantCensus {
    private static final int SLICE_SLOTS = 4096;
    private static final int BATCH = 1024;
    private static final long AFTER_MOVES = Long.MAX_VALUE;

    private final ShardState state;
    private final ProposalBatcher log;
    private final ShardContext context;
    private final Alarm alarm;

    /** The slots that may have a forwarder to a copy with no id. */
    private final BitSet doubtful = new BitSet();

    /** The batch's forwarders and copies, in pairs, by the shard that has yet to answer for them. */
    private final TreeMap<Integer, LongArrayList> unanswered = new TreeMap<>();

    private boolean hasBegun;
    private boolean hasEnded;
    private boolean isPassing;
    private long lastAwaitedMove;
    private long awaitedCycle = AFTER_MOVES;
    private int nextSlot;
    private int batchSize;
    private long token;
    private long resendAtNs;

    MigrantCensus(ShardState state, ProposalBatcher log, ShardContext context) {
        this.state = state;
        this.log = log;
        this.context = context;
        alarm = new Alarm(context.loop());
    }

    void endTurn() {
        if (!state.forwarders.needsCensus || isPassing || hasEnded) return;
        // H10: a hold keeps those second forwarders too.
        if (state.collector.held().hasEffect()) return;
        if (!hasBegun) {
            hasBegun = true;
            lastAwaitedMove = state.outgoing.started();
            doubtful.set(0, state.heap.slotCount());
        }
        if (doubtful.isEmpty()) {
            hasEnded = log.add(RecordKind.CENSUS_ENDED, Reader.of(new byte[0]), Priority.SYSTEM);
            return;
        }
        // The birthplace may be a cycle ahead, and its barrier may have caught the second forwarder in that one.
        if (awaitedCycle == AFTER_MOVES && state.outgoing.haveEndedThrough(lastAwaitedMove))
            awaitedCycle = state.collector.cycle() + 2;
        isPassing = state.collector.cycle() >= awaitedCycle && state.collector.hasSweptFully();
    }

    /** Returns whether it did anything. */
    boolean slice() {
        if (!isPassing) return false;
        if (token == 0 && batchSize < BATCH && nextSlot < doubtful.length()) {
            gather();
            return true;
        }
        if (!unanswered.isEmpty()) {
            ask(context.loop().nanoTime());
            return false;
        }
        isPassing = false;
        nextSlot = 0;
        awaitedCycle = state.collector.cycle() + 1;
        return true;
    }

    private void gather() {
        for (int left = SLICE_SLOTS; left > 0 && batchSize < BATCH && nextSlot < doubtful.length(); left--) {
            int slot = doubtful.nextSetBit(nextSlot);
            nextSlot = slot + 1;
            long copy = state.heap.live().get(slot) ? state.forwarders.targetOf(state.heap.refAt(slot)) : Refs.NULL;
            if (copy == Refs.NULL) {
                doubtful.clear(slot);
                continue;
            }
            LongArrayList pairs = unanswered.computeIfAbsent(Refs.shard(copy), _ -> new LongArrayList());
            pairs.addLong(state.heap.refAt(slot));
            pairs.addLong(copy);
            batchSize++;
        }
    }

    private void ask(long nowNs) {
        boolean isRepeat = token != 0;
        if (!isRepeat || nowNs - resendAtNs >= 0) {
            if (!isRepeat) token = context.loop().random().nextLong(1, Long.MAX_VALUE);
            resendAtNs = nowNs + context.settings().resendNs();
            unanswered.forEach((shard, pairs) -> {
                Writer frame = new CensusMessage(state.heap.shard(), token, new Forwardings(pairs.toLongArray()))
                        .frame(new Writer(), shard);
                Link leader = context.routes().toLeader(shard);
                if (leader != null) leader.send(frame);
                if (isRepeat) context.routes().sendToOthers(shard, frame);
            });
        }
        alarm.ringWithin(resendAtNs - nowNs, nowNs);
    }

    /** Takes another shard's batch, and answers with the forwarders whose copies still have no id. */
    void told(Link from, CensusMessage batch, Reader body) {
        if (!state.copiesHaveIds() || !log.admitsWaiter(Priority.SMALL) || !log.add(RecordKind.CENSUS, body)) return;
        log.afterApply(() -> {
            LongArrayList unsettled = new LongArrayList();
            batch.forwarders().forEach((id, copy) -> {
                if (!state.heap.contains(copy) || state.heap.origin(Refs.slot(copy)) == Refs.NULL)
                    unsettled.addLong(id);
            });
            from.send(new ProbeAckMessage(state.heap.shard(), batch.token(), unsettled.toLongArray())
                    .frame(new Writer(), batch.source()));
        });
    }

    void answered(ProbeAckMessage ack) {
        LongArrayList asked = token == 0 || ack.token() != token ? null : unanswered.remove(ack.destination());
        if (asked == null) return;
        long[] unsettled = LongStream.of(ack.absent()).sorted().toArray();
        new Forwardings(asked.toLongArray())
                .forEach((id, _) -> doubtful.set(Refs.slot(id), Arrays.binarySearch(unsettled, id) >= 0));
        if (!unanswered.isEmpty()) return;
        batchSize = 0;
        token = 0;
    }
}
