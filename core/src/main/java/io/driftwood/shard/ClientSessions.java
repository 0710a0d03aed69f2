package io.driftwood.shard;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.heap.ChunkedBuffer;
import io.driftwood.heap.Heap;
import io.driftwood.heap.NativeQueue;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.SessionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ReplyHeader;
import io.driftwood.wire.message.ReplyMessage;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Every {@link ClientSession}, by its {@link SessionId} (R5; Raft thesis 6.3).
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

    private static final int MAX_REFUSALS_BYTES = 4 << 10;
    private static final int MAX_IDLE_BYTES = 512 << 10;
    private static final int MAX_IDLE_REPEAT_BYTES = 16 << 10;

    final ReplyQuota quota;
    private final Heap heap;
    private final Long2ObjectHashMap<ClientSession> byId = new Long2ObjectHashMap<>();
    private final Writer reply = new Writer();

    /** M4: a reply may be asked for again while another is half made. */
    private final Writer repeat = new Writer();

    private final ReplyMessage replyHead = new ReplyMessage();
    private @Nullable ReplySnapshot snapshot;

    ClientSessions(Heap heap) {
        this.heap = heap;
        this.quota = new ReplyQuota(heap);
    }

    @Nullable
    ClientSession get(long id) {
        return byId.get(id);
    }

    int count() {
        return byId.size();
    }

    int highestProgram() {
        return Arrays.stream(ids()).mapToInt(SessionId::program).max().orElse(0);
    }

    ClientSession open(long id) {
        return byId.computeIfAbsent(id, (long _) -> new ClientSession());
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
        if (!session.replies.copy(number, replyHead.set(number).frame(repeat, heap.shard()))) return;
        int unrun = Bytes.i32(repeat.array(), repeat.length() - 4);
        repeat.truncate(repeat.length() - 4);
        for (; unrun > 0; unrun--) repeat.code(Outcome.BUSY).i32(0);
        to.accept(repeat);
        repeat.reset(MAX_IDLE_REPEAT_BYTES);
    }

    /** V5. A backup has no limit that would bound its replies, and a write there does nothing that its program must learn of. */
    void keepOnlyRefusals(ClientSession session) {
        if (session.replies.bytes() > MAX_REFUSALS_BYTES) forget(session, Long.MAX_VALUE);
    }

    /** The program has the replies up to this one. */
    void forget(ClientSession session, long resolved) {
        long before = session.replies.bytes();
        session.replies.dropThrough(resolved);
        quota.add(session.replies.bytes() - before);
    }

    void fenced(ExpiredPrograms fence) {
        for (long id : ids()) if (fence.excludes(SessionId.program(id))) forget(byId.remove(id), Long.MAX_VALUE);
    }

    /** In order, since the table's own differs between members. */
    private long[] ids() {
        long[] ids = new long[byId.size()];
        var each = byId.keySet().iterator();
        for (int i = 0; i < ids.length; i++) ids[i] = each.nextLong();
        Arrays.sort(ids);
        return ids;
    }

    /** All but the replies, which go into a checkpoint through a {@link ReplySnapshot}. */
    void write(ChunkedBuffer out) {
        quota.write(out.next());
        out.next().i32(byId.size());
        for (long id : ids()) out.next().i64(id).i64(open(id).lastWrite);
    }

    void read(Reader in) {
        quota.read(in);
        for (int left = in.count(16); left > 0; left--) open(in.i64()).lastWrite = in.i64();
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
        for (long id : ids()) {
            NativeQueue replies = open(id).replies;
            if (!replies.isEmpty()) all.add(id, replies.share());
        }
        return all;
    }

    /** Takes one of the replies that a {@link ReplySnapshot} wrote. */
    void readReply(Reader in) {
        long id = in.i64();
        long number = in.i64();
        int length = in.i32();
        int at = in.skip(length);
        keep(open(id), number, in.array(), at, length);
    }

    void close() {
        if (snapshot != null) snapshot.abandon();
        for (ClientSession session : byId.values()) forget(session, Long.MAX_VALUE);
    }
}
