package io.driftwood.heap;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.zip.CRC32C;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * V3: where each object lies in a file of {@link HeapRecords}. An <em>extent</em> is a stretch of the file that has only objects of one word.
 * It is either whole records, or some of the cells of a long one.
 *
 * <p>It takes 8 bytes for each word and 32 for each extent, and nothing for an object.
 */
public final class HeapIndex {
    static final int NONE = -1;

    /** An extent is read and checked whole, to use one object. So only a single object makes it longer than this. */
    private static final int MAX_BYTES = 2 << 10;

    // By word.
    private final IntArrayList tags = new IntArrayList();
    private final IntArrayList latestExtents = new IntArrayList(0, Integer.MIN_VALUE);

    // By extent.
    private final LongArrayList offsets = new LongArrayList();
    private final IntArrayList lengths = new IntArrayList();
    private final IntArrayList checksums = new IntArrayList();
    private final LongArrayList slots = new LongArrayList();
    /** What each of its cells takes, or 0 if it is whole records. */
    private final IntArrayList strides = new IntArrayList();
    /** The one before it of the same word. */
    private final IntArrayList earlierExtents = new IntArrayList();

    /**
     * Notes all the records that are left in a chunk.
     *
     * @param offset where the chunk's array would begin in the file
     * @throws MalformedException if they are no records. Damage that leaves their framing whole is not noticed here
     */
    public void add(Reader chunk, long offset) {
        var outline = new HeapRecords.Outline();
        int firstExtent = offsets.size();
        while (chunk.hasMore()) {
            int start = chunk.position();
            outline.read(chunk);
            reach(outline.word);
            if (outline.isOfWord) tags.setInt(outline.word, outline.tag);
            else if (outline.stride != 0 && chunk.position() - start > MAX_BYTES)
                noteCells(outline, offset + chunk.position());
            else if (outline.slots != 0) note(outline, offset + start, chunk.position() - start);
        }
        // No extent spans two chunks, since a chunk's own head lies between them.
        for (int extent = firstExtent; extent < offsets.size(); extent++)
            checksums.addInt(checksum(chunk.array(), (int) (offset(extent) - offset), length(extent)));
    }

    private void reach(int word) {
        if (word >= Refs.MAX_SLOTS / 64) throw new MalformedException("bad word " + word);
        while (tags.size() <= word) {
            tags.addInt(0);
            latestExtents.addInt(NONE);
        }
    }

    private void note(HeapRecords.Outline objects, long offset, int length) {
        int latest = latestExtents.getInt(objects.word);
        if (latest != NONE
                && stride(latest) == 0
                && offset(latest) + length(latest) == offset
                && length(latest) + length <= MAX_BYTES) {
            lengths.setInt(latest, length(latest) + length);
            slots.setLong(latest, slots.getLong(latest) | objects.slots);
            return;
        }
        append(objects.word, offset, length, objects.slots, 0);
    }

    /** Cuts the record into extents of about one size. */
    private void noteCells(HeapRecords.Outline cells, long end) {
        int count = Long.bitCount(cells.slots);
        int each = Math.ceilDiv(count, Math.ceilDiv(count, Math.max(1, MAX_BYTES / cells.stride)));
        for (long left = cells.slots; left != 0; ) {
            long these = Long.expand(-1L >>> (Long.SIZE - each), left);
            long offset = end - (long) cells.stride * Long.bitCount(left);
            append(cells.word, offset, cells.stride * Long.bitCount(these), these, cells.stride);
            left &= ~these;
        }
    }

    private void append(int word, long offset, int length, long objects, int stride) {
        earlierExtents.addInt(latestExtents.setInt(word, offsets.size()));
        offsets.addLong(offset);
        lengths.addInt(length);
        slots.addLong(objects);
        strides.addInt(stride);
    }

    private static int checksum(byte[] bytes, int at, int length) {
        var crc = new CRC32C();
        crc.update(bytes, at, length);
        return (int) crc.getValue();
    }

    int words() {
        return tags.size();
    }

    int tag(int word) {
        return tags.getInt(word);
    }

    /** {@link #NONE} if the slot is free. */
    int extentOf(int slot) {
        int extent = slot >>> 6 < words() ? latestExtents.getInt(slot >>> 6) : NONE;
        while (extent != NONE && (slots.getLong(extent) & (1L << slot)) == 0) extent = earlierExtents.getInt(extent);
        return extent;
    }

    long offset(int extent) {
        return offsets.getLong(extent);
    }

    int length(int extent) {
        return lengths.getInt(extent);
    }

    /** What each of its cells takes, or 0 if it is whole records. */
    int stride(int extent) {
        return strides.getInt(extent);
    }

    long slots(int extent) {
        return slots.getLong(extent);
    }

    /** Whether the array begins with what the extent had when it was noted. */
    boolean isIntact(int extent, byte[] bytes) {
        return checksum(bytes, 0, length(extent)) == checksums.getInt(extent);
    }

    long sizeBytes() {
        return 8L * words() + 32L * offsets.size();
    }
}
