package io.driftwood.wire.message;

import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Status, and operators' commands.
 *
 * @param cluster the one that is meant, since an address may pass to another; or 0 for whichever is at the address
 * @param command the {@link AdminCommand#word word} of one, perhaps with a {@link io.driftwood.wire.CommandStamp}
 * @param arguments UTF-8 words with spaces between
 */
public record AskMessage(long id, long cluster, String command, byte[] arguments) implements MessageBody {
    public static AskMessage read(Reader in) {
        return new AskMessage(in.i64(), in.i64(), in.string(), in.bytes());
    }

    @Override
    public MessageType type() {
        return MessageType.ASK;
    }

    @Override
    public void write(Writer out) {
        out.i64(id).i64(cluster).string(command).bytes(arguments);
    }
}
