package io.driftwood.gc.local;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.CycleState;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcContext;
import io.driftwood.gc.GcCounters;
import io.driftwood.gc.GcLog;
import io.driftwood.gc.GcLogRecord;
import io.driftwood.gc.RootProvider;
import io.driftwood.gc.SweepBatcher;
import io.driftwood.gc.Tracer;
import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Alarm;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.LongQueue;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SessionId;
import io.driftwood.wire.Writer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * A leader collects its shard alone, with no message to anyone (L1 to L5). Like the global mark it traces a snapshot,
 * in slices, behind a barrier of its own.
 *
 * <p>The exported objects are its remembered set. Unlike a generational collector's, that records the targets of edges
 * from outside and not their sources, in one sticky bit each: only a global cycle can free an exported object.
 */
public final class LocalCollector implements Tracer.Policy {
    /** A pass that finds little comes round again only after so long for each object: a few percent of a core. */
    private static final long REST_NS_PER_OBJECT = 4_000;

    /** A global sweep takes the same garbage, so the rest begins anew after each, up to this many times its length. */
    private static final int MAX_RESTS = 4;

    /** Two and a half of the widest objects. */
    private static final int MAX_POSTPONED = 5 << 17;

    private static final int MAX_BATCH_WORK = 256;
    private static final int BATCHES_IN_FLIGHT = 8;

    private final Heap heap;
    private final CycleState state;
    private final RootProvider roots;
    private final GcLog log;
    private final CollectorSettings settings;
    private final Account account;
    private final Tracer tracer;
    private final SweepBatcher batcher;
    private final LongConsumer shade = this::shadeLater;

    /** References that this pass has yet to shade. It can't end before it has (L6). */
    private final LongQueue postponed = new LongQueue();

    /** Those of prepared images have room of their own, or they could end every pass. The limit on locks bounds them. */
    private int preparedRefs;

    /** An edge has gone that this pass could not take note of, so it must free nothing. */
    private boolean hasMissedOne;

    /** L1. No other shard can point to these. They were all allocated under this leader, which is L4. */
    private final Bitmap unexported = new Bitmap();

    private final Long2ObjectHashMap<ClientRootSet> clients = new Long2ObjectHashMap<>();

    /** Those that this pass has yet to take as roots. */
    private final ArrayDeque<ClientRootSet> unshaded = new ArrayDeque<>();

    /** The sessions among {@link #clients} that have been fenced. */
    private final LongArrayList departed = new LongArrayList();

    private int fencedCount;

    private enum Stage {
        RESTING,
        TRACING,
        FREEING
    }

    private Stage stage = Stage.RESTING;
    private int found;
    private boolean paidOff = true;
    private boolean changed;
    private long restingSinceNs;
    private long allocatedAtStart;
    private long sweptNs;

    public LocalCollector(
            Heap heap,
            CycleState state,
            RootProvider roots,
            GcLog log,
            GcContext context,
            GcCounters counters,
            Account account) {
        long nowNs = context.loop().nanoTime();
        this.account = account;
        this.heap = heap;
        this.state = state;
        this.roots = roots;
        this.log = log;
        this.settings = context.settings();
        this.tracer = new Tracer(heap, this, context, counters);
        this.batcher = new SweepBatcher(heap, log, this::garbage, BATCHES_IN_FLIGHT);
        this.restingSinceNs = nowNs;
        this.sweptNs = nowNs;
        this.allocatedAtStart = heap.allocated();
    }

    public ClientRootSet clientRoots(long session) {
        ClientRootSet client = clients.get(session);
        return client != null
                ? client
                : clients.computeIfAbsent(session, (long _) -> new ClientRootSet(heap, unexported, tracer, account));
    }

    /** L2. An expired program will never say what it sent to other shards, so all that it held is exported, in slices. */
    public void fenced(ExpiredPrograms fence) {
        if (fence.count() == fencedCount) return;
        fencedCount = fence.count();
        departed.clear();
        clients.forEachLong((session, _) -> {
            if (fence.excludes(SessionId.program(session))) departed.addLong(session);
        });
    }

    /** A set leaves {@link #clients} only as it is exported. Were it neither, a pass would free what another shard points to. */
    private void exportDeparted(int budget) {
        while (budget > 0 && !departed.isEmpty()) {
            ClientRootSet client = Objects.requireNonNull(clients.remove(departed.removeAt(departed.size() - 1)));
            budget -= 1 + client.size();
            client.clear();
        }
    }

    /** To check the generation would be a cache miss. A stale reference only leaves a newer object to the global mark. */
    public void export(long ref) {
        if (heap.isLocal(ref)) unexported.clear(Refs.slot(ref));
    }

    /** The same for all that a valid image points to. */
    public void exportRefsOf(byte[] image, int at) {
        for (int field = ObjectLayout.refs(Bytes.i64(image, at)) - 1; field >= 0; field--) {
            long ref = Bytes.i64(image, at + ObjectLayout.refOffset(field));
            // Which shard it is on is a toss-up, so nothing branches on that alone.
            int isLocal = heap.localBit(ref);
            if ((unexported.bit(Refs.slot(ref) & -isLocal) & isLocal) != 0) unexported.clear(Refs.slot(ref));
        }
    }

    public void onAllocate(int word, long bits) {
        unexported.setAll(word, bits);
        if (stage != Stage.RESTING) tracer.markBlack(word, bits);
    }

    public void onDelete(long ref) {
        if (stage == Stage.TRACING && heap.contains(ref)) tracer.shade(Refs.slot(ref));
    }

