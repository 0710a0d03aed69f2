package io.driftwood.gc;

import io.driftwood.heap.Adoption;
import io.driftwood.heap.Heap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;

/**
 * H10: a salvage's hold on one shard. It is replicated. Every object of an earlier era is a root of the global mark, so all that it
 * points to stays too. A local collection needs no rule, since no leader of the new era has allocated those objects (L4).
 */
public final class HeldObjects {
    private final Heap heap;
    private final Adoption adoption;

    /** That of the latest hold to begin or end. */
    private int era;

    private boolean isOn;

    /**
     * Whether it was on when the latest cycle began. A mark for an object that is marked already is not logged (G8), so if the roots
     * went in the middle of a cycle, the next leader would miss live objects that only other shards point to.
     */
    private boolean isInCycle;

    public HeldObjects(Heap heap) {
        this.heap = heap;
        adoption = heap.adoption();
    }

    /** Each era's hold begins once and ends once, since a new leader may have an older map. */
    public boolean wouldChange(int ofEra, boolean toOn) {
        return toOn ? ofEra > era : isOn && ofEra >= era;
    }

    public void set(int ofEra, boolean toOn) {
        if (!wouldChange(ofEra, toOn)) return;
        era = ofEra;
        isOn = toOn;
    }

    public void onBarrierOn() {
        isInCycle = isOn;
    }

    /** Whether it keeps anything, now or until the latest cycle has ended. */
    public boolean hasEffect() {
        return isOn || isInCycle;
    }

    public boolean holds(long ref) {
        return isOn && Refs.era(ref) < heap.era() && heap.contains(ref);
    }

    /** More mark roots, of a word. */
    public long roots(int word) {
        return isInCycle ? adoption.ofEarlierEras(word) : 0;
    }

    public void write(Writer out) {
        out.u8(era).bool(isOn).bool(isInCycle);
    }

    public void read(Reader in) {
        era = in.u8();
        isOn = in.bool();
        isInCycle = in.bool();
    }
}
