package io.driftwood.wire.message;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** A program asks any member of a silent shard which of these objects have migrated (T8). It answers with a {@link HintsMessage}, if any has. */
public record GetHintsMessage(long[] refs) implements MessageBody {
    public static final int MAX_REFS = 1024;

    public static GetHintsMessage read(Reader in) {
        long[] refs = in.longs();
        if (refs.length > MAX_REFS) throw new MalformedException("too many references to give hints for");
        return new GetHintsMessage(refs);
    }

    @Override
    public MessageType type() {
        return MessageType.GET_HINTS;
    }

    @Override
    public void write(Writer out) {
        out.longs(refs);
    }
}
