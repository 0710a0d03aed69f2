package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Answers an ASK.
 *
 * @param bytes the command's answer, or the text of an error
 */
public record AnswerMessage(long id, boolean ok, byte[] bytes) implements MessageBody {
    public static AnswerMessage read(Reader in) {
        return new AnswerMessage(in.i64(), in.bool(), in.bytes());
    }

    @Override
    public MessageType type() {
        return MessageType.ANSWER;
    }

    @Override
    public void write(Writer out) {
        out.i64(id).bool(ok).bytes(bytes);
    }
}
