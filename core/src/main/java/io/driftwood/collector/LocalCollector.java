package io.driftwood.collector;

import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Alarm;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Map;
import java.util.TreeMap;

/**
 * A leader collects its shard alone, with no message to anyone (L1 to L5). Like the global mark it traces a snapshot,
 * in slices, behind a barrier of its own.
 */
final class LocalCollector {
    /** A pass that finds little comes round again only after so long for each object: under 1% of a core. */
    private static final long REST_NS_PER_OBJECT = 4_000;

    private static final int MAX_FREES = 4096;

    private final Heap heap;
    private final CycleState state;
    private final Owner owner;
    private final Proposer log;
    private final CollectorSettings settings;
    private final Tracer tracer;

    /** L1. Another shard may point to these. */
    private final Bitmap exported = new Bitmap();

    private final Map<Integer, Loans> loans = new TreeMap<>();
    private final Bitmap roots = new Bitmap();

    private enum Stage {
        RESTING,
        TRACING,
        FREEING
    }

    private Stage stage = Stage.RESTING;
    private int nextWord;
    private int wordsAtStart;
    private int found;
    private boolean awaitsLog;
    private boolean paidOff = true;
    private boolean changed;
    private long restingSinceNs;
    private long allocatedAtStart;

    LocalCollector(Heap heap, CycleState state, Owner owner, Proposer log, CollectorSettings settings, long nowNs) {
        this.heap = heap;
        this.state = state;
        this.owner = owner;
        this.log = log;
        this.settings = settings;
        this.tracer = new Tracer(heap, _ -> {});
        this.restingSinceNs = nowNs;
        this.allocatedAtStart = heap.allocated();
        // L4. The last leader's loans and exports went with it.
        exported.copyFrom(heap.live());
    }

    Loans loansTo(int program) {
        Loans lent = loans.get(program);
        return lent != null ? lent : loans.computeIfAbsent(program, _ -> new Loans(heap, exported));
    }

    /** L2. An expired program will never say what it sent to other shards. */
    void fenced(Fence fence) {
        loans.forEach((program, lent) -> {
            if (fence.excludes(program)) lent.exportAll();
        });
        loans.keySet().removeIf(fence::excludes);
    }

    void export(long ref) {
        if (heap.contains(ref)) exported.set(Refs.slot(ref));
    }

    void born(int slot) {
        exported.clear(slot);
        if (stage != Stage.RESTING) tracer.marked.set(slot);
    }

    void removed(long ref) {
        if (stage == Stage.TRACING && heap.contains(ref)) tracer.shade(Refs.slot(ref));
    }

    /** Something may have become garbage. */
    void noteChange() {
        changed = true;
    }

    /** Returns whether it did a slice. */
    boolean slice(int budget, long nowNs, Alarm alarm) {
        return switch (stage) {
            case RESTING -> isDue(nowNs, alarm) && begin(nowNs);
            case TRACING -> {
                tracer.scan(budget);
                if (!tracer.hasGrey()) stage = Stage.FREEING;
                yield true;
            }
            case FREEING -> !awaitsLog && proposeFrees(Math.min(budget, MAX_FREES), nowNs);
        };
    }

    /** A pass scans the whole shard, so it keeps up with allocation only while the last one was worth that. */
    private boolean isDue(long nowNs, Alarm alarm) {
        if (!changed) return false;
        long allocated = heap.allocated() - allocatedAtStart;
        if (paidOff && allocated >= Math.max(settings.leastGarbage(), heap.objects() / 4)) return true;
        long leftNs = restingSinceNs - nowNs + Math.max(settings.idleCycleNs(), REST_NS_PER_OBJECT * heap.objects());
        if (leftNs > 0) alarm.ringWithin(leftNs, nowNs);
        return leftNs <= 0;
    }

    private boolean begin(long nowNs) {
        changed = false;
        allocatedAtStart = heap.allocated();
        wordsAtStart = heap.words();
        nextWord = 0;
        found = 0;
        roots.copyFrom(exported);
        for (Loans lent : loans.values()) lent.addTo(roots);
        owner.forEachPin(pin -> {
            if (heap.contains(pin)) roots.set(Refs.slot(pin));
        });
        // L3, L5. What may not be freed is a root, and that covers all that is grey in the global mark.
        roots.invert(wordsAtStart);
        roots.and(heap.live());
        roots.and(state.freeableLocally());
        boolean hasCandidates = roots.next(0) >= 0;
        roots.invert(wordsAtStart);
        if (!hasCandidates) {
            rest(nowNs);
        } else {
            tracer.begin(roots, new Bitmap());
            stage = Stage.TRACING;
        }
        return true;
    }

    private boolean proposeFrees(int budget, long nowNs) {
        while (nextWord < wordsAtStart && garbage(nextWord) == 0) nextWord++;
        if (nextWord == wordsAtStart) {
            rest(nowNs);
            return true;
        }
        Writer record = Step.FREE.begin(log, 8 * (budget + 64));
        if (record == null) return false;
        for (int stop = found + budget; nextWord < wordsAtStart && found < stop; nextWord++) {
            for (long word = garbage(nextWord); word != 0; word &= word - 1, found++) {
                // With its generation: a sweep may free the slot, and a request fill it, before this is applied.
                record.i64(heap.refAt(64 * nextWord + Long.numberOfTrailingZeros(word)));
            }
        }
        log.endRecord();
        awaitsLog = true;
        log.afterApply(() -> awaitsLog = false);
        return true;
    }

    private long garbage(int word) {
        return heap.live().word(word) & ~tracer.marked.word(word);
    }

    private void rest(long nowNs) {
        stage = Stage.RESTING;
        restingSinceNs = nowNs;
        paidOff = found > heap.objects() / 8;
    }

    long residentBytes() {
        return exported.sizeBytes() + roots.sizeBytes() + tracer.residentBytes();
    }
}
