package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Ref;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a field that is not one number, string or handle. A <i>plain value</i> is null, one of the classes that
 * {@link Tag} names, or a list of plain values. Each is a tag and a body, much as in CBOR, so tools can show it without the
 * program's classes, and no bytes ever name a class. A reference is kept outside, where the collector can see it, and is
 * here only an index.
 */
final class PlainValues {
    private static final byte[] NOTHING = {};

    private enum Tag implements Coded {
        NULL(0),
        FALSE(1),
        TRUE(2),
        LONG(3),
        DOUBLE(4),
        STRING(5),
        BYTES(6),
        LIST(7),
        REF(8),
        BIG_DECIMAL(9),
        INSTANT(10),
        LOCAL_DATE(11),
        DURATION(12),
        UUID(13),
        OTHER_RECORD(14);

        private static final Codes<Tag> CODES = Codes.of(Tag.class);

        private final int code;

        Tag(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    private PlainValues() {}

    /** Null takes no bytes, so it is what a field holds that an object has only just gained. */
    static byte[] encode(@Nullable Object value, List<Ref> refs) {
        if (value == null) return NOTHING;
        Writer out = new Writer(32);
        write(value, out, refs, 0);
        return out.toArray();
    }

    /** @param refs gives what an index stands for */
    static @Nullable Object decode(byte[] bytes, IntFunction<Object> refs) {
        return bytes.length == 0 ? null : read(Reader.of(bytes), refs, 0);
    }

    private static void write(@Nullable Object value, Writer out, List<Ref> refs, int depth) {
        if (value == null) out.code(Tag.NULL);
        else if (value instanceof Boolean flag) out.code(flag ? Tag.TRUE : Tag.FALSE);
        else if (value instanceof Long number) varint(out.code(Tag.LONG), number);
        else if (value instanceof Double real) out.code(Tag.DOUBLE).i64(Double.doubleToLongBits(real));
        else if (value instanceof String text) bytes(out.code(Tag.STRING), text.getBytes(StandardCharsets.UTF_8));
        else if (value instanceof byte[] bytes) bytes(out.code(Tag.BYTES), bytes);
        else if (value instanceof List<?> list) writeList(list, out, refs, depth + 1);
        else if (value instanceof Ref ref) writeRef(ref, out, refs);
        else if (value instanceof BigDecimal decimal)
            bytes(
                    varint(out.code(Tag.BIG_DECIMAL), decimal.scale()),
                    decimal.unscaledValue().toByteArray());
        else if (value instanceof Instant time)
            varint(varint(out.code(Tag.INSTANT), time.getEpochSecond()), time.getNano());
        else if (value instanceof LocalDate date) varint(out.code(Tag.LOCAL_DATE), date.toEpochDay());
        else if (value instanceof Duration span)
            varint(varint(out.code(Tag.DURATION), span.getSeconds()), span.getNano());
        else if (value instanceof UUID id)
            out.code(Tag.UUID).i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
        else throw new AssertionError(value.getClass());
    }

    private static void writeList(List<?> list, Writer out, List<Ref> refs, int depth) {
        if (depth > Limit.VALUE_DEPTH.max()) throw new BadArgumentException(Limit.VALUE_DEPTH.reached());
        varint(out.code(list instanceof OtherRecord ? Tag.OTHER_RECORD : Tag.LIST), list.size());
        for (Object element : list) write(element, out, refs, depth);
    }

    private static void writeRef(Ref ref, Writer out, List<Ref> refs) {
        varint(out.code(Tag.REF), refs.size());
        refs.add(ref);
    }

    private static @Nullable Object read(Reader in, IntFunction<Object> refs, int depth) {
        return switch (Tag.CODES.read(in)) {
            case NULL -> null;
            case FALSE -> false;
            case TRUE -> true;
            case LONG -> varint(in);
            case DOUBLE -> Double.longBitsToDouble(in.i64());
            case STRING -> new String(bytes(in), StandardCharsets.UTF_8);
            case BYTES -> bytes(in);
            case LIST -> readList(in, refs, depth + 1);
            case OTHER_RECORD -> new OtherRecord(readList(in, refs, depth + 1));
            case REF -> refs.apply(Math.toIntExact(varint(in)));
            case BIG_DECIMAL -> {
                int scale = Math.toIntExact(varint(in));
                yield new BigDecimal(new BigInteger(bytes(in)), scale);
            }
            case INSTANT -> Instant.ofEpochSecond(varint(in), varint(in));
            case LOCAL_DATE -> LocalDate.ofEpochDay(varint(in));
            case DURATION -> Duration.ofSeconds(varint(in), varint(in));
            case UUID -> new UUID(in.i64(), in.i64());
        };
    }

    private static List<@Nullable Object> readList(Reader in, IntFunction<Object> refs, int depth) {
        if (depth > Limit.VALUE_DEPTH.max()) throw new MalformedException(Limit.VALUE_DEPTH.reached());
        List<@Nullable Object> list = new ArrayList<>();
        for (int left = length(in); left > 0; left--) list.add(read(in, refs, depth));
        return list;
    }

    private static void bytes(Writer out, byte[] bytes) {
        varint(out, bytes.length).raw(bytes, 0, bytes.length);
    }

    private static byte[] bytes(Reader in) {
        int length = length(in);
        int at = in.skip(length);
        return Arrays.copyOfRange(in.array(), at, at + length);
    }

    private static int length(Reader in) {
        long length = varint(in);
        if (length < 0 || length > in.remaining())
            throw new MalformedException("a length of " + length + " is too long");
        return (int) length;
    }

    /** Zigzag LEB128, as in Protocol Buffers. */
    private static Writer varint(Writer out, long value) {
        long bits = (value << 1) ^ (value >> 63);
        for (; (bits & ~0x7FL) != 0; bits >>>= 7) out.u8((int) (bits & 0x7F) | 0x80);
        return out.u8((int) bits);
    }

    private static long varint(Reader in) {
        long bits = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = in.u8();
            bits |= (long) (next & 0x7F) << shift;
            if (next < 0x80) return (bits >>> 1) ^ -(bits & 1);
        }
        throw new MalformedException("a number has no end");
    }

    /** It shares no array or list with the original. */
    static @Nullable Object copyOf(@Nullable Object plain) {
        if (plain instanceof byte[] bytes) return CodedValues.copyOf(bytes);
        if (!(plain instanceof List<?> list)) return plain;
        List<@Nullable Object> copy = new ArrayList<>(list.size());
        for (Object element : list) copy.add(copyOf(element));
        if (list instanceof OtherRecord) return new OtherRecord(copy);
        return list instanceof Flattened record ? record.with(copy) : copy;
    }
}
