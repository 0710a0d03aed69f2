package io.driftwood.wire;

/**
 * How a node stands with its disk.
 *
 * @param usedBytes what its files take, spare ones included. A node may keep this near the limit, and be well
 * @param limitBytes its {@code disk} setting, or what its files take and the file system has free, if that is less
 * @param stateBytes what one checkpoint of each of its members would take
 * @param stateLimitBytes the most of that which the limit is sure to hold
 * @param isBottleneck whether the disk would run out before the node's memory
 * @param leftMs how long the room for objects will last if it goes on shrinking as it has lately, or {@link #NOT_FILLING}
 */
public record DiskStats(
        long usedBytes, long limitBytes, long stateBytes, long stateLimitBytes, boolean isBottleneck, long leftMs) {
    public static final long NOT_FILLING = -1;
    public static final DiskStats NONE = new DiskStats(0, 0, 0, 0, false, NOT_FILLING);

    private static final long WARNING_MS = 600_000;

    /** Whether four fifths of the room for objects are gone; or a quarter is, and the rest will be within ten minutes. */
    public boolean isRunningOut() {
        boolean isSoon = leftMs != NOT_FILLING && leftMs < WARNING_MS && stateBytes > stateLimitBytes / 4;
        return isBottleneck && (isSoon || stateBytes > stateLimitBytes / 5 * 4);
    }

    public void write(Writer out) {
        out.i64(usedBytes).i64(limitBytes).i64(stateBytes).i64(stateLimitBytes);
        out.bool(isBottleneck).i64(leftMs);
    }

    public static DiskStats read(Reader in) {
        return new DiskStats(in.i64(), in.i64(), in.i64(), in.i64(), in.bool(), in.i64());
    }
}
