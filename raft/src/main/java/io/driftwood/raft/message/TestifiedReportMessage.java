package io.driftwood.raft.message;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Answers a {@link RecoveryQueryMessage}. */
public record TestifiedReportMessage(RecoveryReportMessage answer, Testimony testimony) implements RaftMessageBody {
    /** It also reads a plain {@link RecoveryReportMessage}, which testifies to nothing. A node of release 0.1.0 sends that until it has a map. */
    public static TestifiedReportMessage read(RaftHeader header, Reader in) {
        return new TestifiedReportMessage(
                RecoveryReportMessage.read(header, in),
                header.type() == RaftMessageType.TESTIFIED_REPORT ? Testimony.read(in) : Testimony.NONE);
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.TESTIFIED_REPORT;
    }

    @Override
    public void write(Writer out) {
        answer.write(out);
        testimony.write(out);
    }
}
