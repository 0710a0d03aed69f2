package io.driftwood.shard;

import io.driftwood.heap.NativeQueue;
import io.driftwood.wire.Fate;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RequestList;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * T2: the replies that the latest programs to be fenced had not resolved. One may hold the only copy of a message, and only the
 * program's successor knows whether it arrived.
 *
 * <p>Most belong to programs that will never ask, so they keep no object alive, and the oldest make way (M2).
 */
final class LastReplies {
    static final int MAX_PROGRAMS = 4096;
    static final int MAX_BYTES = 4 << 20;

    /** In the order of their fences. */
    private final SequencedMap<Integer, NativeQueue> byProgram = new LinkedHashMap<>();

    private long bytes;

    /** A fenced program above this one that is not here never wrote to the shard. */
    private int highestForgotten;

    long bytes() {
        return bytes;
    }

    /** Takes over the queue. */
    void add(int program, NativeQueue replies) {
        byProgram.put(program, replies);
        bytes += replies.bytes();
        if (replies.bytes() > MAX_BYTES) forget(program);
        while (bytes > MAX_BYTES || byProgram.size() > MAX_PROGRAMS)
            forget(byProgram.firstEntry().getKey());
    }

    private void forget(int program) {
        NativeQueue replies = byProgram.remove(program);
        if (replies == null) return;
        bytes -= replies.bytes();
        replies.clear();
        highestForgotten = Math.max(highestForgotten, program);
    }

    /** Writes the result of GET_FATE for a program that has been fenced. Returns how many bytes it had to go through. */
    int writeFate(int program, long frame, int index, Writer out) {
        NativeQueue replies = byProgram.get(program);
        Writer reply = new Writer();
        if (replies == null || !replies.copy(frame, reply)) {
            out.code(replies == null && program <= highestForgotten ? Fate.FORGOTTEN : Fate.NO_EFFECT);
            return 0;
        }
        // It ends with the count of the requests that were not run.
        Reader results = resultsIfDone(new Reader().wrap(reply.array(), 0, reply.length() - Integer.BYTES), index);
        if (results == null) out.code(Fate.NO_EFFECT);
        else out.code(Fate.DONE).raw(results.array(), results.position(), results.remaining());
        return reply.length();
    }

    private static @Nullable Reader resultsIfDone(Reader outcomes, int index) {
        Reader results = new Reader();
        for (int at = 0; outcomes.hasMore(); at++) {
            Outcome outcome = RequestList.nextOutcome(outcomes, results);
            if (at == index) return outcome == Outcome.OK ? results : null;
        }
        return null;
    }

    /** All but the replies, which go through a {@link ReplySnapshot}. */
    void write(Writer out) {
        out.i32(highestForgotten).i32(byProgram.size());
        for (int program : byProgram.keySet()) out.i32(program);
    }

    void read(Reader in) {
        highestForgotten = in.i32();
        for (int left = in.count(Integer.BYTES); left > 0; left--) byProgram.put(in.i32(), new NativeQueue());
    }

    void shareWith(ReplySnapshot snapshot) {
        byProgram.forEach((program, replies) -> {
            if (!replies.isEmpty()) snapshot.add(program, replies.share());
        });
    }

    /** Takes a reply from a checkpoint, if its program is one of these, and says whether it is. */
    boolean restore(int program, long frame, byte[] from, int offset, int length) {
        NativeQueue replies = byProgram.get(program);
        if (replies == null) return false;
        bytes -= replies.bytes();
        replies.add(frame, from, offset, length);
        bytes += replies.bytes();
        return true;
    }

    void close() {
        while (!byProgram.isEmpty()) forget(byProgram.firstEntry().getKey());
    }
}
