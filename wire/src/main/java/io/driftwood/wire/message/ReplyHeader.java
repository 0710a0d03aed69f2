package io.driftwood.wire.message;

import io.driftwood.wire.Bottleneck;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** What a shard's leader says of itself before the body of each {@link MessageType#isReply reply}. A flyweight. */
public final class ReplyHeader {
    public static final int BYTES = 49;

    /** It follows the frame's type and group. */
    private static final int OFFSET = 3;

    private static final byte[] BLANK = blank();

    private long term;
    private Milestone committed = Milestone.NONE;
    private int creditBytes;
    private Bottleneck bottleneck = Bottleneck.NONE;
    private long lastRun;
    private long lastTaken;
    private long recalls;

    public ReplyHeader set(long term, Milestone committed) {
        this.term = term;
        this.committed = committed;
        return this;
    }

    public ReplyHeader granting(int creditBytes, Bottleneck bottleneck) {
        this.creditBytes = creditBytes;
        this.bottleneck = bottleneck;
        return this;
    }

    /** The numbers of the session's latest WRITE that has run, and of the latest that this leader has taken for its log. */
    public ReplyHeader writing(long lastRun, long lastTaken) {
        this.lastRun = lastRun;
        this.lastTaken = lastTaken;
        return this;
    }

    public ReplyHeader knowing(long recalls) {
        this.recalls = recalls;
        return this;
    }

    public ReplyHeader read(Reader in) {
        return set(in.i64(), Milestone.read(in))
                .granting(in.i32(), Bottleneck.read(in))
                .writing(in.i64(), in.i64())
                .knowing(in.i64());
    }

    public void write(Writer out) {
        committed.write(out.i64(term));
        out.i32(creditBytes).code(bottleneck).i64(lastRun).i64(lastTaken).i64(recalls);
    }

    private static byte[] blank() {
        Writer out = new Writer();
        new ReplyHeader().write(out);
        return out.toArray();
    }

    static void writeBlank(Writer out) {
        out.raw(BLANK, 0, BYTES);
    }

    /** Puts itself in place of the blank header that a reply was begun with. */
    public void stamp(Writer reply) {
        int length = reply.length();
        write(reply.truncate(OFFSET));
        reply.truncate(length);
    }

    public long term() {
        return term;
    }

    /** F7: the log is committed at least so far, and the reply shows nothing that is later. */
    public Milestone committed() {
        return committed;
    }

    /** A1: how much the session may have unanswered, in frames of the kind that this one answers. */
    public int creditBytes() {
        return creditBytes;
    }

    public Bottleneck bottleneck() {
        return bottleneck;
    }

    /** D3: the shard had noted no more recalls of roots than this when the requests ran. */
    public long recalls() {
        return recalls;
    }

    public long lastRun() {
        return lastRun;
    }

    /** The WRITE frames after {@link #lastRun} and up to this one are yet to be answered, and need not be sent again. */
    public long lastTaken() {
        return lastTaken;
    }
}
