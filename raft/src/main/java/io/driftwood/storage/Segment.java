package io.driftwood.storage;

/**
 * One use of one file by the log. A <em>position</em> in the log is a segment's sequence number and an offset in it.
 *
 * @param previousEnd the position where the segment before it ends, or 0: what lies beyond that was torn
 * @param oldest when it began, no segment with a lower sequence number was needed
 */
record Segment(String file, long sequence, long salt, long previousEnd, long oldest) {
    long position(int offset) {
        return sequence << 32 | offset;
    }

    static long sequenceOf(long position) {
        return position >>> 32;
    }

    static int offsetOf(long position) {
        return (int) position;
    }
}
