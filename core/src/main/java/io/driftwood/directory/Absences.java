package io.driftwood.directory;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * The nodes that a coordinator found absent, for its successors to count on from. No safety rule rests on it.
 *
 * @param term that coordinator's
 * @param ageNs how long ago it found so
 */
public record Absences(long term, long ageNs, List<Absentee> nodes) {
    public record Absentee(int node, long forNs) {
        public void write(Writer out) {
            out.i32(node).i64(forNs);
        }

        public static Absentee read(Reader in) {
            return new Absentee(in.i32(), in.i64());
        }
    }

    public void write(Writer out) {
        out.i64(term).i64(ageNs).list(nodes, Absentee::write);
    }

    public static Absences read(Reader in) {
        return new Absences(in.i64(), in.i64(), in.list(Absentee::read));
    }
}
