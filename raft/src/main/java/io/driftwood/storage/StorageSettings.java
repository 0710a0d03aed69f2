package io.driftwood.storage;

/**
 * Sizes that may change from one run of a node to the next.
 *
 * @param segmentBytes a segment of the log ends with the record that passes this size
 * @param spareSegments how many trimmed segments a busy node keeps, to overwrite
 * @param pendingBytes how much of the log may wait for the disk before there is no more room
 * @param pageBytes how much is read, or written to a checkpoint, at a time; a whole number of blocks
 */
public record StorageSettings(int segmentBytes, int spareSegments, int pendingBytes, int pageBytes) {
    public static final StorageSettings DEFAULT = new StorageSettings(16 << 20, 256, 16 << 20, 256 << 10);

    /** So small that a short simulation fills, trims and reuses its files. */
    public static final StorageSettings SMALL = new StorageSettings(32 << 10, 2, 1 << 20, 4 << 10);
}
