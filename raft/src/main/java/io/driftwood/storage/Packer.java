package io.driftwood.storage;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Leaves out the zeros of what goes to the disk, as Cap'n Proto's packing does. Objects and requests are made of wide
 * numbers that are mostly small, so about half of their bytes are zeros (journal/disk-bytes.md).
 *
 * <pre>packed: length i32 | masks | the bytes that they name | the rest, after the last whole word</pre>
 *
 * Each word of 8 bytes has a mask, a u8 with a bit for each byte that is not zero. Unlike Cap'n Proto's, the masks all come first. So where a word's bytes
 * are does not depend on a load of the word before, and the processor unpacks several at once (journal/packing-once.md).
 */
public final class Packer {
    /** Anything longer is left as it is, which bounds the buffer and the time. */
    private static final int MAX_BYTES = 192 << 10;

    private static final int LENGTH_BYTES = 4;
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long LOW_SEVEN_BITS = 0x7F * LOW_BITS;

    /** For each mask, a word with ones in the bytes that it names. */
    private static final long[] NAMED_BYTES = LongStream.range(0, 256)
            .map(mask -> Long.expand(mask, LOW_BITS) * 0xFF)
            .toArray();

    // A state machine may propose an entry while it is reading another, so each way has its own buffer.
    private final Packed packed = new Packed();
    private final Reader unpacked = new Reader();
    private byte[] packBuffer = {};
    private byte[] unpackBuffer = {};

    /** The result is lent until the next call of this method. */
    public Packed pack(byte[] bytes, int offset, int length) {
        if (length > MAX_BYTES) return packed.plain(bytes, offset, length);
        int words = length / Long.BYTES;
        packBuffer = atLeast(packBuffer, LENGTH_BYTES + words + length);
        byte[] out = packBuffer;
        Bytes.putI32(out, 0, length);
        int end = LENGTH_BYTES + words;
        for (int i = 0; i < words; i++) {
            long word = Bytes.i64(bytes, offset + i * Long.BYTES);
            int mask = (int) Long.compress((word & LOW_SEVEN_BITS) + LOW_SEVEN_BITS | word, ~LOW_SEVEN_BITS) & 0xFF;
            out[LENGTH_BYTES + i] = (byte) mask;
            Bytes.putI64(out, end, Long.compress(word, NAMED_BYTES[mask]));
            end += Integer.bitCount(mask);
        }
        System.arraycopy(bytes, offset + words * Long.BYTES, out, end, length % Long.BYTES);
        end += length % Long.BYTES;
        return end < length ? packed.wrap(out, 0, end, length) : packed.plain(bytes, offset, length);
    }

    /** The result is lent until the next call of this method, and no longer than its source is. */
    public Reader unpack(Packed source) {
        byte[] bytes = source.array();
        int length = source.unpackedBytes();
        if (source.isPlain()) return unpacked.wrap(bytes, source.offset(), length);
        check(source);
        unpackBuffer = atLeast(unpackBuffer, length);
        byte[] out = unpackBuffer;
        int words = length / Long.BYTES;
        int masks = source.offset() + LENGTH_BYTES;
        int end = source.offset() + source.storedBytes();
        // Each word's bytes are loaded as a whole word, and to ask each time whether there is one takes a fifth longer.
        if (end + Long.BYTES > bytes.length) {
            bytes = Arrays.copyOfRange(bytes, masks, end + Long.BYTES);
            masks = 0;
        }
        int from = masks + words;
        for (int i = 0; i < words; i++) {
            int mask = bytes[masks + i] & 0xFF;
            Bytes.putI64(out, i * Long.BYTES, Long.expand(Bytes.i64(bytes, from), NAMED_BYTES[mask]));
            from += Integer.bitCount(mask);
        }
        System.arraycopy(bytes, from, out, words * Long.BYTES, length % Long.BYTES);
        return unpacked.wrap(out, 0, length);
    }

    /** It reads only the masks, eight at a time. */
    static void check(Packed source) {
        byte[] bytes = source.array();
        int length = source.unpackedBytes();
        int words = length / Long.BYTES;
        int expectedBytes = LENGTH_BYTES + words + length % Long.BYTES;
        if (length > MAX_BYTES || source.storedBytes() < expectedBytes || Bytes.i32(bytes, source.offset()) != length)
            throw new MalformedException("packed bytes have no length");
        int at = source.offset() + LENGTH_BYTES;
        int masksEnd = at + words;
        for (; at + Long.BYTES <= masksEnd; at += Long.BYTES) expectedBytes += Long.bitCount(Bytes.i64(bytes, at));
        for (; at < masksEnd; at++) expectedBytes += Integer.bitCount(bytes[at] & 0xFF);
        if (source.storedBytes() != expectedBytes) throw new MalformedException("packed bytes are not of their length");
    }

    private static byte[] atLeast(byte[] buffer, int bytes) {
        return buffer.length < bytes ? new byte[bytes + bytes / 8] : buffer;
    }
}
