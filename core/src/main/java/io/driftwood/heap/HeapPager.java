package io.driftwood.heap;

import io.driftwood.platform.ReadOnlyFile;
import io.driftwood.wire.Reader;
import java.util.Arrays;

/**
 * V3. Keeps a heap's objects in a checkpoint's file, and brings each into the heap when {@link Heap#contains} first misses it. Every
 * other way to an object is by a slot that has just been through that.
 *
 * <p>It loads only the object that was asked for, and not its word, so that no request takes much more memory than its reply. A scan
 * would then read each extent many times, so the latest few are kept.
 */
public final class HeapPager {
    private static final int KEPT_EXTENTS = 16;

    /** A longer extent is one object, which the heap itself keeps. */
    private static final int MAX_KEPT_BYTES = 40 << 10;

    private static final int LOADED_BYTES_PER_EVICTION = 1 << 20;

    private final Heap heap;
    private final HeapIndex index;
    private final ReadOnlyFile file;
    private final Reader in = new Reader();

    // Each extent has one place in these, by its number.
    private final int[] keptExtents = new int[KEPT_EXTENTS];
    private final byte[][] keptBytes = new byte[KEPT_EXTENTS][0];

    /** The slots whose objects may differ from the file's, and so are never evicted. */
    private final Bitmap pinned = new Bitmap();

    private long pinnedBytes;

    private long loadedBytes;
    private Runnable afterLoads = () -> {};

    /** @param heap has read the checkpoint's head, and none of its records */
    public HeapPager(Heap heap, HeapIndex index, ReadOnlyFile file) {
        this.heap = heap;
        this.index = index;
        this.file = file;
        Arrays.fill(keptExtents, HeapIndex.NONE);
        for (int word = 0; word < index.words(); word++) heap.records.restoreTag(word, index.tag(word));
        heap.pager = this;
    }

    /** Takes a slot that has no object in memory, and returns whether the file had one for it. */
    boolean load(int slot) {
        int extent = index.extentOf(slot);
        if (extent == HeapIndex.NONE) return false;
        in.wrap(bytesOf(extent), 0, index.length(extent));
        int stride = index.stride(extent);
        if (stride != 0) heap.records.readCells(slot >>> 6, stride - Tags.BYTES, index.slots(extent), in, 1L << slot);
        while (!heap.isLive(slot)) heap.records.read(in, 1L << slot);
        in.wrap(keptBytes[0], 0, 0);
        loadedBytes += heap.imageBytes(slot);
        return true;
    }

    /** The task may evict. It is run by {@link #betweenReads}, for each so much that has been loaded. */
    public void afterLoads(Runnable task) {
        afterLoads = task;
    }

    /** Call it where no slot is in use. A request may look at one field each of any number of large objects. */
    public void betweenReads() {
        if (loadedBytes < LOADED_BYTES_PER_EVICTION) return;
        loadedBytes = 0;
        afterLoads.run();
    }

    private byte[] bytesOf(int extent) {
        int place = extent % KEPT_EXTENTS;
        if (keptExtents[place] == extent) return keptBytes[place];
        int length = index.length(extent);
        if (length > MAX_KEPT_BYTES) return read(extent, new byte[length]);
        keptExtents[place] = HeapIndex.NONE;
        if (keptBytes[place].length < length) keptBytes[place] = new byte[length];
        read(extent, keptBytes[place]);
        keptExtents[place] = extent;
        return keptBytes[place];
    }

    /** The whole file was checked when it was indexed, but it may have rotted or been replaced since. */
    private byte[] read(int extent, byte[] into) {
        file.read(index.offset(extent), into, index.length(extent));
        if (!index.isIntact(extent, into)) throw file.damaged();
        return into;
    }

    /** Keeps all that is in memory now for good. No other object may be changed afterwards. */
    public void pinAll() {
        for (int word = 0; word < heap.words(); word++)
            if (heap.live().word(word) != 0) pinned.setWord(word, heap.live().word(word));
        pinnedBytes = heap.cells().residentBytes();
    }

    /**
     * Lets go of every object but the pinned, between two reads. To choose among them would leave each page of memory part
     * full, and what is often used is soon back.
     */
    public void evictAll() {
        int end = heap.slotCount();
        for (int slot = heap.live().next(0, end); slot < end; ) {
            int word = slot >>> 6;
            heap.evict(word, heap.live().word(word) & ~pinned.word(word));
            if (pinned.word(word) == 0) heap.cells().drop(word);
            slot = heap.live().next(Math.min(end, 64 * (word + 1)), end);
        }
        pinnedBytes = heap.cells().residentBytes();
    }

    /** What {@link #evictAll} would give back. */
    public long evictableBytes() {
        return heap.cells().residentBytes() - pinnedBytes;
    }

    /** With the index. */
    public long residentBytes() {
        long kept = Arrays.stream(keptBytes).mapToLong(bytes -> bytes.length).sum();
        return heap.residentBytes() + index.sizeBytes() + pinned.sizeBytes() + kept;
    }
}
