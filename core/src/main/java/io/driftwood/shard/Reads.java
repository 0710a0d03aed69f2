package io.driftwood.shard;

import io.driftwood.platform.Link;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.raft.Group;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ReadMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * R2: READ frames wait here until a majority has confirmed the leader, once for all that came in a turn. Provisional
 * ones, and those for immutable objects (I2), wait only for the end of the turn, so that their cache misses overlap.
 */
final class Reads {
    /** What a waiting frame takes besides its body. */
    private static final int OVERHEAD_BYTES = 32;

    private static final int MAX_SPARE_ROUNDS = 8;

    private static final int MAX_IDLE_BYTES = 256 << 10;

    private final Group group;
    private final Account account;
    private final Prefetcher prefetcher;
    private final Server server;
    private final ArrayDeque<Round> spare = new ArrayDeque<>();
    private final Reader frame = new Reader();
    private final Round unconfirmed = new Round();
    private Round next = new Round();

    interface Server {
        void read(int program, Link from, Reader body, MessageType type);
    }

    private final class Round implements Runnable {
        /** {@code program:i32 type:u8 length:i32 body}, for each link. */
        final Writer frames = new Writer();

        final List<Link> links = new ArrayList<>();
        final Reader in = new Reader();
        long chargedBytes;

        @Override
        public void run() {
            account.giveBack(chargedBytes);
            chargedBytes = 0;
            in.wrap(frames.array(), 0, frames.length());
            while (in.hasMore()) {
                in.skip(5);
                prefetcher.add(frame.slice(in, in.i32()), ReadMessage.HEAD_BYTES);
            }
            prefetcher.fetch();
            in.wrap(frames.array(), 0, frames.length());
            for (int i = 0; i < links.size(); i++) {
                int program = in.i32();
                MessageType type = MessageType.read(in);
                server.read(program, links.get(i), frame.slice(in, in.i32()), type);
            }
            links.clear();
            frames.reset(MAX_IDLE_BYTES);
            in.wrap(frames.array(), 0, 0);
            if (this != unconfirmed && spare.size() < MAX_SPARE_ROUNDS) spare.add(this);
        }
    }

    Reads(Group group, Account account, Prefetcher prefetcher, Server server) {
        this.prefetcher = prefetcher;
        this.group = group;
        this.account = account;
        this.server = server;
    }

    /** Drops the frame, and returns false, if too many are waiting. The program will send it again. */
    boolean add(int program, Link from, Reader body, MessageType type, Priority priority) {
        int bytes = OVERHEAD_BYTES + body.remaining();
        if (!account.tryTake(bytes, priority)) return false;
        Round round = type == MessageType.READ ? next : unconfirmed;
        round.chargedBytes += bytes;
        round.frames.i32(program).code(type).i32(body.remaining()).raw(body.array(), body.position(), body.remaining());
        return round.links.add(from);
    }

    void flush() {
        if (!unconfirmed.links.isEmpty()) unconfirmed.run();
        if (next.links.isEmpty()) return;
        group.confirm(next);
        next = spare.isEmpty() ? new Round() : spare.remove();
    }
}
