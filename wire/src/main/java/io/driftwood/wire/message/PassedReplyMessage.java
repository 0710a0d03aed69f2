package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * To the program, in answer to a PASSED_READ. An outcome for each request follows: see {@link RequestList}.
 *
 * @param requests those of the PASSED_READ, by which the program knows what has been answered
 */
public record PassedReplyMessage(byte[] requests) implements MessageBody {
    public static PassedReplyMessage read(Reader in) {
        return new PassedReplyMessage(in.bytes());
    }

    @Override
    public MessageType type() {
        return MessageType.PASSED_REPLY;
    }

    @Override
    public void write(Writer out) {
        out.bytes(requests);
    }
}
