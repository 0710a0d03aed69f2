package io.driftwood.wire;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Something that a program has seen of an object, and wants to be woken about when it is no longer so (W2).
 *
 * @param field for the kinds that name one
 * @param key for {@link Kind#ENTRY}
 */
public record Condition(Kind kind, long object, long expected, int field, byte[] key) {
    /** M4: once a leader has looked at this much of one wait, or of a turn's changes, it wakes rather than look. */
    public static final int MAX_WORK_BYTES = 1 << 20;

    /** What a condition counts as, besides its key or its object's image. */
    public static final int WORK_BYTES_PER_CHECK = 256;

    private static final int FIXED_BYTES = 25;
    private static final byte[] NO_KEY = {};

    public enum Kind implements Coded {
        /** It is a channel, with no message. */
        EMPTY(0),
        /** Its image has the expected {@link Condition#digest}. */
        IMAGE(1),
        /** A reference field has the expected value. One that the object lacks is null. */
        FIELD(2),
        /** It is a table that covers a key, and has the expected value for it. */
        ENTRY(3),
        /** It has a long field, with the expected value. */
        LONG(4),
        /** It has a byte field, with the expected {@link Condition#digest}. */
        BYTES(5);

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

    public static Condition empty(long channel) {
        return new Condition(Kind.EMPTY, channel, 0, 0, NO_KEY);
    }

    public static Condition image(long object, byte[] bytes, int at, int size) {
        return new Condition(Kind.IMAGE, object, digest(bytes, at, size), 0, NO_KEY);
    }

    public static Condition field(long object, int field, long value) {
        return new Condition(Kind.FIELD, object, value, field, NO_KEY);
    }

    public static Condition longField(long object, int field, long value) {
        return new Condition(Kind.LONG, object, value, field, NO_KEY);
    }

    public static Condition bytesField(long object, int field, byte[] value) {
        return new Condition(Kind.BYTES, object, digest(value, 0, value.length), field, NO_KEY);
    }

    public static Condition entry(long table, byte[] key, long value) {
        return new Condition(Kind.ENTRY, table, value, 0, key);
    }

    /** The first eight bytes of SHA-256. With a plain hash, whoever supplies the data could choose a change that goes unseen. */
    public static long digest(byte[] bytes, int at, int size) {
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-256");
            sha.update(bytes, at, size);
            return Bytes.i64(sha.digest(), 0);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JVM has it", e);
        }
    }

    /** The same of an object that has migrated. */
    public Condition at(long location) {
        return location == object ? this : new Condition(kind, location, expected, field, key);
    }

    public int sizeBytes() {
        return FIXED_BYTES + key.length;
    }

    public static Condition read(Reader in) {
        return new Condition(Kind.CODES.read(in), in.i64(), in.i64(), in.i32(), in.bytes());
    }

    public void write(Writer out) {
        out.code(kind).i64(object).i64(expected).i32(field).bytes(key);
    }
}
