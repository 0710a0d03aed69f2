package io.driftwood.wire.activity;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;

/**
 * What a request conflicted on, or had to wait for. It is a name, and holds nothing.
 *
 * @param object for a named root, its {@link Refs#claimOnRoot key}. Null if it is not known
 * @param type or {@link #NO_TYPE}
 * @param field for a key, its {@link TableLayout#hash hash}
 * @param wasReadWhole whether the request depended on all of the object, and not only on that field
 */
public record Culprit(long object, int type, Part part, int field, boolean wasReadWhole) {
    public static final int SINCE_PROTOCOL = 11;
    public static final int BYTES = 16;
    public static final int NO_TYPE = 0xFFFF;

    public enum Part implements Coded {
        /** No one field. */
        OBJECT(0),
        REF(1),
        LONG(2),
        BYTES(3),
        /** Of a table. */
        KEY(4),
        ROOT(5);

        private static final Codes<Part> CODES = Codes.of(Part.class);

        private final int code;

        Part(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    public static Culprit of(long object, int type) {
        return new Culprit(object, type, Part.OBJECT, 0, false);
    }

    /** The same, by another of the object's references. */
    public Culprit at(long ref) {
        return ref == object ? this : new Culprit(ref, type, part, field, wasReadWhole);
    }

    public static Culprit read(Reader in) {
        return new Culprit(in.i64(), in.u16(), Part.CODES.read(in), in.i32(), in.bool());
    }

    public void write(Writer out) {
        int at = out.reserve(BYTES);
        put(out.array(), at);
    }

    /** Writes it over {@link #BYTES} bytes. */
    public void put(byte[] bytes, int at) {
        Bytes.putI64(bytes, at, object);
        Bytes.putI64(
                bytes,
                at + Long.BYTES,
                (type & 0xFFFFL)
                        | ((long) part.code << 16)
                        | (Integer.toUnsignedLong(field) << 24)
                        | (wasReadWhole ? 1L << 56 : 0));
    }
}
