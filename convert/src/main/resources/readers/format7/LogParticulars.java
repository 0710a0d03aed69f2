package io.driftwood.shard;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.wire.Writer;

/** What a log of format 7 knows of itself. */
final class LogParticulars {
    private LogParticulars() {}

    static boolean isWhole(RaftLog log) {
        return log.isWhole();
    }

    static boolean isEndInDoubt(RaftLog log, int node) {
        return log.isEndInDoubt(node);
    }

    static String damageIn(RaftLog log) {
        return log.damageAfter(0);
    }

    static void writeLineage(Configuration members, Writer out) {
        out.list(
                members.lineage().recoveries(),
                (each, to) -> to.i64(each.index()).i32(each.mark()));
    }
}
