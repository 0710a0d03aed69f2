package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the messages whose only copy may be in a recorded reply. In these formats a take unlinks its message, and the shard keeps
 * the reply until the program says that it has it. The reply does not name the channel, so that is noted from the request, as the
 * log is replayed. Another request's reply can look just like a take's, so nothing goes to a channel on the word of a reply alone.
 */
final class UnansweredTakes {
    private static final int ENTRY_HEADER_BYTES = 17;
    private static final int WRITE_HEAD_BYTES = 24;
    private static final int TAKE_BYTES = 9;

    interface Replies {
        void take(int program, long frameNumber, Reader outcomes);
    }

    /** @param order among all the takes in the log */
    private record Request(long channel, long order) {}

    private record Take(int program, long message, Request request) {}

    /** A request from before the checkpoint. What it may have taken is kept under a root, which changes no object. */
    private static final Request UNKNOWN = new Request(Refs.NULL, 0);

    /** The takes, by program, frame and place in the frame. A frame that had none is here too. */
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
            Reader head = new Reader().slice(record, WRITE_HEAD_BYTES);
            long number = head.i64();
            long resolved = head.i64();
            frames.headMap(resolved, true).clear();
            Map<Integer, Request> frame = frames.computeIfAbsent(number, absent -> new HashMap<>());
            for (int place = 0; record.hasMore(); place++) {
                Reader request = new Reader().slice(record, record.i32());
                if (request.remaining() == TAKE_BYTES && request.u8() == Internals.TAKE)
                    frame.putIfAbsent(place, new Request(request.i64(), ++count));
            }
        }
    }

    void write(ShardState state, Writer out) throws ReflectiveOperationException {
        List<Take> takes = new ArrayList<>();
        Internals.forEachReply(state, (program, number, outcomes) -> {
            Map<Integer, Request> frame =
                    requests.getOrDefault(program, new TreeMap<>()).get(number);
            Reader results = new Reader();
            for (int place = 0; outcomes.hasMore(); place++) {
                if (!Internals.isNextOk(outcomes, results)) continue;
                long message = messageIn(results, state.heap);
                if (message == Refs.NULL) continue;
                Request request = frame == null ? UNKNOWN : frame.get(place);
                if (request != null) takes.add(new Take(program, message, request));
            }
        });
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
        if (results.remaining() < Long.BYTES + 1 + Images.HEADER_BYTES) return Refs.NULL;
        long message = results.i64();
        boolean isTake = results.u8() == 1
                && heap.contains(message)
                && Arrays.equals(Images.of(heap, Refs.slot(message)), results.rest());
        return isTake ? message : Refs.NULL;
    }
}
