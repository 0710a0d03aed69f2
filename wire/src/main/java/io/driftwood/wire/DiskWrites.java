package io.driftwood.wire;

/**
 * What a node has written to its disk since it started.
 *
 * @param bytes to all its files, with padding
 * @param syncs of its log
 * @param syncNs how long those took, from the system call to its return
 * @param stalledNs the part of that which went on syncs of over {@link #STALL_NS}
 */
public record DiskWrites(long bytes, long syncs, long syncNs, long stalledNs) {
    public static final long STALL_NS = 10_000_000;
    public static final DiskWrites NONE = new DiskWrites(0, 0, 0, 0);

    public void write(Writer out) {
        out.i64(bytes).i64(syncs).i64(syncNs).i64(stalledNs);
    }

    public static DiskWrites read(Reader in) {
        return new DiskWrites(in.i64(), in.i64(), in.i64(), in.i64());
    }

    public DiskWrites plus(DiskWrites other) {
        return new DiskWrites(
                bytes + other.bytes, syncs + other.syncs, syncNs + other.syncNs, stalledNs + other.stalledNs);
    }
}
