package io.driftwood.gc.global;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.GcContext;
import io.driftwood.gc.GcCounters;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ShardMarkMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** G4: one leader's marks for other shards in one cycle, batched by destination and resent until acknowledged. */
final class MarkOutbox {
    private static final int BATCH_REFS = 1024;

    /** A smaller frame costs little more than its header, so it is neither packed nor worth a probe. */
    private static final int MAX_FEW_REFS = 64;

    private static final int BATCHES_IN_FLIGHT = 16;

    /**
     * Batches in flight to all destinations together. Without it, a slow network has every leader resending to every
     * shard, which keeps it slow. A silent shard may fill it, but the mark could not end without that shard anyway.
     */
    private static final int WINDOW = 48;

    private static final int SHORT_BATCH_WINDOW = 16;

    /** Both windows have a place more for so many destinations. Among hundreds some are always slow, and would take every place. */
    private static final int DESTINATIONS_PER_PLACE = 4;

    private static final int MAX_DOUBLINGS = 2;

    /** A slow shard hears every leader's repeats, which slow it further. So the more there are, the longer each may wait. */
    private static final int DESTINATIONS_PER_PATIENCE = 64;

    private static final int PATIENCE_ROUND_TRIPS = 4;

    private static final int SHORT_FRAME_BYTES = 272;
    private static final int SPARE_FRAMES = 256;

    /** Scanning pauses while so many marks are unacknowledged. Receiving never does, so there is no deadlock. */
    private static final int MAX_REFS = 1 << 20;

    /**
     * A batch that is not full costs a packet and a commit all the same. In a large cluster the tail of a mark could
     * send one to every shard in every turn, so they are rationed.
     */
    private static final long SHORT_BATCH_GAP_NS = 500_000;

    private static final int SHORT_BATCH_BURST = 16;

    /**
     * N9. Where packets are dear, short batches are deferred while so many are unacknowledged. They then share packets and
     * commits, so they need no window, and a much smaller ration. The last few go direct, since the whole mark may wait for each.
     */
    private static final int MIN_WAITING_TO_DEFER = 16;

    private static final long DEFERRED_BATCH_GAP_NS = 100_000;

    /** Until it is compiled, packing a window of batches takes several milliseconds. */
    private static final long MAX_SENDING_NS = 300_000;

    private final Loop loop;
    private final int source;
    private final long cycle;
    private final Routes routes;
    private final long resendNs;
    private final GcCounters counters;
    private @Nullable Destination[] byShard = {};

    /** By shard, the last unsent batch if that has room. */
    private @Nullable MarkBatch[] open = {};

    private final List<Destination> destinations = new ArrayList<>();

    /** Those with marks to send, oldest first. */
    private final ArrayDeque<Destination> waiting = new ArrayDeque<>();

    private final ArrayDeque<Writer> spareFrames;

    /** Those with a full batch that only the window holds back. */
    private final ArrayDeque<Destination> filled = new ArrayDeque<>();

    private int batchesInFlight;
    private int unacknowledged;
    private int unacknowledgedBatches;
    private long nextToken;

    /** The batches before this token are being flushed, and so many of them are still unacknowledged. */
    private long flushToken;

    private int unflushedBatches;
    private long shortBatchesPaidToNs;
    private long nextResendCheckNs;

    /** Numbers the frames in the order of their sending. */
    private long frames;

    /** Smoothed, over all destinations. */
    private long roundTripNs;

    // For the log.
    private long sentRefs;
    private long resentRefs;
    private long lastAcknowledgedNs;
    private int lastToAcknowledge;

    private static final class MarkBatch {
        final long token;
        final Writer frame;

        int refs;
        boolean isDeferred;
        long firstSending;
        long latestSending;
        long sentNs;

        MarkBatch(long token, Writer frame) {
            this.token = token;
            this.frame = frame;
        }
    }

