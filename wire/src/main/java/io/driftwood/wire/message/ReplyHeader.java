package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** What a shard's leader says of itself before the body of each {@link MessageType#isReply reply}. A flyweight. */
public final class ReplyHeader {
    public static final int BYTES = 20;

    /** It follows the frame's type and group. */
    private static final int OFFSET = 3;

    private long term;
    private Milestone committed = Milestone.NONE;

    public ReplyHeader set(long term, Milestone committed) {
        this.term = term;
        this.committed = committed;
        return this;
    }

    public ReplyHeader read(Reader in) {
        return set(in.i64(), Milestone.read(in));
    }

    public void write(Writer out) {
        committed.write(out.i64(term));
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
}
