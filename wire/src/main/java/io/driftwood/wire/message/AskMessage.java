package io.driftwood.wire.message;

import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Status, and operators' commands.
 *
 * @param command the {@link AdminCommand#word word} of one
 * @param arguments UTF-8 words with spaces between
 */
public record AskMessage(long id, String command, byte[] arguments) implements MessageBody {
    public static AskMessage read(Reader in) {
        return new AskMessage(in.i64(), in.string(), in.bytes());
    }

    @Override
    public MessageType type() {
        return MessageType.ASK;
    }

    @Override
    public void write(Writer out) {
        out.i64(id).string(command).bytes(arguments);
    }
}
