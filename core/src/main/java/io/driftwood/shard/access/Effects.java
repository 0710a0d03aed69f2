package io.driftwood.shard.access;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What a commit's edits come to once they have been checked: a list of changes, none of which can fail. The home applies them
 * at once. A participant keeps a copy until the decision (X5). Those of one target are next to each other.
 */
public final class Effects {
    private static final int MAX_IDLE_BYTES = 16 << 10;

    // Each effect is target:i64 value:i64 field:i32 kind:u8.
    private static final int VALUE = 8;
    private static final int FIELD = 16;
    private static final int KIND = 20;
    private static final int BYTES = 21;

    public enum Kind implements Coded {
        SET_REF(0),
        SET_LONG(1),
        ADD(2),
        /** The value is where the new image begins in {@link #images}, and the field is its size. */
        REPLACE(3),
        /** The target is a channel. The value is the message until it has a cell, and then the cell. */
        SEND(4),
        /** The target is a channel, and the value a cell. */
        ACKNOWLEDGE(5),
        /** X12: changes or removes a table's entry, wherever that is by then. The field is where its key is in {@link #images}. */
        SET_ENTRY(6),
        /** The same for a key that the table lacks. */
        INSERT_ENTRY(7);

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

    private final Writer list = new Writer(0);
    private final Writer images = new Writer(0);

    /** G9: the most references that wide objects will lose by these. It only paces writes, so no checkpoint has it. */
    public long wideCuts;

    public void add(Kind kind, long target, int field, long value) {
        list.i64(target).i64(value).i32(field).u8(kind.code);
    }

    public void addImage(long target, Writer image) {
        add(Kind.REPLACE, target, image.length(), images.length());
        append(image, images);
    }

    /** The key is kept after its length. */
    public void addEntry(Kind kind, long table, byte[] key, int at, int length, long value) {
        add(kind, table, images.length(), value);
        images.i32(length).raw(key, at, length);
    }

    public int count() {
        return list.length() / BYTES;
    }

    /** Drops the latest, none of which may be an image. */
    public void truncate(int count) {
        list.truncate(count * BYTES);
    }

    public void clear() {
        wideCuts = 0;
        list.reset(MAX_IDLE_BYTES);
        images.reset(MAX_IDLE_BYTES);
    }

    public Kind kind(int effect) {
        return Kind.CODES.get(list.array()[effect * BYTES + KIND] & 0xFF);
    }

    public long target(int effect) {
        return Bytes.i64(list.array(), effect * BYTES);
    }

    public int field(int effect) {
        return Bytes.i32(list.array(), effect * BYTES + FIELD);
    }

    public long value(int effect) {
        return Bytes.i64(list.array(), effect * BYTES + VALUE);
    }

    public void setValue(int effect, long value) {
        Bytes.putI64(list.array(), effect * BYTES + VALUE, value);
    }

    public byte[] images() {
        return images.array();
    }

    public int bytes() {
        return list.length() + images.length();
    }

    /** Each object and channel that changes, once. */
    public LongStream targets() {
        return IntStream.range(0, count()).mapToLong(this::target).distinct();
    }

    void copyFrom(Effects other) {
        wideCuts = other.wideCuts;
        append(other.list, list.truncate(0));
        append(other.images, images.truncate(0));
    }

    private static void append(Writer from, Writer to) {
        to.raw(from.array(), 0, from.length());
    }

    public void write(Writer out) {
        append(list, out.i32(list.length()));
        append(images, out.i32(images.length()));
    }

    public static Effects read(Reader in) {
        Effects effects = new Effects();
        for (Writer part : List.of(effects.list, effects.images)) {
            int length = in.count(1);
            part.raw(in.array(), in.skip(length), length);
        }
        return effects;
    }
}
