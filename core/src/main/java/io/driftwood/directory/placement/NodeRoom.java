package io.driftwood.directory.placement;

import io.driftwood.directory.NodeObservations;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.DiskStats;
import java.util.LongSummaryStatistics;

/**
 * What bounds a node's members, besides its memory for objects.
 *
 * @param tableBytes its Java heap's room for their tables (M2)
 * @param diskBytes the most state that its disk is sure to hold (S9)
 * @param freeDiskBytes what is left of that, by the node's own account
 * @param wholeDiskBytes what its files may take
 */
record NodeRoom(long tableBytes, long diskBytes, long freeDiskBytes, long wholeDiskBytes) {
    /** Each new member lowers the others' shares. Without some excess, a node whose tables were full could take no repair. */
    private static final double MAX_TABLE_FILL = 1.5;

    static NodeRoom of(NodeEntry node, NodeObservations seen) {
        DiskStats disk = seen.disk(node.id());
        long tableBytes = seen.tableRoomBytes(node);
        return disk == null
                ? new NodeRoom(tableBytes, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE)
                : new NodeRoom(
                        tableBytes,
                        disk.stateLimitBytes(),
                        disk.stateLimitBytes() - disk.stateBytes(),
                        disk.limitBytes());
    }

    boolean hasDiskFor(long heldBytes, long moreBytes) {
        return moreBytes == 0 || heldBytes + moreBytes <= diskBytes;
    }

    /** A node asks a little more than this of its disk before it takes a copy: a checkpoint of each member, and another of the largest. */
    boolean mayHaveDiskFor(LongSummaryStatistics bytesOfMembers) {
        return bytesOfMembers.getSum() + bytesOfMembers.getMax() <= wholeDiskBytes;
    }

    /** Tables that were filled elsewhere keep their size, and the rest may yet grow to their share. */
    boolean hasJavaHeapFor(long[] tableBytesOfMembers) {
        long shareBytes = tableBytes / tableBytesOfMembers.length;
        long sum = 0;
        for (long bytes : tableBytesOfMembers) sum += Math.max(bytes, shareBytes);
        return sum <= MAX_TABLE_FILL * tableBytes;
    }
}