    private static final class Destination {
        final int shard;
        final ArrayDeque<MarkBatch> unsent = new ArrayDeque<>();
        final ArrayDeque<MarkBatch> inFlight = new ArrayDeque<>();
        boolean isWaiting;
        boolean isFilled;
        int doublings;
        long lastProgressNs;

        /** The latest sending that is known to have arrived. What is in flight from before it has been overtaken, and is probably lost. */
        long answeredSending;

        /** A batch with no marks, if one is unanswered. */
        @Nullable
        MarkBatch probe;

        Destination(int shard) {
            this.shard = shard;
        }
    }

    /** @param spareFrames outlasts the cycle, so that the next makes no garbage */
    MarkOutbox(
            int source,
            long cycle,
            GcContext context,
            GcCounters counters,
            ArrayDeque<Writer> spareFrames,
            long nowNs) {
        this.spareFrames = spareFrames;
        this.loop = context.loop();
        this.source = source;
        this.cycle = cycle;
        // Random, so that an acknowledgement meant for another outbox matches nothing.
        this.nextToken = context.loop().random().nextLong();
        this.routes = context.routes();
        this.resendNs = context.settings().resendNs();
        this.counters = counters;
        this.shortBatchesPaidToNs = nowNs - SHORT_BATCH_BURST * SHORT_BATCH_GAP_NS;
        this.nextResendCheckNs = nowNs;
        this.lastAcknowledgedNs = nowNs;
        this.roundTripNs = resendNs;
    }

    boolean isEmpty() {
        return unacknowledged == 0;
    }

    boolean isFull() {
        return unacknowledged >= MAX_REFS;
    }

    /** Has all the marks so far sent, without waiting for their batches to fill. */
    void flush() {
        flushToken = nextToken;
        unflushedBatches = unacknowledgedBatches;
    }

    /** Whether some mark from before the latest {@link #flush} is not acknowledged yet. */
    boolean isFlushing() {
        return unflushedBatches > 0;
    }

    void add(long ref, int hops) {
        int shard = Refs.shard(ref);
        MarkBatch batch = shard < open.length ? open[shard] : null;
        if (batch == null) batch = openBatch(shard, hops);
        ShardMarkMessage.add(batch.frame, ref);
        unacknowledged++;
        if (++batch.refs < BATCH_REFS) return;
        open[shard] = null;
        noteIfFilled(Objects.requireNonNull(byShard[shard]));
    }

    private Destination addDestination(int shard) {
        check(shard != source, "G4: only marks for other shards are sent");
        if (shard >= byShard.length) {
            byShard = Arrays.copyOf(byShard, 2 * shard);
            open = Arrays.copyOf(open, 2 * shard);
        }
        Destination to = new Destination(shard);
        byShard[shard] = to;
        destinations.add(to);
        return to;
    }

    private MarkBatch openBatch(int shard, int hops) {
        Destination to = shard < byShard.length ? byShard[shard] : null;
        if (to == null) to = addDestination(shard);
        long token = nextToken++;
        unacknowledgedBatches++;
        // One that follows a full batch will probably be full too.
        int bytes = to.unsent.isEmpty() ? SHORT_FRAME_BYTES : SHORT_FRAME_BYTES + BATCH_REFS * Long.BYTES;
        Writer frame = spareFrames.isEmpty() ? new Writer(bytes) : spareFrames.removeLast();
        MarkBatch batch = new MarkBatch(token, ShardMarkMessage.begin(frame, to.shard, source, cycle, token, hops));
        to.unsent.add(batch);
        open[shard] = batch;
        enqueue(to);
        return batch;
    }

    private void enqueue(Destination to) {
        if (to.isWaiting) return;
        to.isWaiting = true;
        waiting.add(to);
    }

