package io.driftwood.storage;

/**
 * Sizes that may change from one run of a node to the next.
 *
 * @param segmentBytes a segment of the log ends with the record that passes this size
 * @param spareSegments how many trimmed segments a busy node keeps, to overwrite
 * @param pendingBytes how much of the log may wait for the disk before there is no more room
 * @param pageBytes how much is read, or written to a checkpoint, at a time; a whole number of blocks
 * @param diskBytes the most that the node's files may take (S8)
 */
public record StorageSettings(int segmentBytes, int spareSegments, int pendingBytes, int pageBytes, long diskBytes) {
    private static final int MIN_SEGMENTS = 64;

    public static final StorageSettings DEFAULT = new StorageSettings(16 << 20, 256, 16 << 20, 256 << 10);

    /** So small that a short simulation fills, trims and reuses its files. */
    public static final StorageSettings SMALL = new StorageSettings(32 << 10, 2, 1 << 20, 4 << 10);

    /** With no limit but the file system's. */
    public StorageSettings(int segmentBytes, int spareSegments, int pendingBytes, int pageBytes) {
        this(segmentBytes, spareSegments, pendingBytes, pageBytes, Disk.Space.UNLIMITED_BYTES);
    }

    public StorageSettings withDiskBytes(long bytes) {
        return new StorageSettings(
                segmentBytes, spareSegments, pendingBytes, pageBytes, Math.min(bytes, Disk.Space.UNLIMITED_BYTES));
    }

    /** The log is trimmed a segment at a time, so a small disk gets small ones. */
    StorageSettings scaledTo(long sizeBytes, int blockBytes) {
        int segment =
                (int) Math.min(segmentBytes, Math.max(pageBytes, sizeBytes / MIN_SEGMENTS / blockBytes * blockBytes));
        return new StorageSettings(segment, spareSegments, pendingBytes, pageBytes, diskBytes);
    }
}
