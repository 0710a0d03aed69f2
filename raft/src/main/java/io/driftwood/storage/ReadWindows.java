package io.driftwood.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The stretches of the log that were read last, in one ring. Groups that are near each other in the log then share their reads. */
final class ReadWindows {
    /**
     * @param at where in the ring it begins
     * @param durable what became durable after this, during the read, may or may not be in it
     */
    record Window(long start, ByteBuffer bytes, int at, long durable) {}

    private final Disk disk;
    private final int usualBytes;
    private final TreeMap<Long, Window> byStart = new TreeMap<>();
    private final ArrayDeque<Window> byAge = new ArrayDeque<>();
    private ByteBuffer ring;
    private int next;

    ReadWindows(Disk disk, int usualBytes) {
        this.disk = disk;
        this.usualBytes = usualBytes;
        ring = disk.allocate(disk.blockBytes());
    }

    /** One that has the whole of a record, or null. */
    @Nullable
    Window holding(long handle, long end) {
        Map.Entry<Long, Window> floor = byStart.floorEntry(handle);
        Window window = floor == null ? null : floor.getValue();
        return window != null && handle < window.durable && end <= window.start + window.bytes.capacity()
                ? window
                : null;
    }

    /** Where the last one that begins by this position ends, or 0. */
    long endBefore(long position) {
        Map.Entry<Long, Window> floor = byStart.floorEntry(position);
        return floor == null ? 0 : floor.getKey() + floor.getValue().bytes.capacity();
    }

    /** Where the next one after this position begins. */
    long startAfter(long position) {
        Long start = byStart.higherKey(position);
        return start == null ? Long.MAX_VALUE : start;
    }

    /** Makes room, in place of the oldest. Only one may be waiting to be {@link #filled}. */
    Window open(long start, int bytes, long durable) {
        if (ring.capacity() < Math.max(bytes, usualBytes)) {
            clear();
            ring = disk.allocate(bytes <= usualBytes ? usualBytes : Math.max(bytes, 2 * ring.capacity()));
        }
        if (next + bytes > ring.capacity()) {
            evictUpTo(ring.capacity());
            next = 0;
        }
        evictUpTo(next + bytes);
        return new Window(start, ring.slice(next, bytes).order(ring.order()), next, durable);
    }

    private void evictUpTo(int end) {
        while (!byAge.isEmpty() && byAge.getFirst().at >= next && byAge.getFirst().at < end) {
            Window oldest = byAge.removeFirst();
            if (byStart.get(oldest.start) == oldest) byStart.remove(oldest.start);
        }
    }

    void filled(Window window) {
        next = window.at + window.bytes.capacity();
        byAge.addLast(window);
        byStart.put(window.start, window);
    }

    void clear() {
        byAge.clear();
        byStart.clear();
    }
}
