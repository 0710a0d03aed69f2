package io.driftwood.torture.hostile;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;

/** Part of a frame, put together by hand. Numbers are little-endian. */
final class RawBytes {
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();

    RawBytes u8(int value) {
        return number(value, 1);
    }

    RawBytes u16(int value) {
        return number(value, 2);
    }

    RawBytes i32(int value) {
        return number(value, 4);
    }

    RawBytes i64(long value) {
        return number(value, 8);
    }

    RawBytes string(String text) {
        return sized(text.getBytes(StandardCharsets.UTF_8));
    }

    /** After their length. */
    RawBytes sized(byte[] bytes) {
        return i32(bytes.length).raw(bytes);
    }

    RawBytes raw(byte[] bytes) {
        out.writeBytes(bytes);
        return this;
    }

    byte[] toArray() {
        return out.toByteArray();
    }

    private RawBytes number(long value, int bytes) {
        for (int i = 0; i < bytes; i++) out.write((int) (value >>> (Byte.SIZE * i)));
        return this;
    }
}
