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

    static void add(Storage storage, long incarnation) {
        long[] before = load(storage);
        long[] starts = Arrays.copyOfRange(before, Math.max(0, before.length + 1 - MAX_KEPT), before.length + 1);
        starts[starts.length - 1] = incarnation;
        storage.putRecord(RECORD, new Writer().longs(starts).toArray(), () -> {});
    }
}
