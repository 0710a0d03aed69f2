package io.driftwood.heap;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Writer;

/** Whole images in raw memory. Each address is that of a valid image, or of room for one. */
final class StoredImages {
    static final byte[] BLANK =
            new Writer().i64(ObjectLayout.header(ObjectLayout.BLANK, 0, 0, 0)).toArray();

    private static final byte[] ZEROS = new byte[ObjectLayout.BLANK_BYTES];

    private StoredImages() {}

    static int size(long address) {
        long header = Memory.getLong(address);
        return blobOffset(address, header, ObjectLayout.blobs(header));
    }

    static int blobOffset(long address, long header, int blob) {
        return ObjectLayout.dataOffset(header)
                + (blob == 0 ? 0 : Memory.getInt(address + ObjectLayout.endOffset(header, blob - 1)));
    }

    /** An object keeps a cell that is larger than it needs, as it may have been leased, until it outgrows it or shrinks. */
    static int roomFor(int size, long oldImage, int oldRoom) {
        int needed = Pages.cellBytes(size);
        return needed < oldRoom && needed >= size(oldImage) ? oldRoom : needed;
    }

    static void copy(long address, Writer out) {
        int size = size(address);
        int at = out.reserve(size);
        Memory.copyOut(address, out.array(), at, size);
    }

    /** A checkpoint copies small cells whole, so what was in the rest of this one must not stay there. */
    static void put(long address, int room, byte[] image, int at, int size) {
        Memory.copyIn(image, at, address, size);
        if (size < room && room <= ZEROS.length) Memory.copyIn(ZEROS, 0, address + size, room - size);
    }

    static boolean equal(long address, byte[] image, int at, int size) {
        if (size(address) != size) return false;
        int done = 0;
        for (; done + Long.BYTES <= size; done += Long.BYTES)
            if (Memory.getLong(address + done) != Bytes.i64(image, at + done)) return false;
        // An image is at least one word long, so the last can overlap the one before.
        return done == size || Memory.getLong(address + size - Long.BYTES) == Bytes.i64(image, at + size - Long.BYTES);
    }

    /** H3: it also checks the image. */
    static boolean isBlank(byte[] image, int at, int size) {
        if (!ObjectLayout.isValid(image, at, size))
            throw new HeapAccessException("a malformed image of " + size + " bytes");
        return ObjectLayout.type(Bytes.i64(image, at)) == ObjectLayout.BLANK;
    }
}
