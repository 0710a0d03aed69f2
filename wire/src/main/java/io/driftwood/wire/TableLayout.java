package io.driftwood.wire;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32C;

/**
 * A table is an object of a certain shape, in which a shard can look up a key: a node of a B-tree, with fence keys.
 *
 * <pre>
 * refs:  the values, of which there are at most {@link #MAX_ENTRIES}
 * longs: one, the tag, which means what the program likes
 * blobs: the low fence, each value's key in ascending order, the high fence
 * </pre>
 *
 * Keys are compared as unsigned bytes. A table <i>covers</i> those from its low fence up to, but not including, its high
 * one, and an operation on any other is a conflict. So a program may go by an old memory of which table has a key.
 */
public final class TableLayout {
    /** Entries shift as others come and go, so a trace must take a table in one piece, as it does an object this small. */
    public static final int MAX_ENTRIES = 255;

    /** What {@link #search} gives for a key that the table does not cover. */
    public static final int NOT_COVERED = Integer.MIN_VALUE;

    public static final int TAG = 0;

    private TableLayout() {}

    public static boolean isTable(long header) {
        int entries = ObjectLayout.refs(header);
        return entries <= MAX_ENTRIES && ObjectLayout.longs(header) == 1 && ObjectLayout.blobs(header) == entries + 2;
    }

    /** How much an entry adds to its table's image. */
    public static int entryBytes(int keyLength) {
        return Long.BYTES + Integer.BYTES + keyLength;
    }

    /** Stands for a key in locks and claims. */
    public static int hash(byte[] key, int at, int length) {
        CRC32C hash = new CRC32C();
        hash.update(key, at, length);
        return (int) hash.getValue();
    }

    /**
     * Returns the key's entry, or the complement of where it would go, or {@link #NOT_COVERED}.
     *
     * @param compareToBlob compares the key with one of the table's byte fields
     */
    public static int search(int entries, IntUnaryOperator compareToBlob) {
        if (compareToBlob.applyAsInt(0) < 0 || compareToBlob.applyAsInt(entries + 1) >= 0) return NOT_COVERED;
        int low = 0;
        for (int high = entries - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = compareToBlob.applyAsInt(middle + 1);
            if (order == 0) return middle;
            if (order > 0) low = middle + 1;
            else high = middle - 1;
        }
        return ~low;
    }

    /** The same, in the table that begins the array. */
    public static int search(byte[] table, byte[] key, int at, int length) {
        return search(ObjectLayout.refs(Bytes.i64(table, 0)), blob -> {
            int from = ObjectLayout.blobOffset(table, 0, blob);
            return Arrays.compareUnsigned(
                    key, at, at + length, table, from, ObjectLayout.blobOffset(table, 0, blob + 1));
        });
    }

    /** Writes the table that begins the array, with one more entry. */
    public static void writeWith(byte[] table, int entry, byte[] key, int at, int length, long value, Writer out) {
        long header = Bytes.i64(table, 0);
        int entries = ObjectLayout.refs(header);
        int data = ObjectLayout.dataOffset(header);
        int gap = ObjectLayout.blobOffset(table, 0, entry + 1);
        out.i64(ObjectLayout.header(ObjectLayout.type(header), entries + 1, 1, entries + 3));
        copy(table, ObjectLayout.refOffset(0), ObjectLayout.refOffset(entry), out)
                .i64(value);
        copy(table, ObjectLayout.refOffset(entry), ObjectLayout.endOffset(header, entry + 1), out);
        copyEnds(table, ObjectLayout.endOffset(header, entry), data, length, out);
        copy(table, data, gap, out).raw(key, at, length);
        copy(table, gap, data + end(table, header, entries + 1), out);
    }

    /** Writes the table that begins the array, without one of its entries. */
    public static void writeWithout(byte[] table, int entry, Writer out) {
        long header = Bytes.i64(table, 0);
        int entries = ObjectLayout.refs(header);
        int data = ObjectLayout.dataOffset(header);
        int from = ObjectLayout.blobOffset(table, 0, entry + 1);
        int to = ObjectLayout.blobOffset(table, 0, entry + 2);
        out.i64(ObjectLayout.header(ObjectLayout.type(header), entries - 1, 1, entries + 1));
        copy(table, ObjectLayout.refOffset(0), ObjectLayout.refOffset(entry), out);
        copy(table, ObjectLayout.refOffset(entry + 1), ObjectLayout.endOffset(header, entry + 1), out);
        copyEnds(table, ObjectLayout.endOffset(header, entry + 2), data, from - to, out);
        copy(table, data, from, out);
        copy(table, to, data + end(table, header, entries + 1), out);
    }

    private static void copyEnds(byte[] table, int from, int to, int shift, Writer out) {
        int distance = out.reserve(to - from) - from;
        byte[] copy = out.array();
        for (int at = from; at < to; at += Integer.BYTES)
            Bytes.putI32(copy, at + distance, Bytes.i32(table, at) + shift);
    }

    private static int end(byte[] table, long header, int blob) {
        return Bytes.i32(table, ObjectLayout.endOffset(header, blob));
    }

    private static Writer copy(byte[] bytes, int from, int to, Writer out) {
        return out.raw(bytes, from, to - from);
    }
}
