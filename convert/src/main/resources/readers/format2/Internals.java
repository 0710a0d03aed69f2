package io.driftwood.shard;

import io.driftwood.collector.CollectorSettings;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Loop;
import io.driftwood.replication.Group;
import io.driftwood.replication.StoredLedger;
import io.driftwood.shard.ReplayedShard.Written;
import io.driftwood.storage.Storage;
import io.driftwood.wire.Image;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The way into the release of format 2. It had no transactions across shards, and its nodes kept no word of other groups. */
final class Internals {
    // That release coded an enum by its order.
    static final int TAKE = Op.TAKE.ordinal();
    private static final int OK = Outcome.OK.ordinal();

    /** Of a REPLY frame: its type, its shard and its number. */
    private static final int REPLY_HEAD_BYTES = 11;

    private Internals() {}

    static StoredLog openLog(int group, Storage storage) {
        return new StoredLedger(group, storage);
    }

    static List<Consumer<Writer>> witnessed(Storage storage) {
        return List.of();
    }

    static Shard newShard(int id, Loop loop) {
        return new Shard(
                ReplayedShard.follower(Group.class, id),
                new ShardContext(loop, new Routes(null), CollectorSettings.DEFAULT, Witness.NONE));
    }

    static void writeOutbox(ShardState state, Writer out) {
        out.i32(0).i32(0);
    }

    static Map<Long, Written> undecided(ShardState state) {
        return Map.of();
    }

    /** A message kept its own type while it waited. */
    static int typeOfMessage(Heap heap, int cell, int message) {
        return Image.type(heap.header(message));
    }

    static Collection<Move> moves(ShardState state) {
        return state.departures.all();
    }

    static void forEachReply(ShardState state, UnansweredTakes.Replies taker) throws ReflectiveOperationException {
        for (var session : ((Map<?, ?>) ReadOnlyNode.field(state.sessions, "byProgram")).entrySet()) {
            Writer saved = new Writer();
            ((Session) session.getValue()).write(saved);
            Reader in = Reader.of(saved.toArray());
            in.skip(Long.BYTES + Integer.BYTES);
            while (in.hasMore()) {
                long number = in.i64();
                Reader outcomes = new Reader().slice(in, in.i32());
                outcomes.skip(REPLY_HEAD_BYTES);
                taker.take((Integer) session.getKey(), number, outcomes);
            }
        }
    }

    static boolean isNextOk(Reader outcomes, Reader results) {
        int outcome = outcomes.u8();
        results.slice(outcomes, outcomes.i32());
        return outcome == OK;
    }
}
