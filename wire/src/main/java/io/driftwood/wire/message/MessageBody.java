package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Writer;

/** What follows a frame's type and group. */
public interface MessageBody {
    MessageType type();

    void write(Writer out);

    /** Makes the buffer into a whole frame. A program's frames need a {@link ProgramHeader} as well, and a reply's header is left blank. */
    default Writer frame(Writer out, int group) {
        out.begin(type(), group);
        if (type().isReply()) ReplyHeader.writeBlank(out);
        write(out);
        return out;
    }
}
