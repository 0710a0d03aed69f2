package io.driftwood.wire.views;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** The second code of a {@link MessageType#VIEW}. */
public enum ViewFrame implements Coded {
    QUESTION(0),
    ANSWER(1),
    /** {@code instantMs:i64}, and then a program's whole frame. */
    IN_VIEW(2);

    private static final Codes<ViewFrame> CODES = Codes.of(ViewFrame.class);

    private final int code;

    ViewFrame(int code) {
        this.code = code;
    }

    /** Whether the unread frame is one of these, and not a program's or a node's own. */
    public static boolean begins(Reader frame) {
        return frame.hasMore() && frame.array()[frame.position()] == MessageType.VIEW.code();
    }

    /** Of a frame that {@link #begins} as one. */
    public static ViewFrame read(Reader in) {
        in.u8();
        in.u16();
        return CODES.read(in);
    }

    public Writer begin(Writer out) {
        return out.begin(MessageType.VIEW, 0).code(this);
    }

    @Override
    public int code() {
        return code;
    }
}
