package io.driftwood.storage;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;

/**
 * Leaves out the zeros of what goes to the disk, as Cap'n Proto's packing does. Objects and requests are made of wide
 * numbers that are mostly small, so about half of their bytes are zeros (journal/disk-bytes.md).
 *
 * <pre>packed: length i32 | for each whole word of 8 bytes: a bit for each that is not zero, u8, then those | the rest</pre>
 */
final class Packer {
    /** Anything longer is left as it is, which bounds the buffer and the time. */
    private static final int MAX_BYTES = 192 << 10;

    private static final int LENGTH_BYTES = 4;
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long LOW_SEVEN_BITS = 0x7F * LOW_BITS;

    private final Reader view = new Reader();
    private byte[] buffer = {};

    /** The packed bytes, lent until the next call; or the same bytes, if those would be no fewer. */
    Reader pack(byte[] bytes, int offset, int length) {
        if (length > MAX_BYTES) return view.wrap(bytes, offset, length);
        byte[] out = bufferFor(LENGTH_BYTES + length + length / 8 + Long.BYTES);
        Bytes.putI32(out, 0, length);
        int end = LENGTH_BYTES;
        int wordsEnd = offset + (length & -Long.BYTES);
        for (int at = offset; at < wordsEnd; at += Long.BYTES) {
            long word = Bytes.i64(bytes, at);
            long present = (((word & LOW_SEVEN_BITS) + LOW_SEVEN_BITS | word) >>> 7) & LOW_BITS;
            out[end] = (byte) Long.compress(present, LOW_BITS);
            Bytes.putI64(out, end + 1, Long.compress(word, present * 0xFF));
            end += 1 + Long.bitCount(present);
        }
        System.arraycopy(bytes, wordsEnd, out, end, length % Long.BYTES);
        end += length % Long.BYTES;
        return end < length ? view.wrap(out, 0, end) : view.wrap(bytes, offset, length);
    }

    /** What was packed into the start of an array, lent until the next call. */
    Reader unpack(byte[] packed, int packedLength) {
        int length = packedLength < LENGTH_BYTES ? -1 : Bytes.i32(packed, 0);
        if (length < 0 || length > MAX_BYTES) throw new MalformedException("packed bytes have no length");
        byte[] out = bufferFor(length);
        int from = LENGTH_BYTES;
        int at = 0;
        for (; at + Long.BYTES <= length && from < packedLength; at += Long.BYTES) {
            long present = Long.expand(packed[from], LOW_BITS);
            Bytes.putI64(out, at, Long.expand(wordAt(packed, from + 1), present * 0xFF));
            from += 1 + Long.bitCount(present);
        }
        if (packedLength - from != length - at) throw new MalformedException("packed bytes are not of their length");
        System.arraycopy(packed, from, out, at, length - at);
        return view.wrap(out, 0, length);
    }

    /** With zeros for what lies past the array's end. */
    private static long wordAt(byte[] bytes, int at) {
        if (at + Long.BYTES <= bytes.length) return Bytes.i64(bytes, at);
        long word = 0;
        for (int i = bytes.length - 1; i >= at; i--) word = (word << 8) | (bytes[i] & 0xFF);
        return word;
    }

    private byte[] bufferFor(int bytes) {
        if (buffer.length < bytes) buffer = new byte[bytes + bytes / 8];
        return buffer;
    }
}
