package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * M2: how much a shard's recorded replies may take. They count against its limit, as objects do. The limit and the time
 * come with the log, so all members refuse the same requests, and a replay accepts just what was accepted before.
 *
 * <p>There is no fixed pool, which dead programs would fill for the length of their leases. Instead the replies may grow
 * by only a part of the free room in each period. A live program claims its reply well within one. So a crowd that
 * dies at once holds up other large replies until the period ends, and from then on costs only the room that it took.
 */
final class ReplyQuota {
    private static final long PERIOD_MS = 2000;

    /** The part of the free room that replies may gain in a period, and that one program with large ones may have. */
    private static final int GROWTH_PART = 4;

    /** Replies count against the limit only beyond this, so that a full shard can still hand over its largest message. */
    private static final int ALLOWANCE_BYTES = 4 << 20;

    /** Replies leave this part of the limit to objects. */
    private static final int OBJECTS_PART = 32;

    /** A program may keep this much whenever there is room, however fast the others are taking it. */
    private static final int ORDINARY_BYTES = 64 << 10;

    /**
     * And this part of the limit even if there is none, so that nothing stops its small writes. The most programs that a
     * cluster can have would take a thirteenth of the limit between them.
     */
    private static final int OWN_PART = 1 << 17;

    private static final int MIN_OWN_BYTES = 256;

    private final RequestFailure tooMuch = RequestFailure.busy(Limit.UNCLAIMED_REPLY_BYTES);
    private final RequestFailure tooFast = new RequestFailure(
            Outcome.BUSY, "unclaimed replies have reached their limit of a quarter of its free room");

    private final Heap heap;
    private long limitBytes;
    private RequestFailure full = new RequestFailure(Outcome.HEAP_FULL, 0L);
    private long keptBytes;
    private long periodEndMs;

    /** What the replies may come to in this period. */
    private long ceilingBytes;

    ReplyQuota(Heap heap) {
        this.heap = heap;
    }

    void beginEntry(long newLimitBytes, long clockMs) {
        boolean isNewLimit = newLimitBytes != limitBytes;
        if (isNewLimit) full = new RequestFailure(Outcome.HEAP_FULL, newLimitBytes);
        limitBytes = newLimitBytes;
        if (clockMs < periodEndMs && !isNewLimit) return;
        periodEndMs = clockMs + PERIOD_MS;
        ceilingBytes = keptBytes + Math.max(ALLOWANCE_BYTES, freeBytes() / GROWTH_PART);
    }

    void add(long changeBytes) {
        keptBytes += changeBytes;
        heap.setExtraBytes(Math.max(0, keptBytes - ALLOWANCE_BYTES));
    }

    /** What is kept, and does not count against the limit. */
    long allowedBytes() {
        return Math.min(keptBytes, ALLOWANCE_BYTES);
    }

    /** How many more bytes of results a program may keep, beyond those that it holds. */
    int roomBytes(long heldBytes) {
        long free = freeBytes();
        long large = ceilingBytes - keptBytes;
        if (heldBytes > ORDINARY_BYTES) large = Math.min(large, free / GROWTH_PART - heldBytes);
        long shared = Math.min(free, Math.max(large, ORDINARY_BYTES - heldBytes));
        long own = Math.max(MIN_OWN_BYTES, limitBytes / OWN_PART) - heldBytes;
        return (int) Math.max(0, Math.min(Math.max(shared, own), Limit.UNCLAIMED_REPLY_BYTES.max() - heldBytes));
    }

    /** What its request is told if the results do not fit in that. */
    RequestFailure refusal(long heldBytes) {
        int resultBytes = Limit.RESULT_BYTES.max();
        if (heldBytes + resultBytes > Limit.UNCLAIMED_REPLY_BYTES.max()) return tooMuch;
        return heldBytes <= ORDINARY_BYTES && freeBytes() < resultBytes ? full : tooFast;
    }

    private long freeBytes() {
        return Math.max(0, ALLOWANCE_BYTES - keptBytes)
                + Math.max(0, limitBytes - limitBytes / OBJECTS_PART - heap.bytes());
    }

    /** What is kept is counted again as the replies are read. */
    void write(Writer out) {
        out.i64(limitBytes).i64(periodEndMs).i64(ceilingBytes);
    }

    void read(Reader in) {
        limitBytes = in.i64();
        full = new RequestFailure(Outcome.HEAP_FULL, limitBytes);
        periodEndMs = in.i64();
        ceilingBytes = in.i64();
    }
}
