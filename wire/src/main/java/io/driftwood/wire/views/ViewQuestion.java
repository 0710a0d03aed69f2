package io.driftwood.wire.views;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * A repeat does no harm.
 *
 * @param cluster the name or the id of the one that is meant, or empty for any
 * @param instantMs since 1970. A view's own is its name
 */
public record ViewQuestion(Kind kind, String cluster, long instantMs) {
    public enum Kind implements Coded {
        STATUS(0),
        /** Opens a view whose cut comes after this question. */
        TAKE(1),
        /** Opens the latest view that is not after the instant. */
        AS_OF(2),
        /** Opens the view of just that instant. */
        OPEN(3),
        /** For operators: that view lasts until it is dropped. */
        KEEP(4),
        /** For operators: ends that view now. */
        DROP(5);

        private static final Codes<Kind> CODES = Codes.of(Kind.class);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    public static ViewQuestion read(Reader in) {
        return new ViewQuestion(Kind.CODES.read(in), in.string(), in.i64());
    }

    public void write(Writer out) {
        out.code(kind).string(cluster).i64(instantMs);
    }

    public Writer frame() {
        Writer out = ViewFrame.QUESTION.begin(new Writer());
        write(out);
        return out;
    }
}
