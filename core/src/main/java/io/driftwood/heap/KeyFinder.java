package io.driftwood.heap;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.TableLayout;
import java.util.function.IntUnaryOperator;

/** Compares a key with an object's byte fields where they lie. M4: a comparison costs no more than the key is long. */
public final class KeyFinder {
    private static final int LINE_BYTES = 64;

    /** A search of a larger table touches too little of it. */
    private static final int MAX_FETCHED_BYTES = 4096;

    private static final byte[] NO_KEY = {};

    private final Heap heap;
    private final IntUnaryOperator compareToBlob = this::compareToBlob;

    // Of the call that is running.
    private byte[] key = NO_KEY;
    private int keyAt;
    private int keyLength;
    private long ends;
    private long data;

    /** Only so that the compiler cannot drop loads that are made to fill the cache. */
    long fetched;

    public KeyFinder(Heap heap) {
        this.heap = heap;
    }

    /** As {@link TableLayout#search}. */
    public int find(int slot, byte[] key, int at, int length) {
        long address = heap.address(slot);
        long header = Memory.getLong(address);
        if (!TableLayout.isTable(header))
            throw new HeapAccessException("a search of slot " + slot + ", which is no table");
        begin(address, header, key, at, length);
        int entries = ObjectLayout.refs(header);
        // Each step of a search would otherwise wait for memory twice, and an edit wants the whole table next.
        fetch(address, data);
        long end = data + Memory.getInt(ends + Integer.BYTES * (entries + 1L));
        if (end - data <= MAX_FETCHED_BYTES) fetch(data, end);
        int entry = TableLayout.search(entries, compareToBlob);
        this.key = NO_KEY;
        return entry;
    }

    public boolean isBlob(int slot, int blob, byte[] key, int at, int length) {
        long address = heap.address(slot);
        long header = Memory.getLong(address);
        begin(address, header, key, at, length);
        int order = compareToBlob(Heap.below(ObjectLayout.blobs(header), blob, "byte field"));
        this.key = NO_KEY;
        return order == 0;
    }

    private void begin(long address, long header, byte[] bytes, int at, int length) {
        key = bytes;
        keyAt = at;
        keyLength = length;
        ends = address + ObjectLayout.endOffset(header, 0);
        data = address + ObjectLayout.dataOffset(header);
    }

    /** The last load may reach into {@link Pages#SLACK_BYTES}. */
    private void fetch(long from, long to) {
        int sum = Memory.getInt(to);
        for (long line = from; line < to; line += LINE_BYTES) sum += Memory.getInt(line);
        fetched = sum;
    }

    private int compareToBlob(int blob) {
        long endAt = ends + (long) Integer.BYTES * blob;
        int from = blob == 0 ? 0 : Memory.getInt(endAt - Integer.BYTES);
        int length = Memory.getInt(endAt) - from;
        int common = Math.min(length, keyLength);
        for (int done = 0; done < common; done += Long.BYTES) {
            int left = common - done;
            long mask = left >= Long.BYTES ? -1 : (1L << (Byte.SIZE * left)) - 1;
            long wanted = wordOfKey(keyAt + done) & mask;
            long stored = Memory.getLong(data + from + done) & mask;
            if (wanted != stored) return Long.compareUnsigned(Long.reverseBytes(wanted), Long.reverseBytes(stored));
        }
        return keyLength - length;
    }

    /** The array may end within it. */
    private long wordOfKey(int at) {
        if (at <= key.length - Long.BYTES) return Bytes.i64(key, at);
        long word = 0;
        for (int i = key.length - 1; i >= at; i--) word = (word << Byte.SIZE) | (key[i] & 0xFF);
        return word;
    }
}
