package io.driftwood.shard;

import io.driftwood.platform.Link;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Message;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/** R5: how far one program's writes to this shard have come, and the replies that it may not have had yet. */
final class Session {
    private static final int HEAD_BYTES = 12;

    /** The number of the latest WRITE frame that has run. */
    long lastWrite;

    /** {@code number:i64 length:i32 frame}, in order, from {@link #start}. */
    private Writer replies = new Writer();

    private int start;
    private int replyAt;

    /** Starts the reply to a frame, in the place where it will be kept. */
    Writer beginReply(int shard, long number) {
        lastWrite = number;
        replyAt = replies.i64(number).beginLength();
        return replies.code(Message.REPLY).u16(shard).i64(number);
    }

    void endReply(@Nullable Link to) {
        replies.endLength(replyAt);
        if (to != null) to.send(replies.array(), replyAt + 4, replies.length() - replyAt - 4);
    }

    void resend(long number, Link to) {
        int at = after(number - 1);
        if (at < replies.length() && numberAt(at) == number) to.send(replies.array(), at + HEAD_BYTES, lengthAt(at));
    }

    /** The program has the replies up to this one. */
    void forget(long resolved) {
        start = after(resolved);
        int left = replies.length() - start;
        if (start < left) return;
        if (replies.array().length > (256 << 10) + 4 * left) {
            replies = new Writer().raw(replies.array(), start, left);
        } else {
            System.arraycopy(replies.array(), start, replies.array(), 0, left);
            replies.truncate(left);
        }
        start = 0;
    }

    int bytes() {
        return replies.length() - start;
    }

    int bytesAfter(long resolved) {
        return replies.length() - after(resolved);
    }

    private int after(long number) {
        int at = start;
        while (at < replies.length() && numberAt(at) <= number) at += HEAD_BYTES + lengthAt(at);
        return at;
    }

    private long numberAt(int at) {
        return Bytes.i64(replies.array(), at);
    }

    private int lengthAt(int at) {
        return Bytes.i32(replies.array(), at + 8);
    }

    void write(Writer out) {
        out.i64(lastWrite).i32(replies.length() - start).raw(replies.array(), start, replies.length() - start);
    }

    static Session read(Reader in) {
        Session session = new Session();
        session.lastWrite = in.i64();
        byte[] kept = in.bytes();
        session.replies.raw(kept, 0, kept.length);
        return session;
    }
}
