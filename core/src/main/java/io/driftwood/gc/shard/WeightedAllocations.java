package io.driftwood.gc.shard;

/**
 * Counts a shard's allocations for {@link SlicePacer}. Once the shard is half full, growth that their number does not explain counts
 * as so many objects of the mean size. A few large objects could otherwise fill it during a leisurely trace of many small ones.
 */
final class WeightedAllocations {
    /** Slots are leased before they are filled, so the count may run ahead of the growth by this part of the heap. */
    private static final int LEAD_PART = 32;

    private long allocated;
    private long bytes;

    /** Allocations whose growth has yet to be seen. */
    private double lead;

    private double unexplained;

    WeightedAllocations(long allocated, long bytes) {
        this.allocated = allocated;
        this.bytes = bytes;
    }

    /** Takes the heap's figures, and returns a count that never falls. */
    long count(long allocatedNow, long bytesNow, int objects, long limitBytes) {
        if (bytesNow > limitBytes / 2) {
            double grown = (double) Math.max(0, bytesNow - bytes) * objects / bytesNow;
            double balance = lead + (double) (allocatedNow - allocated) - grown;
            unexplained += Math.max(0, -balance);
            lead = Math.clamp(balance, 0, (double) objects / LEAD_PART);
        }
        allocated = allocatedNow;
        bytes = bytesNow;
        return allocated + (long) unexplained;
    }
}
