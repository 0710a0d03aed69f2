package io.driftwood.shard;

import io.driftwood.platform.Link;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * R2: READ frames wait here until a majority has confirmed the leader, once for all that came in a turn. Provisional
 * ones wait only for the end of the turn, so that their cache misses overlap.
 */
final class Reads {
    private static final int MAX_WAITING_BYTES = 8 << 20;

    private final Batch log;
    private final Lookahead lookahead;
    private final Server server;
    private final ArrayDeque<Round> spare = new ArrayDeque<>();
    private final Reader frame = new Reader();
    private final Round provisional = new Round();
    private Round next = new Round();
    private int waitingBytes;

    interface Server {
        void read(int program, Link from, Reader body, boolean isProvisional);
    }

    private final class Round implements Runnable {
        /** {@code program:i32 length:i32 body}, for each link. */
        Writer frames = new Writer();

        final List<Link> links = new ArrayList<>();
        final Reader in = new Reader();

        @Override
        public void run() {
            waitingBytes -= frames.length();
            in.wrap(frames.array(), 0, frames.length());
            while (in.hasMore()) {
                in.skip(4);
                lookahead.add(frame.slice(in, in.i32()), Service.READ_HEAD_BYTES);
            }
            lookahead.fetch();
            in.wrap(frames.array(), 0, frames.length());
            for (int i = 0; i < links.size(); i++)
                server.read(in.i32(), links.get(i), frame.slice(in, in.i32()), this == provisional);
            links.clear();
            frames = frames.length() > 256 << 10 ? new Writer() : frames.truncate(0);
            if (this != provisional && spare.size() < 8) spare.add(this);
        }
    }

    Reads(Batch log, Lookahead lookahead, Server server) {
        this.lookahead = lookahead;
        this.log = log;
        this.server = server;
    }

    /** Drops the frame, and returns false, if too many are waiting. The program will send it again. */
    boolean add(int program, Link from, Reader body, boolean isProvisional) {
        if (waitingBytes + body.remaining() > MAX_WAITING_BYTES) return false;
        waitingBytes += 8 + body.remaining();
        Round round = isProvisional ? provisional : next;
        round.frames.i32(program).i32(body.remaining()).raw(body.array(), body.position(), body.remaining());
        return round.links.add(from);
    }

    void flush() {
        if (!provisional.links.isEmpty()) provisional.run();
        if (next.links.isEmpty()) return;
        log.confirm(next);
        next = spare.isEmpty() ? new Round() : spare.remove();
    }
}