    /** Returns whether that batch was awaited. */
    boolean acknowledge(int shard, long token, long nowNs) {
        Destination to = shard < byShard.length ? byShard[shard] : null;
        if (to == null) return false;
        if (to.probe != null && to.probe.token == token) {
            to.answeredSending = Math.max(to.answeredSending, to.probe.firstSending);
            to.probe = null;
            resendOvertaken(to, 0, nowNs);
            return false;
        }
        for (Iterator<MarkBatch> batches = to.inFlight.iterator(); batches.hasNext(); ) {
            MarkBatch batch = batches.next();
            if (batch.token != token) continue;
            batches.remove();
            if (spareFrames.size() < SPARE_FRAMES) spareFrames.add(batch.frame);
            if (batch.latestSending == batch.firstSending) roundTripNs += (nowNs - batch.sentNs - roundTripNs) / 16;
            to.answeredSending = Math.max(to.answeredSending, batch.firstSending);
            if (to.probe != null && to.probe.firstSending < to.answeredSending) to.probe = null;
            lastAcknowledgedNs = nowNs;
            lastToAcknowledge = shard;
            unacknowledged -= batch.refs;
            unacknowledgedBatches--;
            if (isFlushing() && token - flushToken < 0) unflushedBatches--;
            to.lastProgressNs = nowNs;
            to.doublings = 0;
            if (!batch.isDeferred) batchesInFlight--;
            check(unacknowledged >= 0 && batchesInFlight >= 0, "G5: a batch is acknowledged once");
            noteIfFilled(to);
            sendFullBatch(nowNs);
            if (!to.unsent.isEmpty()) enqueue(to);
            return true;
        }
        return false;
    }

    /**
     * @param drained whether no more marks are coming for now, so that short batches should go
     * @return how soon to be called again even if nothing happens
     */
    long send(boolean drained, long nowNs) {
        long untilNs = loop.nanoTime() + MAX_SENDING_NS;
        while (sendFullBatch(nowNs)) if (loop.nanoTime() - untilNs > 0) return 0;
        if (nowNs - nextResendCheckNs >= 0) resendOverdue(nowNs);
        shortBatchesPaidToNs = Math.max(shortBatchesPaidToNs - nowNs, -SHORT_BATCH_BURST * SHORT_BATCH_GAP_NS) + nowNs;
        while ((drained || isFlushing()) && hasPlaceIn(SHORT_BATCH_WINDOW) && !waiting.isEmpty()) {
            if (shortBatchesPaidToNs - nowNs > 0) return shortBatchesPaidToNs - nowNs;
            Destination to = waiting.remove();
            to.isWaiting = false;
            // It is queued again when an acknowledgement comes, and its batch grows meanwhile.
            if (to.unsent.isEmpty() || to.inFlight.size() > 1) continue;
            boolean defers = routes.savesPackets() && unacknowledgedBatches >= MIN_WAITING_TO_DEFER;
            shortBatchesPaidToNs += sendFirst(to, defers, nowNs) ? DEFERRED_BATCH_GAP_NS : SHORT_BATCH_GAP_NS;
            if (loop.nanoTime() - untilNs > 0) return 0;
        }
        return resendNs / 2;
    }

    /** Returns whether it found one that could go. */
    private boolean sendFullBatch(long nowNs) {
        while (hasPlaceIn(WINDOW) && !filled.isEmpty()) {
            Destination to = filled.remove();
            to.isFilled = false;
            if (!canSendFull(to)) continue;
            sendFirst(to, false, nowNs);
            noteIfFilled(to);
            return true;
        }
        return false;
    }

    private boolean hasPlaceIn(int window) {
        return batchesInFlight < window + destinations.size() / DESTINATIONS_PER_PLACE;
    }

    private static boolean canSendFull(Destination to) {
        return !to.unsent.isEmpty()
                && to.unsent.getFirst().refs == BATCH_REFS
                && to.inFlight.size() < BATCHES_IN_FLIGHT;
    }

    private void noteIfFilled(Destination to) {
        if (to.isFilled || !canSendFull(to)) return;
        to.isFilled = true;
        filled.add(to);
    }

