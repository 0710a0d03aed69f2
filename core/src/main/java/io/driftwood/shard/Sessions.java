package io.driftwood.shard;

import io.driftwood.collector.Fence;
import io.driftwood.heap.Pieces;
import io.driftwood.wire.Reader;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * R5: every program's {@link Session}, and the bound on the replies that they keep. A request of a few bytes can have
 * megabytes of results, on the Java heap of every member. So the bound is applied with the log, not before it.
 */
final class Sessions {
    static final int MAX_PROGRAM_BYTES = 16 << 20;
    private static final int MAX_SHARD_BYTES = 64 << 20;

    /** What a program may keep whatever the others do, so that they cannot stop its ordinary writes. */
    private static final int OWN_BYTES = 32 << 10;

    private final Map<Integer, Session> byProgram = new TreeMap<>();
    private long keptBytes;

    @Nullable
    Session get(int program) {
        return byProgram.get(program);
    }

    Session open(int program) {
        return byProgram.computeIfAbsent(program, _ -> new Session());
    }

    /** How many more bytes of results the session may keep. */
    int roomBytes(Session session) {
        long shared = Math.min(MAX_PROGRAM_BYTES - session.bytes(), MAX_SHARD_BYTES - keptBytes);
        return (int) Math.max(shared, OWN_BYTES - session.bytes());
    }

    void replied(int bytes) {
        keptBytes += bytes;
    }

    /** The program has the replies up to this one. */
    void forget(Session session, long resolved) {
        keptBytes -= session.bytes();
        session.forget(resolved);
        keptBytes += session.bytes();
    }

    void fenced(Fence fence) {
        for (var all = byProgram.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Integer, Session> session = all.next();
            if (!fence.excludes(session.getKey())) continue;
            keptBytes -= session.getValue().bytes();
            all.remove();
        }
    }

    void write(Pieces out) {
        out.next().i32(byProgram.size());
        for (var session : byProgram.entrySet())
            session.getValue().write(out.next().i32(session.getKey()));
    }

    void read(Reader in) {
        for (int left = in.count(16); left > 0; left--) byProgram.put(in.i32(), Session.read(in));
        for (Session session : byProgram.values()) keptBytes += session.bytes();
    }
}
