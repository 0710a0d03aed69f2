package io.driftwood.shard;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.raft.Group;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.shard.ReplayedShard.Written;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import io.driftwood.wire.message.RequestList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The way into the releases of formats 3 and 7. */
final class Internals {
    static final int TAKE = Op.TAKE.code();

    private Internals() {}

    static StoredLog openLog(int group, Storage storage) {
        return new StoredRaftLog(group, storage);
    }

    /** What the node has heard of other groups. Each writes a group, and a position that it had committed. */
    static List<Consumer<Writer>> witnessed(Storage storage) {
        byte[] saved = storage.record("witnessed");
        if (saved == null) return List.of();
        return Reader.of(saved).list(in -> {
            int group = in.u16();
            LogPosition position = LogPosition.read(in);
            return out -> StoredRaftLog.write(position, out.i32(group));
        });
    }

    static Shard newShard(int id, Loop loop) {
        var context = new ShardContext(
                loop, new Routes(null), CollectorSettings.DEFAULT, ShardObserver.NONE, new MemoryBudget());
        return new Shard(ReplayedShard.follower(Group.class, id), context);
    }

    /** The deliveries and the commits of its {@code LooseEnds}. */
    static void writeOutbox(ShardState state, Writer out) {
        List<byte[]> objects = new ArrayList<>();
        List<byte[]> commits = new ArrayList<>();
        for (Outbox.Queue queue : state.outbox.queues()) {
            for (Reader in = queue.from(queue.start(), new Reader()); in.hasMore(); ) {
                DeliveryKind kind = DeliveryKind.read(in);
                if (kind == DeliveryKind.OBJECT) {
                    objects.add(new Writer().i64(in.i64()).bytes(nextImage(in)).toArray());
                    continue;
                }
                TransactionId id = TransactionId.read(in);
                Writer commit = new Writer().i32(queue.destination).i32(id.program());
                if (kind == DeliveryKind.COMMIT)
                    commits.add(commit.i64(id.number()).toArray());
            }
        }
        out.list(objects, (each, to) -> to.raw(each, 0, each.length));
        out.list(commits, (each, to) -> to.raw(each, 0, each.length));
    }

    private static byte[] nextImage(Reader in) {
        int at = in.position();
        return Arrays.copyOfRange(in.array(), at, at + ObjectLayout.skip(in));
    }

    /** By object. */
    static Map<Long, Written> undecided(ShardState state) {
        Map<Long, Written> undecided = new HashMap<>();
        for (LockTable.Prepared transaction : state.locks.prepared()) {
            for (LockTable.Lock lock : transaction.locks)
                if (lock.isExclusive())
                    undecided.put(
                            lock.object(),
                            new Written(
                                    transaction.id.program(), transaction.id.number(), Refs.slot(lock.beforeImage())));
        }
        return undecided;
    }

    static int typeOfMessage(Heap heap, int cell, int message) {
        return (int) heap.getLong(cell, 0);
    }

    static Collection<Move> moves(ShardState state) {
        return state.outgoing.all();
    }

    /** A program that has been fenced has no session, and its messages have been its successor's business since. */
    static void forEachReply(ShardState state, UnansweredTakes.Replies taker) {
        Writer all = new Writer();
        for (ReplySnapshot replies = state.sessions.shareReplies(); !replies.isEmpty(); ) replies.write(all, 0);
        for (Reader in = Reader.of(all.toArray()); in.hasMore(); ) {
            int program = in.i32();
            long number = in.i64();
            Reader outcomes = new Reader().slice(in, in.i32() - Integer.BYTES);
            in.i32(); // How many requests were not run.
            if (state.sessions.get(program) != null) taker.take(program, number, outcomes);
        }
    }

    /** Reads a request's outcome, and gives the second reader its results. */
    static boolean isNextOk(Reader outcomes, Reader results) {
        return RequestList.nextOutcome(outcomes, results) == Outcome.OK;
    }
}
