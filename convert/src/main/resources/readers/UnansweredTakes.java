package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RequestList;
import io.driftwood.wire.message.WriteMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the messages whose only copy may be in a recorded reply. In these formats a take unlinks its message, and the shard keeps
 * the reply until the program says that it has it. The reply does not name the channel, so that is noted from the request, as the
 * log is replayed.
 */
final class UnansweredTakes {
    private static final int ENTRY_HEADER_BYTES = 17;
    private static final int TAKE_BYTES = 9;

    /** @param order among all the takes in the log */
    private record Request(long channel, long order) {}

    private record Take(int program, long message, Request request) {}

    /** By program, frame and place in the frame. */
    private final Map<Integer, TreeMap<Long, Map<Integer, Request>>> requests = new HashMap<>();

    private long count;

    void note(Reader entry) {
        entry.skip(ENTRY_HEADER_BYTES);
        while (entry.hasMore()) {
            RecordKind kind = RecordKind.read(entry);
            Reader record = new Reader().slice(entry, entry.i32());
            if (Particulars.bytesBeforeFrame(kind) < 0) continue;
            var frames = requests.computeIfAbsent(record.i32(), program -> new TreeMap<>());
            record.skip(Particulars.bytesBeforeFrame(kind));
            WriteMessage write = new WriteMessage().read(record);
            frames.headMap(write.resolved(), true).clear();
            for (int place = 0; record.hasMore(); place++) {
                Reader request = new Reader().slice(record, record.i32());
                if (request.remaining() != TAKE_BYTES || request.u8() != Op.TAKE.code()) continue;
                frames.computeIfAbsent(write.number(), number -> new HashMap<>())
                        .putIfAbsent(place, new Request(request.i64(), ++count));
            }
        }
    }

    /** A program that has been fenced has no session, and its messages have been its successor's business since. */
    void write(ShardState state, Writer out) {
        Writer all = new Writer();
        for (ReplySnapshot replies = state.sessions.shareReplies(); !replies.isEmpty(); ) replies.write(all, 0);
        List<Take> takes = new ArrayList<>();
        for (Reader in = Reader.of(all.toArray()); in.hasMore(); ) {
            int program = in.i32();
            Map<Integer, Request> frame =
                    requests.getOrDefault(program, new TreeMap<>()).getOrDefault(in.i64(), Map.of());
            Reader outcomes = new Reader().slice(in, in.i32() - Integer.BYTES);
            in.i32(); // How many requests were not run.
            if (state.sessions.get(program) == null) continue;
            Reader results = new Reader();
            for (int place = 0; outcomes.hasMore(); place++) {
                if (RequestList.nextOutcome(outcomes, results) != Outcome.OK) continue;
                long message = messageIn(results, state.heap);
                if (message == Refs.NULL) continue;
                Request request = frame.get(place);
                takes.add(new Take(
                        program, message, request != null ? request : new Request(onlyChannel(state.heap), 0)));
            }
        }
        takes.sort(Comparator.comparingLong(take -> take.request.order));
        out.list(
                takes,
                (take, to) -> to.i32(take.program).i64(take.request.channel).i64(take.message));
    }

    /**
     * The message that these results are of, if they are a take's: its reference, true, and its image. It stays in the heap for
     * as long as the reply may be on its way (L2, G2). So if it has been freed or changed, the program has had it.
     */
    private static long messageIn(Reader results, Heap heap) {
        if (results.remaining() < Long.BYTES + 1 + ObjectLayout.HEADER_BYTES) return Refs.NULL;
        long message = results.i64();
        boolean isTake = results.u8() == 1
                && heap.contains(message)
                && heap.hasImage(Refs.slot(message), results.array(), results.position(), results.remaining());
        return isTake ? message : Refs.NULL;
    }

    /** For a take from before the checkpoint, whose request is gone. Null if the shard has several channels. */
    private static long onlyChannel(Heap heap) {
        long found = Refs.NULL;
        for (int slot = 0; slot < heap.slotCount(); slot++) {
            if (!heap.live().get(slot) || heap.type(slot) != ObjectLayout.CHANNEL) continue;
            if (found != Refs.NULL) return Refs.NULL;
            found = heap.refAt(slot);
        }
        return found;
    }
}
