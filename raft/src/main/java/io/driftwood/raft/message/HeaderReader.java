package io.driftwood.raft.message;

import io.driftwood.raft.config.Identity;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link RaftHeader}s. Within a term a peer sends the same few again and again, so the latest are kept in a
 * direct-mapped cache, and a frame makes no garbage.
 */
public final class HeaderReader {
    private static final int BITS = 10;

    private final @Nullable RaftHeader[] recent = new RaftHeader[1 << BITS];

    public RaftHeader read(Reader in) {
        RaftMessageType type = RaftMessageType.read(in);
        int node = in.i32();
        long incarnation = in.i64();
        long to = in.i64();
        long term = in.i64();
        int place = (int) ((incarnation + 31 * to + (term << 8) + type.code()) * 0x9E3779B97F4A7C15L >>> 64 - BITS);
        RaftHeader header = recent[place];
        if (header != null
                && header.type() == type
                && header.from().node() == node
                && header.from().incarnation() == incarnation
                && header.to() == to
                && header.term() == term) return header;
        header = new RaftHeader(type, new Identity(node, incarnation), to, term);
        if (term < 0 || header.raftTerm() < 0) throw new MalformedException("no such term: " + term);
        recent[place] = header;
        return header;
    }
}
