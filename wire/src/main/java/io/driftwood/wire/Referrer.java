package io.driftwood.wire;

/**
 * Something on one shard that points to an object: a step in the answer to "why is this still alive?".
 *
 * @param holder the object, the ticket's number or the program's id
 * @param field of an object
 * @param type of an object
 * @param name of a root
 */
public record Referrer(long target, Kind kind, long holder, int field, int type, String name) {
    /** The most that one shard lists. If it lists so many, there may be more. */
    public static final int MAX_LISTED = 1024;

    public enum Kind implements Coded {
        OBJECT(0),
        ROOT(1),
        TICKET(2),
        MIGRATION(3),
        /** As of its latest report. */
        PROGRAM(4),
        /** An object on its way to another shard points to it, or a prepared transaction will store it. */
        TRANSACTION(5),
        /** A program whose latest report was too long to keep. It has no target, and may hold any. */
        UNLISTED_PROGRAM(6),
        /** A protected root that used to point to it. */
        FORMER_ROOT(7),
        /** A salvage's hold (H10). From protocol version 11. */
        HOLD(8);

        private static final Codes<Kind> CODES = Codes.of(Kind.class);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        public static Kind read(Reader in) {
            return CODES.read(in);
        }

        @Override
        public int code() {
            return code;
        }
    }

    public static Referrer root(long target, Kind kind, long holder, String name) {
        return new Referrer(target, kind, holder, 0, 0, name);
    }

    public void write(Writer out) {
        out.i64(target).code(kind).i64(holder).i32(field).u16(type).string(name);
    }

    public static Referrer read(Reader in) {
        return new Referrer(in.i64(), Kind.read(in), in.i64(), in.i32(), in.u16(), in.string());
    }
}
