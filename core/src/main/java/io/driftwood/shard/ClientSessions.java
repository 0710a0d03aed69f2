package io.driftwood.shard;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.heap.ChunkedBuffer;
import io.driftwood.heap.Heap;
import io.driftwood.heap.NativeQueue;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ReplyHeader;
import io.driftwood.wire.message.ReplyMessage;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Every program's {@link ClientSession} (R5; Raft thesis 6.3).
 *
 * <p>A request of a few bytes can have megabytes of results, which every member must keep until the program has them.
 * So they are kept as objects are, off the Java heap, and a {@link ReplyQuota} bounds them (M2).
 *
 * <p>A reply is kept as {@code (outcome:u8 length:i32 bytes)... unrun:i32}. The last counts the requests after those,
 * which found no room even to say how they ended, and were all BUSY.
 */
final class ClientSessions {
    private static final int REPLY_HEAD_BYTES = 11 + ReplyHeader.BYTES;
    private static final int UNRUN_BYTES = 5;

    private static final int MAX_IDLE_BYTES = 512 << 10;

    final ReplyQuota quota;
    private final Heap heap;
    private final Int2ObjectHashMap<ClientSession> byProgram = new Int2ObjectHashMap<>();
    private final Writer reply = new Writer();
    private final ReplyMessage replyHead = new ReplyMessage();
    private @Nullable ReplySnapshot snapshot;

    ClientSessions(Heap heap) {
        this.heap = heap;
        this.quota = new ReplyQuota(heap);
    }

    @Nullable
    ClientSession get(int program) {
        return byProgram.get(program);
    }

    int count() {
        return byProgram.size();
    }

    int highestProgram() {
        return Arrays.stream(programs()).max().orElse(0);
    }

    ClientSession open(int program) {
        return byProgram.computeIfAbsent(program, (int _) -> new ClientSession());
    }

    Writer beginReply(long number) {
        return replyHead.set(number).frame(reply, heap.shard());
    }

    /** Sends the reply that was begun, and keeps it. It ends with so many requests that were not run. */
    void endReply(ClientSession session, long number, int unrun, @Nullable Consumer<Writer> to) {
        if (to != null) to.accept(reply);
        reply.truncate(reply.length() - UNRUN_BYTES * unrun).i32(unrun);
        session.lastWrite = number;
        keep(session, number, reply.array(), REPLY_HEAD_BYTES, reply.length() - REPLY_HEAD_BYTES);
        reply.reset(MAX_IDLE_BYTES);
    }

    private void keep(ClientSession session, long number, byte[] bytes, int offset, int length) {
        long before = session.replies.bytes();
        session.replies.add(number, bytes, offset, length);
        quota.add(session.replies.bytes() - before);
    }

    void resend(ClientSession session, long number, Consumer<Writer> to) {
        if (!session.replies.copy(number, beginReply(number))) return;
        int unrun = Bytes.i32(reply.array(), reply.length() - 4);
        reply.truncate(reply.length() - 4);
        for (; unrun > 0; unrun--) reply.code(Outcome.BUSY).i32(0);
        to.accept(reply);
        reply.reset(MAX_IDLE_BYTES);
    }

    /** The program has the replies up to this one. */
    void forget(ClientSession session, long resolved) {
        long before = session.replies.bytes();
        session.replies.dropThrough(resolved);
        quota.add(session.replies.bytes() - before);
    }

    void fenced(ExpiredPrograms fence) {
        for (int program : programs()) if (fence.excludes(program)) forget(byProgram.remove(program), Long.MAX_VALUE);
    }

    /** In order, since the table's own differs between members. */
    private int[] programs() {
        int[] programs = new int[byProgram.size()];
        var each = byProgram.keySet().iterator();
        for (int i = 0; i < programs.length; i++) programs[i] = each.nextInt();
        Arrays.sort(programs);
        return programs;
    }

    /** All but the replies, which go into a checkpoint through a {@link ReplySnapshot}. */
    void write(ChunkedBuffer out) {
        quota.write(out.next());
        out.next().i32(byProgram.size());
        for (int program : programs()) out.next().i32(program).i64(open(program).lastWrite);
    }

    void read(Reader in) {
        quota.read(in);
        for (int left = in.count(12); left > 0; left--) open(in.i32()).lastWrite = in.i64();
    }

    /** Starts a checkpoint's snapshot of the replies, in place of any other. */
    ReplySnapshot beginSnapshot() {
        if (snapshot != null) snapshot.abandon();
        snapshot = shareReplies();
        return snapshot;
    }

    /** The caller must write all of it, or abandon it. */
    ReplySnapshot shareReplies() {
        ReplySnapshot all = new ReplySnapshot();
        for (int program : programs()) {
            NativeQueue replies = open(program).replies;
            if (!replies.isEmpty()) all.add(program, replies.share());
        }
        return all;
    }

    /** Takes one of the replies that a {@link ReplySnapshot} wrote. */
    void readReply(Reader in) {
        int program = in.i32();
        long number = in.i64();
        int length = in.i32();
        int at = in.skip(length);
        keep(open(program), number, in.array(), at, length);
    }

    void close() {
        if (snapshot != null) snapshot.abandon();
        for (ClientSession session : byProgram.values()) forget(session, Long.MAX_VALUE);
    }
}
