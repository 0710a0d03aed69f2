package io.driftwood.heap;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.zip.CRC32C;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * V3: where each object lies in a file of {@link HeapRecords}. An <em>extent</em> is a stretch of the file that has only objects of one word.
 * Most words have one, but a checkpoint writes an object early if it is about to change, so a word can have up to 64.
 *
 * <p>It takes 8 bytes for each word and 28 for each extent, and nothing for an object.
 */
public final class HeapIndex {
    static final int NONE = -1;

    /** An extent is read and checked whole, so it takes no further record that would bring it past this. */
    private static final int MAX_JOINED_BYTES = 8 << 10;

    // By word.
    private final IntArrayList tags = new IntArrayList();
    private final IntArrayList latestExtents = new IntArrayList(0, Integer.MIN_VALUE);

    // By extent.
    private final LongArrayList offsets = new LongArrayList();
    private final IntArrayList lengths = new IntArrayList();
    private final IntArrayList checksums = new IntArrayList();
    private final LongArrayList slots = new LongArrayList();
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
                && offset(latest) + length(latest) == offset
                && length(latest) + length <= MAX_JOINED_BYTES) {
            lengths.setInt(latest, length(latest) + length);
            slots.setLong(latest, slots.getLong(latest) | objects.slots);
            return;
        }
        latestExtents.setInt(objects.word, offsets.size());
        offsets.addLong(offset);
        lengths.addInt(length);
        slots.addLong(objects.slots);
        earlierExtents.addInt(latest);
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

    /** Whether the array begins with what the extent had when it was noted. */
    boolean isIntact(int extent, byte[] bytes) {
        return checksum(bytes, 0, length(extent)) == checksums.getInt(extent);
    }

    long sizeBytes() {
        return 8L * words() + 28L * offsets.size();
    }
}
