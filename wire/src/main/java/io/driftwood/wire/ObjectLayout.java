package io.driftwood.wire;

import org.jspecify.annotations.Nullable;

/**
 * An object's bytes. They are the same on the wire, in the log and in the heap, so moving an object is one copy.
 *
 * <pre>
 * header: i64      | type: 16 | blobs: 12 | immutable: 1 | longs: 17 | refs: 18 |
 * refs:   i64 each
 * longs:  i64 each
 * ends:   i32 for each blob: where it ends, counted from the start of the blobs' bytes
 * the blobs' bytes
 * </pre>
 *
 * A blob is a variable-length byte field. Each kind of field is numbered from 0. Offsets are from the header.
 *
 * <p>An object has room for more longs than 17 bits can count. The header of such a wide object holds the complements of all three
 * counts. It can't be taken for any other, since an object with as many fields as those complements would be too large.
 */
public final class ObjectLayout {
    public static final int HEADER_BYTES = 8;
    public static final int MAX_BYTES = 2 << 20;
    public static final int MAX_REFS = (1 << 18) - 1;
    public static final int MAX_LONGS = (1 << 18) - 1;
    public static final int MAX_BLOBS = (1 << 12) - 1;

    /** Programs choose types from 0 to this. The rest are the runtime's, and only it writes their fields. */
    public static final int MAX_USER_TYPE = 0xFFEF;

    /** The types from here to {@link #FIRST_DECLARED_TYPE} are the parts of collections and of the registry of types. */
    public static final int FIRST_RESERVED_TYPE = 0xF000;

    /** The types from here to {@link #MAX_USER_TYPE} are those that the typed client gives to records. */
    public static final int FIRST_DECLARED_TYPE = 0xF010;

    /** Reserved and not yet filled. It has no fields. */
    public static final int BLANK = 0xFFF0;

    /** What a migrated object leaves behind: one reference, to where it went. */
    public static final int FORWARDER = 0xFFF1;

    /** References: first cell, last cell. Longs: length, capacity. */
    public static final int CHANNEL = 0xFFF2;

    /** A place in a channel's queue. References: next cell, message. Its long has the message's type, and above that its attempt. */
    public static final int CELL = 0xFFF3;

    /** An object that is in a channel. Its cell remembers its own type, with which it is shown when it is leased. */
    public static final int MESSAGE = 0xFFF4;

    /** The references that an object had when its migration was called off (T4). */
    public static final int BEFORE_IMAGE = 0xFFF5;

    /** X2: the room that a blank claims, and so the largest image that can be delivered to one. */
    public static final int BLANK_BYTES = 512;

    /** I1: a bit of the header. */
    public static final long IMMUTABLE = 1L << 35;

    private static final int MAX_NARROW_LONGS = (1 << 17) - 1;

    /** The top bit of the count of references. Every wide header has it and hardly any other, so one test settles nearly all. */
    private static final int MAY_BE_WIDE = 1 << 17;

    private ObjectLayout() {}

    /** If so many fields can't fit in an object, the counts may be other ones, but they don't fit either. */
    public static long header(int type, int refs, int longs, int blobs) {
        if ((refs | longs) <= MAX_NARROW_LONGS) return pack(type, refs, longs, blobs);
        if (fixedBytes(refs, longs, blobs) > MAX_BYTES)
            return pack(type, MAX_NARROW_LONGS, MAX_NARROW_LONGS, MAX_BLOBS);
        if (longs <= MAX_NARROW_LONGS) return pack(type, refs, longs, blobs);
        return pack(type, MAX_REFS - refs, MAX_LONGS - longs, MAX_BLOBS - blobs);
    }

    private static long pack(int type, int refs, int longs, int blobs) {
        return (long) type << 48 | (long) blobs << 36 | (long) longs << 18 | refs;
    }

    /** The size of an object whose byte fields are all empty. */
    public static int fixedBytes(int refs, int longs, int blobs) {
        return HEADER_BYTES + 8 * (refs + longs) + 4 * blobs;
    }

    public static int type(long header) {
        return (int) (header >>> 48);
    }

    public static long withType(long header, int type) {
        return (long) type << 48 | (header & ((1L << 48) - 1));
    }

    public static boolean isImmutable(long header) {
        return (header & IMMUTABLE) != 0;
    }

    /** The header of a mutable object, once it has at least so many fields of each kind. */
    public static long grown(long header, int refs, int longs, int blobs) {
        return header(
                type(header),
                Math.max(refs, refs(header)),
                Math.max(longs, longs(header)),
                Math.max(blobs, blobs(header)));
    }

    public static int refs(long header) {
        return isWide(header) ? MAX_REFS - refBits(header) : refBits(header);
    }

    public static int longs(long header) {
        return isWide(header) ? MAX_LONGS - longBits(header) : longBits(header);
    }

    public static int blobs(long header) {
        return isWide(header) ? MAX_BLOBS - blobBits(header) : blobBits(header);
    }

    private static boolean isWide(long header) {
        return (header & MAY_BE_WIDE) != 0
                && fixedBytes(refBits(header), longBits(header), blobBits(header)) > MAX_BYTES;
    }

