package io.driftwood.shard;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.wire.Writer;

/** A log of format 3 had no marks on a copy that was being refilled, and no lineage. */
final class LogParticulars {
    private LogParticulars() {}

    static boolean isWhole(RaftLog log) {
        return true;
    }

    static boolean isEndInDoubt(RaftLog log, int node) {
        return false;
    }

    static String damageIn(RaftLog log) {
        return log.damage();
    }

    static void writeLineage(Configuration members, Writer out) {
        out.i32(0);
    }
}
