package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Every mark of the program's report is acknowledged (G2).
 *
 * @param boundary the one that it keeps, or 0 (Q4)
 */
public record ReportedMessage(long cycle, long boundary) implements MessageBody {
    public static ReportedMessage read(Reader in) {
        return new ReportedMessage(in.i64(), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.REPORTED;
    }

    @Override
    public void write(Writer out) {
        out.i64(cycle).i64(boundary);
    }
}
