package io.driftwood.collector;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.heap.Heap;
import io.driftwood.heap.Pieces;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.wire.Horizon;
import io.driftwood.wire.Image;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.ShardStats;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One member's collector. The shard tells it of every birth and every reference that is removed, and passes it its
 * records from the log. Only these records ever free an object.
 */
public final class Collector {
    private static final int PIN = Refs.MAX_SLOTS;

    private final Heap heap;
    private final Owner owner;
    private final Surroundings around;
    private final CycleState state;
    private final Counters counters = new Counters();
    private final LongConsumer keep = this::keep;
    private @Nullable Leader leader;

    public Collector(Heap heap, Owner owner, Surroundings around) {
        this.heap = heap;
        this.owner = owner;
        this.around = around;
        this.state = new CycleState(heap, around.settings().maxOwed());
    }

    /** @param loans what the lists of loans are counted in, for the term */
    public Leader startLeading(Proposer log, Account loans) {
        leader = new Leader(heap, state, owner, log, around, counters, loans);
        return leader;
    }

    public void stopLeading() {
        leader = null;
    }

    public void born(int slot) {
        state.born(slot);
        if (leader == null) return;
        leader.marker.born(slot);
        leader.local.born(slot);
    }

    /** G1: the barrier. */
    public void removed(int holder, long ref) {
        if (ref == Refs.NULL) return;
        if (leader != null) leader.local.removed(ref);
        if (state.guards(holder)) keep(ref);
    }

    /** G1: the barrier, for every reference that the holder has. */
    public void removedAll(int holder) {
        for (int field = Image.refs(heap.header(holder)) - 1; field >= 0; field--) {
            removed(holder, heap.getRef(holder, field));
        }
    }

    /** G1: the barrier, for a pin. */
    public void unpinned(long ref) {
        removed(PIN, ref);
    }

    /**
     * T4: a move begins. If its program holds the object, the mark finds it anyway. But a rogue one may move garbage
     * after TRACE has seeded what is moving, and a sweep that met a moving object would stop every member.
     */
    public void departing(int slot) {
        if (state.phase == Phase.TRACING || state.phase == Phase.SWEEPING) state.bornSinceArm.set(slot);
    }

    private void keep(long ref) {
        if (state.phase.isMarking() && state.keep(ref) && leader != null) leader.marker.seeded(Refs.slot(ref));
    }

    /** L1: another shard is about to learn of this object. */
    public void export(long ref) {
        if (leader != null) leader.local.export(ref);
    }

    public boolean isFenced(int program) {
        return state.fence.excludes(program);
    }

    /** The horizon that this shard keeps. It must be forgotten before a party that it lacks is answered (Q3). */
    public Horizon horizon() {
        return state.kept;
    }

    /** Only while applying an entry. */
    public void forgetHorizon() {
        state.kept = Horizon.NONE;
    }

    /** G7: a forced recovery may have lost part of the cycle's state. */
    public void giveUpCycle() {
        forgetHorizon();
        end(Phase.GAVE_UP);
    }

    public void apply(Reader record) {
        long startNs = around.loop().nanoTime();
        long startCpuNs = leader == null ? 0 : around.loop().cpuTime(startNs);
        switch (Step.read(record)) {
            case COMMAND -> obey(Command.read(record));
            case SEED -> seed(record);
            case SWEEP -> sweep(record);
            case END -> {
                if (record.i64() == state.cycle && !state.phase.isOver()) end(Phase.read(record));
            }
            case FREE -> freeLocally(record);
            case FORGET -> forgetHorizon();
            case PAID -> paid(record);
        }
        // A follower does this aside, where it keeps no request waiting.
        if (leader == null) counters.collectorNs += around.loop().nanoTime() - startNs;
        else endSlice(startNs, startCpuNs);
    }

    private void endSlice(long startNs, long startCpuNs) {
        long endNs = around.loop().nanoTime();
        counters.slice(startNs, endNs, around.loop().cpuTime(endNs) - startCpuNs);
    }

