package io.driftwood.wire;

/**
 * One member's counters. The first five are replicated. The rest count since this member started.
 *
 * @param objects stored objects, with blanks, forwarders and channels' cells
 * @param bytes what they take, as counted against the shard's limit
 * @param allocated objects ever created
 * @param residentBytes off-heap memory in use, with the collector's bitmaps
 * @param requests requests that it has answered as leader
 * @param collectorNs time spent in slices of collection
 * @param longestSliceNs the most that collection has taken of one turn of this member's node, for all its shards together
 * @param recentSliceNs the same, of the last few seconds
 * @param longestSliceCpuNs the most processor time that it has used in one turn; the rest is a wait for a core,
 *     or for the JVM
 * @param recentSliceCpuNs the same, of the last few seconds
 * @param slowSlices slices of this member's that took their turn's collection past 5 ms
 * @param refusedAllocations requests that found it full, since this member was loaded
 * @param blanks those of the objects that programs have reserved, and not yet filled
 */
public record ShardStats(
        long objects,
        long bytes,
        long allocated,
        long freedBySweeps,
        long freedLocally,
        long residentBytes,
        long requests,
        long marksSent,
        long marksReceived,
        long collectorNs,
        long longestSliceNs,
        long recentSliceNs,
        long longestSliceCpuNs,
        long recentSliceCpuNs,
        long slowSlices,
        long refusedAllocations,
        long blanks) {
    public void write(Writer out) {
        out.i64(objects)
                .i64(bytes)
                .i64(allocated)
                .i64(freedBySweeps)
                .i64(freedLocally)
                .i64(residentBytes);
        out.i64(requests)
                .i64(marksSent)
                .i64(marksReceived)
                .i64(collectorNs)
                .i64(longestSliceNs)
                .i64(recentSliceNs)
                .i64(longestSliceCpuNs)
                .i64(recentSliceCpuNs)
                .i64(slowSlices)
                .i64(refusedAllocations)
                .i64(blanks);
    }

    public static ShardStats read(Reader in) {
        return new ShardStats(
                in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64(),
                in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64());
    }
}
