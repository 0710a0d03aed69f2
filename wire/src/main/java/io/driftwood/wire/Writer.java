package io.driftwood.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** A reusable, growing buffer. Byte strings, text and arrays are written after their length, as an {@code i32}. */
public final class Writer {
    private byte[] array;
    private int length;

    public Writer() {
        this(64);
    }

    public Writer(int capacity) {
        array = new byte[capacity];
    }

    /** Starts a frame afresh. Every frame begins with its type and the group that it is to or from. */
    public Writer begin(MessageType type, int group) {
        length = 0;
        return code(type).u16(group);
    }

    /** Valid only until the next write, which may replace it. */
    public byte[] array() {
        return array;
    }

    public int length() {
        return length;
    }

    public Writer truncate(int newLength) {
        length = newLength;
        return this;
    }

    /** Empties it, and lets go of a large array: a writer that lives long must not stay as large as it has ever been. */
    public Writer reset(int maxIdleBytes) {
        if (array.length > maxIdleBytes) array = new byte[64];
        return truncate(0);
    }

    /** Lets go of most of the room that it has not used, for one that is to be kept as it is. */
    public void trim() {
        if (array.length - length > 256 + length / 8) array = Arrays.copyOf(array, length + 64);
    }

    /** Makes room for some bytes and returns where they begin. Call {@link #array} afterwards, not before. */
    public int reserve(int bytes) {
        int at = length;
        if (bytes > array.length - at) array = Arrays.copyOf(array, Math.max(at + bytes, array.length * 2));
        length = at + bytes;
        return at;
    }

    public Writer u8(int value) {
        int at = reserve(1);
        array[at] = (byte) value;
        return this;
    }

    public Writer bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    public Writer code(Coded value) {
        return u8(value.code());
    }

    public Writer u16(int value) {
        int at = reserve(2);
        Bytes.putU16(array, at, value);
        return this;
    }

    public Writer i32(int value) {
        int at = reserve(4);
        Bytes.putI32(array, at, value);
        return this;
    }

    public Writer i64(long value) {
        int at = reserve(8);
        Bytes.putI64(array, at, value);
        return this;
    }

    /** Leaves room for the length of what follows, to be filled in by {@link #endLength}. */
    public int beginLength() {
        return reserve(4);
    }

    public void endLength(int begunAt) {
        Bytes.putI32(array, begunAt, length - begunAt - 4);
    }

    public Writer raw(byte[] bytes, int offset, int count) {
        int at = reserve(count);
        System.arraycopy(bytes, offset, array, at, count);
        return this;
    }

    public Writer bytes(byte[] bytes) {
        return i32(bytes.length).raw(bytes, 0, bytes.length);
    }

    /** For text that people read: half of a surrogate pair becomes "?". A name goes through {@link Utf8#encode}. */
    public Writer string(String text) {
        return bytes(text.getBytes(StandardCharsets.UTF_8));
    }

    public Writer ints(int[] values) {
        i32(values.length);
        for (int value : values) i32(value);
        return this;
    }

    public Writer longs(long[] values) {
        i32(values.length);
        for (long value : values) i64(value);
        return this;
    }

    public <T> Writer list(Collection<T> items, BiConsumer<T, Writer> item) {
        i32(items.size());
        for (T each : items) item.accept(each, this);
        return this;
    }

    public byte[] toArray() {
        return Arrays.copyOf(array, length);
    }
}