    private void obey(Command command) {
        switch (command) {
            case Command.Open open -> fence(open.fence());
            case Command.Arm arm -> {
                if (arm.cycle() <= state.cycle) return;
                if (leader != null) leader.marker.end();
                state.arm(arm);
            }
            case Command.Trace trace -> {
                if (trace.cycle() != state.cycle || state.phase != Phase.ARMED) return;
                // G3. An expired program made no report, so from here on it must not store what it holds.
                fence(trace.fence());
                owner.forEachMoving(keep);
                state.phase = Phase.TRACING;
                if (leader != null) leader.marker.begin();
            }
            case Command.Poll _, Command.Sweep _ -> check(false, "only OPEN, ARM and TRACE are logged");
        }
    }

    private void fence(Fence fence) {
        state.fence = state.fence.and(fence);
        if (leader != null) leader.local.fenced(state.fence);
        owner.fenced(state.fence);
    }

    private void seed(Reader record) {
        if (record.i64() != state.cycle || !state.phase.isMarking()) return;
        while (record.hasMore()) {
            int slot = record.i32();
            state.seeds.set(slot);
            if (leader != null) leader.marker.seeded(slot);
        }
    }

    private void paid(Reader record) {
        if (record.i64() != state.cycle || !state.phase.isMarking()) return;
        state.owed.dropBefore(record.i64());
        if (leader != null) leader.marker.paid();
    }

    private void sweep(Reader record) {
        if (record.i64() != state.cycle || state.phase.isOver()) return;
        check(state.phase != Phase.ARMED && !state.opening, "G6: only a finished mark is swept");
        state.phase = Phase.SWEEPING;
        for (int index = record.i32(); record.hasMore(); index++) {
            long garbage = record.i64() & heap.live().word(index) & ~state.bornSinceArm.word(index);
            counters.freedBySweeps += Long.bitCount(garbage);
            heap.prepareToFree(index, garbage);
            for (; garbage != 0; garbage &= garbage - 1) free(64 * index + Long.numberOfTrailingZeros(garbage), false);
        }
    }

    private void freeLocally(Reader record) {
        while (record.hasMore()) {
            long ref = record.i64();
            int slot = Refs.slot(ref);
            // L5, again: a cycle may have begun since the leader looked.
            if (!heap.contains(ref) || !state.mayFreeLocally(slot)) continue;
            if (heap.isFrozen(slot)) continue; // a rogue program has since moved what it did not hold
            // L5. A program may have read one of its fields after reporting, and only then let go of it.
            if (state.guards(slot)) removedAll(slot);
            counters.freedLocally++;
            free(slot, true);
        }
    }

    private void free(int slot, boolean locally) {
        owner.freeing(heap.refAt(slot), locally);

        heap.free(slot);
    }

    private void end(Phase outcome) {
        state.end(outcome);
        if (leader == null) return;
        leader.marker.end();
        if (outcome == Phase.SWEPT && !state.opening)
            leader.local.swept(around.loop().nanoTime());
    }

    /** Does a slice of compaction if there is call to, and returns whether it did. */
    public boolean compact() {
        if (!heap.wantsCompaction()) return false;
        long startNs = around.loop().nanoTime();
        long startCpuNs = around.loop().cpuTime(startNs);
        heap.compact();
        endSlice(startNs, startCpuNs);
        return true;
    }

    public ShardStats stats(long requests) {
        long residentBytes = heap.residentBytes() + state.residentBytes();
        if (leader != null) residentBytes += leader.marker.residentBytes() + leader.local.residentBytes();
        return new ShardStats(
                heap.objects(),
                heap.bytes(),
                heap.allocated(),
                counters.freedBySweeps,
                counters.freedLocally,
                residentBytes,
                requests,
                counters.marksSent,
                counters.marksReceived,
                counters.collectorNs,
                counters.slices.everNs(),
                counters.slices.recentNs(around.loop().nanoTime()),
                counters.sliceCpu.everNs(),
                counters.sliceCpu.recentNs(around.loop().nanoTime()),
                counters.slowSlices);
    }

    public void write(Pieces out) {
        out.next().i64(counters.freedBySweeps).i64(counters.freedLocally);
        state.write(out);
    }

    public void read(Reader in) {
        counters.freedBySweeps = in.i64();
        counters.freedLocally = in.i64();
        state.read(in);
    }
}
