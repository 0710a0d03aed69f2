package io.driftwood.raft.log;

import io.driftwood.storage.EntryCallback;
import io.driftwood.wire.Reader;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log forwards: from the {@link EntryCache} if it can, or else from the disk, a little ahead. Use it only on entries
 * that will not be replaced.
 */
public final class LogCursor {
    private static final int AHEAD_ENTRIES = 256;
    private static final int TRIES = 3;

    private final RaftLog log;
    private final EntryCache cache;
    private final long aheadBytes;
    private final Reader view = new Reader();
    private final ArrayDeque<Fetch> fetches = new ArrayDeque<>();
    private int badReadings;

    private static final class Fetch implements EntryCallback {
        final long index;
        byte @Nullable [] bytes;

        @Nullable
        String damage;

        boolean trimmed;
        boolean wanted = true;

        Fetch(long index) {
            this.index = index;
        }

        @Override
        public void read(Reader entry) {
            bytes = entry.rest();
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

    /** The entry's bytes, or null if they are on their way; their arrival makes a turn. It reads ahead to the limit. */
    @Nullable
    public Reader get(long index, long limit) {
        while (!fetches.isEmpty() && fetches.getFirst().index < index) fetches.removeFirst().wanted = false;
        int length = (int) log.bytes(index - 1, index);
        if (length == 0) return view.wrap(cache.array(), 0, 0);
        long position = log.cachePosition(index);
        if (cache.holds(position)) return view.wrap(cache.array(), cache.offset(position), length);

        if (!fetches.isEmpty() && fetches.getFirst().index != index) abandonFetches();
        fetchAhead(index, limit);
        Fetch first = fetches.getFirst();
        if (first.damage != null || first.trimmed) {
            if (first.damage != null && ++badReadings >= TRIES) log.damaged(first.damage);
            abandonFetches();
            fetchAhead(index, index);
        }
        if (first.bytes == null) return null;
        badReadings = 0;
        return view.wrap(first.bytes, 0, length);
    }

    /** Or each step back would queue its reads behind all the useless ones of the steps before. */
    private void abandonFetches() {
        while (!fetches.isEmpty()) fetches.removeFirst().wanted = false;
    }

    private void fetchAhead(long index, long limit) {
        // Topping up only when half is used makes reads come in runs, which the disk can merge.
        long next = fetches.isEmpty() ? index : fetches.getLast().index + 1;
        if (next - index > AHEAD_ENTRIES / 2 || log.bytes(index - 1, next - 1) > aheadBytes / 2) return;
        for (; next <= limit && next - index < AHEAD_ENTRIES && log.bytes(index - 1, next - 1) < aheadBytes; next++) {
            Fetch fetch = new Fetch(next);
            fetches.addLast(fetch);
            log.read(next, fetch);
        }
    }
}
