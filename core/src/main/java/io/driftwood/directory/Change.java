package io.driftwood.directory;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** One step of the directory's log. An entry is a run of these. */
sealed interface Change {
    /** The first map of a new cluster, or the map that the nodes have after the directory has lost entries. */
    record Adopt(Charter charter) implements Change {}

    record SetMap(ClusterMap map) implements Change {}

    record Join(long nonce, String name, LeaseRange lease) implements Change {}

    /** @param boundary the one that the program named when it closed, or 0 (Q4) */
    record Expire(int program, long boundary) implements Change {}

    record BeginCycle(OutageBoundary boundary) implements Change {}

    record CompleteCycle(long cycle, boolean full, long tookMs) implements Change {}

    default void write(Writer out) {
        switch (this) {
            case Adopt adopt -> adopt.charter.write(out.u8(0));
            case SetMap set -> set.map.write(out.u8(1));
            case Join join -> join.lease.write(out.u8(2).i64(join.nonce).string(join.name));
            case Expire expire -> out.u8(3).i32(expire.program).i64(expire.boundary);
            case BeginCycle begin -> begin.boundary.write(out.u8(4));
            case CompleteCycle done -> out.u8(5).i64(done.cycle).bool(done.full).i64(done.tookMs);
        }
    }

    static Change read(Reader in) {
        int code = in.u8();
        return switch (code) {
            case 0 -> new Adopt(Charter.read(in));
            case 1 -> new SetMap(ClusterMap.read(in));
            case 2 -> new Join(in.i64(), in.string(), LeaseRange.read(in));
            case 3 -> new Expire(in.i32(), in.i64());
            case 4 -> new BeginCycle(OutageBoundary.read(in));
            case 5 -> new CompleteCycle(in.i64(), in.bool(), in.i64());
            default -> throw new IllegalStateException("the directory's log has a change of unknown kind " + code);
        };
    }
}