    /** Returns whether the batch was deferred. */
    private boolean sendFirst(Destination to, boolean defers, long nowNs) {
        MarkBatch batch = to.unsent.remove();
        if (to.unsent.isEmpty()) open[to.shard] = null;
        if (batch.refs > MAX_FEW_REFS && routes.map().protocol() >= ShardMarkMessage.PACKED_SINCE_PROTOCOL)
            ShardMarkMessage.endPacked(batch.frame);
        else ShardMarkMessage.end(batch.frame);
        if (to.inFlight.isEmpty()) to.lastProgressNs = nowNs;
        to.inFlight.add(batch);
        batch.isDeferred = defers && batch.frame.length() <= Link.MAX_DEFERRED_BYTES;
        if (!batch.isDeferred) batchesInFlight++;
        counters.marksSent += batch.refs;
        sentRefs += batch.refs;
        transmit(to, batch, batch.isDeferred, nowNs);
        return batch.isDeferred;
    }

    private void resendOverdue(long nowNs) {
        nextResendCheckNs = nowNs + resendNs / 4;
        long longestNs = resendNs * (1 + destinations.size() / DESTINATIONS_PER_PATIENCE);
        long patienceNs = Math.clamp(PATIENCE_ROUND_TRIPS * roundTripNs, resendNs, longestNs);
        for (Destination to : destinations) {
            if (to.inFlight.isEmpty()) continue;
            resendOvertaken(to, patienceNs, nowNs);
            if (nowNs - to.lastProgressNs < patienceNs << to.doublings) continue;
            to.doublings = Math.min(MAX_DOUBLINGS, to.doublings + 1);
            to.lastProgressNs = nowNs;
            // In case the guess is dead: any other member will answer with a redirect, or as the new leader.
            routes.sendToOthers(to.shard, ask(to, nowNs).frame);
        }
    }

    /**
     * A silent shard is more often slow than short of a frame, and to send it all again would bury it. So, as in TCP's RACK-TLP, an
     * empty batch goes behind the others, and only those that it overtakes are sent again. Returns a small batch that has gone.
     */
    private MarkBatch ask(Destination to, long nowNs) {
        if (to.inFlight.stream().allMatch(batch -> batch.refs <= MAX_FEW_REFS)) {
            for (MarkBatch batch : to.inFlight) transmit(to, batch, false, nowNs);
            return to.inFlight.getFirst();
        }
        MarkBatch probe = to.probe;
        if (probe == null) {
            long token = nextToken++;
            probe = new MarkBatch(token, ShardMarkMessage.begin(new Writer(), to.shard, source, cycle, token, 0));
            to.probe = probe;
        }
        transmit(to, probe, false, nowNs);
        return probe;
    }

    /** @param ageNs a younger one may only have taken a slower way */
    private void resendOvertaken(Destination to, long ageNs, long nowNs) {
        for (MarkBatch batch : to.inFlight) {
            if (batch.latestSending >= to.answeredSending || nowNs - batch.sentNs < ageNs) continue;
            to.lastProgressNs = nowNs;
            transmit(to, batch, false, nowNs);
        }
    }

    private void transmit(Destination to, MarkBatch batch, boolean defers, long nowNs) {
        batch.latestSending = ++frames;
        batch.sentNs = nowNs;
        if (batch.firstSending == 0) batch.firstSending = frames;
        else resentRefs += batch.refs;
        Link link = routes.toLeader(to.shard);
        if (link != null && defers) link.defer(batch.frame);
        else if (link != null) link.send(batch.frame);
    }

    /** For the log, with times in milliseconds from then. */
    String describe(long sinceNs) {
        return "It sent %d marks, and %d again, in %d frames with a round trip of %d. The last to acknowledge was shard %d, at %d"
                .formatted(
                        sentRefs,
                        resentRefs,
                        frames,
                        roundTripNs / 1_000_000,
                        lastToAcknowledge,
                        (lastAcknowledgedNs - sinceNs) / 1_000_000);
    }
}
