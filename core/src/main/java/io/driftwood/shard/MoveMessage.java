package io.driftwood.shard;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;

/**
 * A step of a migration, from its source (T4). After it comes the object's image for SAVE (and then its id, from
 * version 10 of the protocol), a {@link Shortcut} for SHORTEN, and nothing for UNPIN. It goes into the receiver's log as it came.
 *
 * @param oldest the receiver may forget the source's moves below this (R5). Zero says nothing
 */
record MoveMessage(int source, long id, Move.Stage stage, long oldest) implements MessageBody {
    /** The forwarder at {@code home} is to point to {@code to}, if it still points to {@code from}. */
    record Shortcut(long home, long from, long to) {
        static Shortcut read(Reader in) {
            return new Shortcut(in.i64(), in.i64(), in.i64());
        }

        void write(Writer out) {
            out.i64(home).i64(from).i64(to);
        }
    }

    static MoveMessage read(Reader in) {
        return new MoveMessage(in.u16(), in.i64(), Move.Stage.read(in), in.i64());
    }

    /** Checks what comes after it, so that nothing in the log is malformed. Returns whether it is a SAVE with an id. */
    boolean checkRest(Reader in) {
        if (stage == Move.Stage.SHORTEN) Shortcut.read(in);
        if (stage != Move.Stage.SAVE) return false;
        ObjectLayout.skip(in);
        if (!in.hasMore()) return false;
        in.skip(Long.BYTES);
        return true;
    }

    @Override
    public MessageType type() {
        return MessageType.MOVE;
    }

    @Override
    public void write(Writer out) {
        out.u16(source).i64(id).code(stage).i64(oldest);
    }
}
