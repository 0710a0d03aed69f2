package io.driftwood.raft.config;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest full-restart recoveries that a log has been through, oldest first. Within an epoch, only there can a group's
 * history fork: if too many disks were old, it goes on without entries that others have committed. The two pasts then
 * use the same indexes and terms, so Raft's log matching can't tell them apart, and this can (R4).
 */
public record Lineage(List<Recovery> recoveries) {
    public static final Lineage NONE = new Lineage(List.of());

    private static final int MAX_RECOVERIES = 3;

    /**
     * @param index that of its first entry
     * @param mark random, since two may begin at one index
     */
    public record Recovery(long index, int mark) {
        void write(Writer out) {
            out.i64(index).i32(mark);
        }

        static Recovery read(Reader in) {
            return new Recovery(in.i64(), in.i32());
        }
    }

    public Lineage after(Recovery next) {
        int forgotten = Math.max(0, recoveries.size() + 1 - MAX_RECOVERIES);
        return new Lineage(Stream.concat(recoveries.stream().skip(forgotten), Stream.of(next))
                .toList());
    }

    /** Whether a log that has this lineage at that index has passed by a recovery of the other's without it. */
    public boolean misses(Lineage other, long index) {
        long rememberedFrom =
                recoveries.size() < MAX_RECOVERIES ? 0 : recoveries.getFirst().index();
        for (Recovery each : other.recoveries) {
            if (each.index() >= rememberedFrom && each.index() <= index && !recoveries.contains(each)) return true;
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
        return recoveries.size() < MAX_RECOVERIES || recoveries.getFirst().index() <= index;
    }

    void write(Writer out) {
        out.list(recoveries, Recovery::write);
    }

    static Lineage read(Reader in) {
        return new Lineage(in.list(Recovery::read));
    }
}
