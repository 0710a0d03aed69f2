package io.driftwood.collector;

import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.heap.Pieces;
import io.driftwood.wire.Horizon;
import io.driftwood.wire.LongQueue;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * What a mark must not forget, and so is replicated: the same on every member, and changed only by the log. From it a
 * new leader takes up the mark where the last one left it.
 */
final class CycleState {
    private final Heap heap;
    private final int maxOwed;

    long cycle;
    Phase phase = Phase.SWEPT;
    Fence fence = Fence.NONE;

    /** The shards that take part in this cycle. */
    BitSet present = new BitSet();

    /** This shard's objects that must be traced, unless they have been freed since or were born since TRACE. */
    final Bitmap seeds = new Bitmap();

    /** The remote references that the barrier has caught. Those before its start have been acknowledged (G9). */
    final LongQueue owed = new LongQueue();

    final Bitmap bornSinceArm = new Bitmap();
    final Bitmap bornSinceTrace = new Bitmap();

    /** The horizon that this shard has taken and not forgotten (Q1, Q3). */
    Horizon kept = Horizon.NONE;

    /** Whether this cycle opens a horizon, and so frees nothing. */
    boolean opening;

    /** Whether it goes on under a horizon that an earlier one opened. */
    private boolean partial;

    /** Q1: the objects born since the SWEEP of the cycle that opened the kept horizon. All others are old. */
    private final Bitmap fresh = new Bitmap();

    CycleState(Heap heap, int maxOwed) {
        this.heap = heap;
        this.maxOwed = maxOwed;
    }

    void born(int slot) {
        if (!kept.isNone() && !(opening && phase != Phase.SWEPT)) fresh.set(slot);
        if (phase.isOver()) return;
        bornSinceArm.set(slot);
        // G1. A deposed leader may have acknowledged a mark for this object, taking it for stale.
        if (phase == Phase.ARMED) seeds.set(slot);
        else bornSinceTrace.set(slot);
    }

    /**
     * G1, the barrier: whether a reference that is removed from this holder must be kept. Without it a program could
     * copy the only reference out of an unscanned object, after its report, and then erase the original.
     *
     * <p>It holds for scanned holders too, because their mark bits die with the leader. A holder born since TRACE is
     * never scanned, and holds only what a program could reach after its report.
     */
    boolean guards(int holder) {
        return phase.isMarking() && !bornSinceTrace.get(holder);
    }

    /** Puts a reference into seeds or owed. Returns whether it names an object here. */
    boolean keep(long ref) {
        // G8: by slot, whatever the generation, since that is how the marker followed the edge.
        if (heap.isLocal(ref) && Refs.slot(ref) < heap.slotCount()) {
            seeds.set(Refs.slot(ref));
            return true;
        }
        if (heap.isLocal(ref)) return false;
        if (!present.get(Refs.shard(ref))) return false;
        // G7: the cycle is given up, rather than the write refused.
        if (owed.size() == maxOwed) end(Phase.GAVE_UP);
        else owed.add(ref);
        return false;
    }

    void arm(Command.Arm arm) {
        end(Phase.ARMED);
        cycle = arm.cycle();
        present = new BitSet();
        for (int shard : arm.shards()) present.set(shard);
        Horizon horizon = arm.horizon();
        opening = horizon.id() == cycle;
        if (opening || horizon.id() != kept.id()) {
            kept = opening ? horizon : Horizon.NONE;
            fresh.clearAll();
        }
        partial = !horizon.isNone() && !opening;
    }

    /** Q2: more seeds, of a word. An absent party may hold any old object, and so anything that one leads to. */
    long old(int word) {
        return partial ? heap.live().word(word) & ~fresh.word(word) : 0;
    }

    /** Leaves the current cycle, for this phase. */
    void end(Phase next) {
        phase = next;
        seeds.clearAll();
        bornSinceArm.clearAll();
        bornSinceTrace.clearAll();
        owed.restartAt(0);
    }

    /**
     * L5: whether a local collection may free this object. An older one may be the target of a mark that is on its
     * way. Freed, it would turn that mark into no work, and G5 would not wait for the references that it held.
     */
    boolean mayFreeLocally(int slot) {
        return freeableLocally().get(slot);
    }

    Bitmap freeableLocally() {
        return switch (phase) {
            case ARMED -> bornSinceArm;
            case TRACING, SWEEPING -> bornSinceTrace;
            case SWEPT, GAVE_UP -> heap.live();
        };
    }

    long residentBytes() {
        return seeds.sizeBytes()
                + bornSinceArm.sizeBytes()
                + bornSinceTrace.sizeBytes()
                + fresh.sizeBytes()
                + 8L * owed.size();
    }

    void write(Pieces out) {
        out.next().i64(cycle).code(phase).u8(partial ? 2 : opening ? 1 : 0).longs(present.toLongArray());
        out.next().i64(owed.start()).i32((int) owed.size());
        // It is only ever added to at its end, so these stay as they are.
        for (LongBuffer chunk : owed.chunks()) out.share(chunk);
        fence.write(out.next());
        kept.write(out.next());
        for (Bitmap bits : List.of(seeds, bornSinceArm, bornSinceTrace, fresh)) bits.write(out);
    }

    void read(Reader in) {
        cycle = in.i64();
        phase = Phase.read(in);
        int kind = in.u8();
        opening = kind == 1;
        partial = kind == 2;
        present = BitSet.valueOf(in.longs());
        owed.restartAt(in.i64());
        for (int left = in.count(8); left > 0; left--) owed.add(in.i64());
        fence = Fence.read(in);
        kept = Horizon.read(in);
        for (Bitmap bits : List.of(seeds, bornSinceArm, bornSinceTrace, fresh)) bits.read(in);
    }
}
