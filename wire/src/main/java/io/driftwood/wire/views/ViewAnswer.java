package io.driftwood.wire.views;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.nio.charset.StandardCharsets;

/** @param body as its kind says, or else UTF-8 text for a person */
public record ViewAnswer(Kind kind, byte[] body) {
    public enum Kind implements Coded {
        /** The server is at work on it. */
        WAIT(0),
        /** {@code instantMs:i64 cluster:i64}. */
        OPENED(1),
        /** A {@link ViewServerStatus}. */
        DONE(2),
        /** It may succeed later. */
        REFUSED(3),
        BAD_ARGUMENT(4),
        /** There is no such view, or none any more. This also answers a frame {@link ViewFrame#IN_VIEW}. */
        ENDED(5);

        private static final Codes<Kind> CODES = Codes.of(Kind.class);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }

        public ViewAnswer saying(String text) {
            return new ViewAnswer(this, text.getBytes(StandardCharsets.UTF_8));
        }
    }

    public static ViewAnswer opened(long instantMs, long cluster) {
        return new ViewAnswer(
                Kind.OPENED, new Writer().i64(instantMs).i64(cluster).toArray());
    }

    public static ViewAnswer done(ViewServerStatus status) {
        Writer body = new Writer();
        status.write(body);
        return new ViewAnswer(Kind.DONE, body.toArray());
    }

    public String text() {
        return new String(body, StandardCharsets.UTF_8);
    }

    public static ViewAnswer read(Reader in) {
        return new ViewAnswer(Kind.CODES.read(in), in.bytes());
    }

    public void write(Writer out) {
        out.code(kind).bytes(body);
    }

    public Writer frame() {
        Writer out = ViewFrame.ANSWER.begin(new Writer());
        write(out);
        return out;
    }
}
