package io.driftwood.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A reusable cursor over untrusted bytes. Reading past its limit throws {@link MalformedException}. */
public final class Reader {
    private byte[] array = {};
    private int position;
    private int limit;
    private int mark;

    public static Reader of(byte[] bytes) {
        return new Reader().wrap(bytes, 0, bytes.length);
    }

    public Reader wrap(byte[] bytes, int offset, int length) {
        array = bytes;
        position = offset;
        limit = offset + length;
        return this;
    }

    /** Points this reader at the next {@code length} bytes of another, which moves past them. */
    public Reader slice(Reader from, int length) {
        return wrap(from.array, from.skip(length), length);
    }

    /** Notes where an operation begins, so that a failure can be traced to it. */
    public void mark() {
        mark = position;
    }

    /** Points this reader at all that another has from its {@link #mark} on. */
    public Reader wrapFromMark(Reader from) {
        return wrap(from.array, from.mark, from.limit - from.mark);
    }

    public byte[] array() {
        return array;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return limit - position;
    }

    public void checkEnd() {
        if (hasMore()) throw new MalformedException("it goes on past its end");
    }

    public boolean hasMore() {
        return position < limit;
    }

    /** Moves past some bytes and returns where in {@link #array} they begin. */
    public int skip(int length) {
        int at = position;
        if (length < 0 || length > limit - at) throw new MalformedException("the bytes end too soon");
        position = at + length;
        return at;
    }

    public int u8() {
        return array[skip(1)] & 0xFF;
    }

    public boolean bool() {
        return u8() != 0;
    }

    public int u16() {
        return Bytes.u16(array, skip(2));
    }

    public int i32() {
        return Bytes.i32(array, skip(4));
    }

    public long i64() {
        return Bytes.i64(array, skip(8));
    }

    /** Reads a count of items, checked against the bytes left so that a lie cannot make us allocate. */
    public int count(int minBytesEach) {
        int count = i32();
        if (count < 0 || (long) count * minBytesEach > remaining())
            throw new MalformedException("a count is too large");
        return count;
    }

    public byte[] bytes() {
        int length = count(1);
        int at = skip(length);
        return Arrays.copyOfRange(array, at, at + length);
    }

    /** A copy of all that is left. */
    public byte[] rest() {
        return Arrays.copyOfRange(array, skip(remaining()), limit);
    }

    public String string() {
        return Utf8.decode(bytes());
    }

    public int[] ints() {
        int[] values = new int[count(4)];
        for (int i = 0; i < values.length; i++) values[i] = i32();
        return values;
    }

    public long[] longs() {
        long[] values = new long[count(8)];
        for (int i = 0; i < values.length; i++) values[i] = i64();
        return values;
    }

    public <T> List<T> list(Function<Reader, T> item) {
        List<T> items = new ArrayList<>();
        for (int left = count(1); left > 0; left--) items.add(item.apply(this));
        return List.copyOf(items);
    }
}
