package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** M2: how much of the room that a shard's sparse words waste does not count against its limit. */
final class GapAllowance {
    /** A node leaves room for the gaps that ordinary garbage makes, so up to this part of the limit does not count. */
    private static final int FREE_GAPS_PART = 16;

    private static final int MIN_FREE_GAP_BYTES = 1 << 20;

    /** The gaps that a shard had before any counted may take it to so much of its limit, and no further. */
    private static final int MAX_PERCENT_AT_SWITCH = 50;

    private long inheritedBytes;

    long bytes(long limitBytes) {
        return Math.max(inheritedBytes, Math.max(MIN_FREE_GAP_BYTES, limitBytes / FREE_GAPS_PART));
    }

    /** U3. The switch can't be taken back, so it must not use up room on which programs rely. */
    void inherit(Heap heap, long limitBytes) {
        long spareBytes = Math.max(0, limitBytes / 100 * MAX_PERCENT_AT_SWITCH - heap.bytes());
        inheritedBytes = Math.max(0, heap.allGapBytes() - spareBytes);
    }

    void write(Writer out) {
        out.i64(inheritedBytes);
    }

    void read(Reader in) {
        inheritedBytes = in.i64();
    }
}
