package io.driftwood.raft.log;

import io.driftwood.storage.EntryCallback;
import io.driftwood.storage.Packed;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log forwards: from the {@link EntryCache} if it can, or else from the disk, a little ahead. Use it only on entries
 * that will not be replaced.
 */
public final class LogCursor {
    private static final int AHEAD_ENTRIES = 256;
    private static final int TRIES = 3;

    /** An array of this size is used again for any entry that fits. */
    private static final int SMALL_BYTES = 16 << 10;

    private final RaftLog log;
    private final EntryCache cache;
    private final long aheadBytes;
    private final Packed view = new Packed();
    private final ArrayDeque<Fetch> fetches = new ArrayDeque<>();

    /** Only while it reads from the disk, when it would otherwise make as much garbage as the log has bytes. */
    private final ArrayDeque<Fetch> spare = new ArrayDeque<>();

    private int badReadings;
    private long horizon = Long.MAX_VALUE;

    private static final class Fetch implements EntryCallback {
        long index;
        byte[] bytes = {};
        int length;
        boolean hasArrived;

        @Nullable
        String damage;

        boolean trimmed;
        boolean wanted = true;

        @Override
        public void read(Packed entry) {
            length = entry.storedBytes();
            if (bytes.length < length || bytes.length > Math.max(SMALL_BYTES, 4 * length))
                bytes = new byte[length < SMALL_BYTES ? Integer.highestOneBit(2 * length + 1) : length + length / 8];
            System.arraycopy(entry.array(), entry.offset(), bytes, 0, length);
            hasArrived = true;
        }

        @Override
        public void damaged(String why) {
            damage = why;
        }

        @Override
        public void trimmed() {
            trimmed = true;
        }

        @Override
        public boolean isWanted() {
            return wanted;
        }
    }

    public LogCursor(RaftLog log, EntryCache cache, long aheadBytes) {
        this.log = log;
        this.cache = cache;
        this.aheadBytes = aheadBytes;
    }

    /** It asks the disk for nothing beyond this position of the node's log. */
    public void setHorizon(long position) {
        horizon = position;
    }

    /** The entry's bytes, or null if they are on their way; their arrival makes a turn. It reads ahead to the limit. */
    @Nullable
    public Packed get(long index, long limit) {
        while (!fetches.isEmpty() && fetches.getFirst().index < index) drop(fetches.removeFirst());
        int length = (int) log.bytes(index - 1, index);
        if (length == 0) return view.plain(cache.array(), 0, 0);
        long position = log.cachePosition(index);
        if (cache.holds(position)) {
            if (!spare.isEmpty()) spare.clear();
            return view.wrap(cache.array(), cache.offset(position), log.cachedBytes(index), length);
        }

        if (!fetches.isEmpty() && fetches.getFirst().index != index) abandonFetches();
        fetchAhead(index, limit);
        if (fetches.isEmpty()) return null;
        Fetch first = fetches.getFirst();
        if (first.damage != null || first.trimmed) {
            if (first.damage != null && ++badReadings >= TRIES) log.damaged(index, first.damage);
            abandonFetches();
            fetchAhead(index, index);
        }
        if (!first.hasArrived) return null;
        badReadings = 0;
        return view.wrap(first.bytes, 0, first.length, length);
    }

    /** Or each step back would queue its reads behind all the useless ones of the steps before. */
    private void abandonFetches() {
        while (!fetches.isEmpty()) drop(fetches.removeFirst());
    }

    /** One that has not arrived may still be in the reader's queue, and must not stand for another entry. */
    private void drop(Fetch fetch) {
        if (fetch.hasArrived) spare.push(fetch);
        else fetch.wanted = false;
    }

    private void fetchAhead(long index, long limit) {
        // Topping up only when half is used makes reads come in runs, which the disk can merge.
        long next = fetches.isEmpty() ? index : fetches.getLast().index + 1;
        if (next - index > AHEAD_ENTRIES / 2 || log.bytes(index - 1, next - 1) > aheadBytes / 2) return;
        for (; next <= limit && next - index < AHEAD_ENTRIES && log.bytes(index - 1, next - 1) < aheadBytes; next++) {
            if (log.storedPosition(next) > horizon) return;
            Fetch fetch = spare.isEmpty() ? new Fetch() : spare.pop();
            fetch.index = next;
            fetch.hasArrived = false;
            fetches.addLast(fetch);
            log.read(next, fetch);
        }
    }
}
