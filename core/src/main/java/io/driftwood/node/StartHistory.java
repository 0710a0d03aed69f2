package io.driftwood.node;

import io.driftwood.storage.Storage;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/** The latest incarnations that have run on a disk. Another disk that names one which is not here is from a later time. */
final class StartHistory {
    private static final String RECORD = "starts";
    private static final int MAX_KEPT = 500;

    private StartHistory() {}

    /** The oldest first. */
    static long[] load(Storage storage) {
        byte[] saved = storage.record(RECORD);
        return saved == null ? new long[0] : Reader.of(saved).longs();
    }

    /**
     * Where the latest of those starts found the log to end, the oldest first. Earlier releases do not read these, and leave them out
     * when they add a start.
     */
    static long[] foundEnds(Storage storage) {
        byte[] saved = storage.record(RECORD);
        if (saved == null) return new long[0];
        Reader in = Reader.of(saved);
        long[] _ = in.longs();
        return in.hasMore() ? in.longs() : new long[0];
    }

    /** A log that was held for this goes on once it is durable (F9). */
    static void add(Storage storage, long incarnation) {
        Writer out = new Writer()
                .longs(followedBy(load(storage), incarnation))
                .longs(followedBy(foundEnds(storage), storage.foundEnd()));
        storage.putRecord(RECORD, out.toArray(), storage::releaseLog);
    }

    private static long[] followedBy(long[] before, long next) {
        long[] kept = Arrays.copyOfRange(before, Math.max(0, before.length + 1 - MAX_KEPT), before.length + 1);
        kept[kept.length - 1] = next;
        return kept;
    }
}