    private static int refBits(long header) {
        return (int) header & MAX_REFS;
    }

    private static int longBits(long header) {
        return (int) (header >>> 18) & MAX_NARROW_LONGS;
    }

    private static int blobBits(long header) {
        return (int) (header >>> 36) & MAX_BLOBS;
    }

    /** What is wrong with an object of so many fields, or null. */
    public static @Nullable String tooManyFields(int refs, int longs, int blobs) {
        if (refs > MAX_REFS) return Limit.REF_FIELDS.exceededBy(refs);
        if (longs > MAX_LONGS) return Limit.LONG_FIELDS.exceededBy(longs);
        return blobs > MAX_BLOBS ? Limit.BYTE_FIELDS.exceededBy(blobs) : null;
    }

    public static int refOffset(int field) {
        return HEADER_BYTES + 8 * field;
    }

    public static int longOffset(long header, int field) {
        return refOffset(refs(header) + field);
    }

    public static int endOffset(long header, int blob) {
        return longOffset(header, longs(header)) + 4 * blob;
    }

    /** Where the blobs' bytes begin, which is the whole size of an object without any. */
    public static int dataOffset(long header) {
        return endOffset(header, blobs(header));
    }

    /** Where a blob begins in the valid image at {@code at}. One past the last begins at the end. */
    public static int blobOffset(byte[] bytes, int at, int blob) {
        long header = Bytes.i64(bytes, at);
        return dataOffset(header) + (blob == 0 ? 0 : Bytes.i32(bytes, at + endOffset(header, blob - 1)));
    }

    /** Whether exactly these bytes of the array are one image. */
    public static boolean isValid(byte[] bytes, int at, int size) {
        if (at < 0 || size < HEADER_BYTES || size > MAX_BYTES || size > bytes.length - at) return false;
        long header = Bytes.i64(bytes, at);
        return isPlain(header) ? size == plainBytes(header) : hasValidEnds(bytes, at, size, header);
    }

    /** Whether it has no byte fields, and is not wide. Its size is then within the limit. */
    private static boolean isPlain(long header) {
        return (header & (MAY_BE_WIDE | (long) MAX_BLOBS << 36)) == 0;
    }

    private static int plainBytes(long header) {
        return fixedBytes(refBits(header), longBits(header), 0);
    }

    private static boolean hasValidEnds(byte[] bytes, int at, int size, long header) {
        int data = dataOffset(header);
        if (data > size) return false;
        int end = 0;
        for (int endAt = at + endOffset(header, 0); endAt < at + data; endAt += Integer.BYTES) {
            int next = Bytes.i32(bytes, endAt);
            if (next < end) return false;
            end = next;
        }
        return end == size - data;
    }

    /** Checks the image at the reader's position, moves past it, and returns its size. */
    public static int skip(Reader in) {
        long header = in.i64();
        if (!isPlain(header)) return skipAfter(header, in);
        in.skip(plainBytes(header) - HEADER_BYTES);
        return plainBytes(header);
    }

    private static int skipAfter(long header, Reader in) {
        int at = in.position() - HEADER_BYTES;
        in.skip(8 * (refs(header) + longs(header)));
        int end = 0;
        for (int left = blobs(header); left > 0; left--) {
            int next = in.i32();
            if (next < end) throw new MalformedException("a byte field ends before it begins");
            end = next;
        }
        in.skip(end);
        int size = in.position() - at;
        if (size > MAX_BYTES) throw new MalformedException(Limit.OBJECT_BYTES.exceededBy(size));
        return size;
    }

    /** Writes the valid image that begins the array, but with other bytes in one of its byte fields. */
    public static void writeWithBlob(byte[] image, int blob, byte[] bytes, int at, int length, Writer out) {
        long header = Bytes.i64(image, 0);
        int from = blobOffset(image, 0, blob);
        int to = blobOffset(image, 0, blob + 1);
        int start = out.length();
        out.raw(image, 0, from).raw(bytes, at, length).raw(image, to, blobOffset(image, 0, blobs(header)) - to);
        for (int later = blob; later < blobs(header); later++) {
            int end = start + endOffset(header, later);
            Bytes.putI32(out.array(), end, Bytes.i32(out.array(), end) + length - (to - from));
        }
    }

    /** Writes the valid image that begins the array, with empty fields after the existing ones of each kind. */
    public static void writeGrown(byte[] image, long newHeader, Writer out) {
        long header = Bytes.i64(image, 0);
        int dataBytes = blobOffset(image, 0, blobs(header)) - dataOffset(header);
        out.i64(newHeader).raw(image, refOffset(0), 8 * refs(header));
        for (int i = refs(header); i < refs(newHeader); i++) out.i64(Refs.NULL);
        out.raw(image, longOffset(header, 0), 8 * longs(header));
        for (int i = longs(header); i < longs(newHeader); i++) out.i64(0);
        out.raw(image, endOffset(header, 0), 4 * blobs(header));
        for (int i = blobs(header); i < blobs(newHeader); i++) out.i32(dataBytes);
        out.raw(image, dataOffset(header), dataBytes);
    }
}
