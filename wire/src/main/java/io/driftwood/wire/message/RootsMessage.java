package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Asks a program to report its roots (G2).
 *
 * @param shards those that take part. Marks for any other are dropped, and requests there are not waited for (Q2)
 */
public record RootsMessage(long cycle, OutageBoundary boundary, int[] shards) implements MessageBody {
    public static RootsMessage read(Reader in) {
        return new RootsMessage(in.i64(), OutageBoundary.read(in), in.ints());
    }

    @Override
    public MessageType type() {
        return MessageType.ROOTS;
    }

    @Override
    public void write(Writer out) {
        out.i64(cycle);
        boundary.write(out);
        out.ints(shards);
    }
}
