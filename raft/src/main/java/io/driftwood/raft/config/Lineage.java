package io.driftwood.raft.config;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest full-restart recoveries that a log has been through, oldest first. Only there can a group's
 * history fork: if too many disks were old, it goes on without entries that others have committed. The two pasts then
 * use the same indexes and terms, so Raft's log matching can't tell them apart, and this can (R4).
 */
public record Lineage(List<Recovery> recoveries) {
    public static final Lineage NONE = new Lineage(List.of());

    /** Every configuration repeats them, so nodes that keep crashing must not add to them for ever. */
    public static final int MAX_RECOVERIES = 100;

    /** No lineage is cut shorter than this, by any build. So one that is shorter has forgotten nothing. */
    private static final int MIN_KEPT = 3;

    /** Nor has one that begins with this. It lies before every index, so it is never compared. */
    private static final Recovery BEGINNING = new Recovery(-1, 0);

    /**
     * @param index that of its first entry
     * @param mark random, since two may begin at one index
     */
    public record Recovery(long index, int mark) {
        /** One that begins after that index. */
        public static Recovery after(long lastIndex, Identity leader) {
            return new Recovery(lastIndex + 1, Long.hashCode(leader.incarnation()));
        }

        void write(Writer out) {
            out.i64(index).i32(mark);
        }

        static Recovery read(Reader in) {
            return new Recovery(in.i64(), in.i32());
        }
    }

    public Lineage after(Recovery next) {
        List<Recovery> all = new ArrayList<>(recoveries);
        all.add(next);
        if (all.size() == MIN_KEPT) all.addFirst(BEGINNING);
        return new Lineage(all).latest(MAX_RECOVERIES);
    }

    /** Enough for a log that has come further, and has its whole lineage, to tell whether this one is of its past. */
    public Lineage abridged() {
        return latest(MIN_KEPT);
    }

    private Lineage latest(int count) {
        return new Lineage(List.copyOf(recoveries.subList(Math.max(0, recoveries.size() - count), recoveries.size())));
    }

    /** Whether a log that has this lineage at that index has passed by a recovery of the other's without it. */
    public boolean misses(Lineage other, long index) {
        for (Recovery each : other.recoveries) {
            boolean isKnown = !each.equals(BEGINNING) && each.index() <= index && remembers(each.index());
            if (isKnown && !recoveries.contains(each)) return true;
        }
        return false;
    }

    /** The mark of the latest recovery up to that index, or 0 if there was none or it is forgotten. */
    public int markAt(long index) {
        for (int i = recoveries.size() - 1; i >= 0; i--)
            if (recoveries.get(i).index() <= index) return recoveries.get(i).mark();
        return 0;
    }

    public boolean remembers(long index) {
        return recoveries.size() < MIN_KEPT || recoveries.getFirst().index() <= index;
    }

    void write(Writer out) {
        out.list(recoveries, Recovery::write);
    }

    static Lineage read(Reader in) {
        return new Lineage(in.list(Recovery::read));
    }
}
