package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Writer;

/** What has been the same in an object's image in every release. */
final class Images {
    static final int HEADER_BYTES = 8;
    static final int FREE = -1;
    static final int CHANNEL = 0xFFF2;
    static final int CELL = 0xFFF3;
    static final int MESSAGE = 0xFFF4;
    static final int BEFORE_IMAGE = 0xFFF5;

    private static final int TYPE_SHIFT = 48;

    private Images() {}

    static int type(Heap heap, int slot) {
        return heap.live().get(slot) ? (int) (heap.header(slot) >>> TYPE_SHIFT) : FREE;
    }

    static byte[] of(Heap heap, int slot) {
        Writer image = new Writer();
        heap.copyImage(slot, image);
        return image.toArray();
    }

    static byte[] of(Heap heap, int slot, int type) {
        byte[] image = of(heap, slot);
        Bytes.putI64(image, 0, ((long) type << TYPE_SHIFT) | (heap.header(slot) & ((1L << TYPE_SHIFT) - 1)));
        return image;
    }

    /** It counts through the references, and then the longs. */
    static long word(byte[] image, int field) {
        return Bytes.i64(image, HEADER_BYTES + Long.BYTES * field);
    }
}