    /** As {@link #onDelete}, but in a later slice. If the object is freed meanwhile, its own edges come here in turn. */
    public void shadeLater(long ref) {
        if (stage != Stage.TRACING || !heap.isLocal(ref)) return;
        if (postponed.size() < MAX_POSTPONED + preparedRefs) postponed.add(ref);
        else abandonTrace();
    }

    /** G11: the same for references that are only copied. Some may be null or remote. */
    private void shadeAllLater(LongBuffer refs) {
        preparedRefs += refs.remaining();
        postponed.addAll(refs);
    }

    /** L6: edges are going unseen, and one of them may be this trace's only path to a live object. */
    public void abandonTrace() {
        if (stage == Stage.TRACING) hasMissedOne = true;
    }

    /** Something may have become garbage. */
    public void noteChange() {
        changed = true;
    }

    /** A global cycle has freed its garbage here. One that is stuck or given up is no reason to rest. */
    public void swept(long nowNs) {
        sweptNs = nowNs;
    }

    public boolean isResting() {
        return stage == Stage.RESTING;
    }

    public boolean isTracing() {
        return stage == Stage.TRACING;
    }

    /** Returns whether it did a slice. */
    public boolean slice(int budget, long nowNs, Alarm alarm) {
        if (!departed.isEmpty()) {
            exportDeparted(budget);
            return true;
        }
        return switch (stage) {
            case RESTING -> isDue(nowNs, alarm) && begin();
            case TRACING -> {
                trace(budget, nowNs);
                yield true;
            }
            case FREEING -> !batcher.isAhead() && proposeFrees(Math.min(budget, MAX_BATCH_WORK), nowNs);
        };
    }

    /** A pass scans the whole shard, so it keeps up with allocation only while the last one was worth that. */
    private boolean isDue(long nowNs, Alarm alarm) {
        if (!changed) return false;
        long allocated = heap.allocated() - allocatedAtStart;
        if (paidOff && allocated >= Math.max(settings.minGarbage(), heap.objects() / 4)) return true;
        long usualNs = REST_NS_PER_OBJECT * heap.objects();
        long restNs = Math.clamp(sweptNs - restingSinceNs + usualNs, usualNs, MAX_RESTS * usualNs);
        long leftNs = restingSinceNs - nowNs + Math.max(settings.idleCycleNs(), restNs);
        if (leftNs > 0) alarm.ringWithin(leftNs, nowNs);
        return leftNs <= 0;
    }

    /** The snapshot is of this instant. The roots can be taken later, because none stops being one unseen. */
    private boolean begin() {
        changed = false;
        allocatedAtStart = heap.allocated();
        found = 0;
        stage = Stage.TRACING;
        tracer.begin(roots.walkPins(), Tracer.Sieve.KEEPS_NONE);
        batcher.begin(heap.words());
        for (ClientRootSet client : clients.values()) if (client.beginShading()) unshaded.add(client);
        preparedRefs = 0;
        roots.forEachUnexportedTransitPin(shade, this::shadeAllLater);
        return true;
    }

    private void trace(int budget, long nowNs) {
        // These come first, so that a client root which is exported before it is shaded is still in time to be a root.
        while (budget > 0 && !unshaded.isEmpty()) {
            budget = unshaded.getFirst().shade(budget);
            if (budget > 0) unshaded.remove();
        }
        if (!unshaded.isEmpty()) return;
        if (hasMissedOne) {
            changed = true;
            rest(nowNs);
            return;
        }
        long next = postponed.start();
        for (; budget > 0 && next < postponed.end(); budget--) onDelete(postponed.get(next++));
        postponed.dropBefore(next);
        if (postponed.size() > 0) return;
        tracer.scan(budget);
        if (tracer.hasOnlyRoots()) rest(nowNs);
        else if (!tracer.hasGrey()) stage = Stage.FREEING;
    }

    /**
     * L1, L5. What may not be freed is a root, and that covers all that is grey in the global mark. If the cycle
     * moves on between two words, either all that this pass can find is too old to be freed, or none of it is.
     */
    @Override
    public long grey(int word) {
        return ~(unexported.word(word) & state.freeableLocally().word(word));
    }

    @Override
    public long black(int word) {
        return 0;
    }

    @Override
    public long skipped(int word) {
        return 0;
    }

    @Override
    public void remote(long[] refs, int from, int to) {}

    private boolean proposeFrees(int budget, long nowNs) {
        if (!batcher.seek()) {
            if (!batcher.isDone()) return true;
            if (!batcher.isApplied()) return false;
            rest(nowNs);
            return true;
        }
        Writer record = GcLogRecord.FREE.begin(log, RefWord.BYTES * budget);
        if (record == null) return false;
        while (batcher.work() < budget && batcher.hasRoom()) {
            int word = batcher.nextWord();
            // With its generation: a sweep may free a slot, and a request fill it, before this is applied.
            RefWord garbage = new RefWord(word, heap.generationOf(word), batcher.take());
            found += garbage.count();
            if (garbage.mask() != 0) garbage.write(record);
        }
        batcher.propose();
        return true;
    }

    private long garbage(int word) {
        return heap.live().word(word) & ~tracer.marked().word(word);
    }

    private void rest(long nowNs) {
        stage = Stage.RESTING;
        postponed.restartAt(0);
        hasMissedOne = false;
        restingSinceNs = nowNs;
        paidOff = found > heap.objects() / 8;
    }

    public long residentBytes() {
        return unexported.sizeBytes() + tracer.residentBytes() + Long.BYTES * postponed.size();
    }
}
