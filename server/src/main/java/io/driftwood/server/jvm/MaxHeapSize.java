package io.driftwood.server.jvm;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.node.LoopCounts;
import io.driftwood.node.StoredLoad;
import io.driftwood.node.loops.FrameExchange;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.ReadOnlyDisk;
import io.driftwood.server.disk.Seal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/**
 * M3: how large a node's Java heap may have to grow. It is only a ceiling, since {@link SoftHeapLimit} keeps the heap
 * near what is live. journal/memory-budget.md has the sums.
 */
public final class MaxHeapSize {
    /**
     * For a node with cores of its own. ZGC's pages take most of the usual 192 MB, so a busy node would collect every few seconds,
     * and each collection slows its loop for milliseconds (journal/node-cost.md).
     */
    public static final List<String> ROOMY_START = List.of("-Xms480m", "-XX:SoftMaxHeapSize=480m");

    private static final long MIB = 1 << 20;

    /** As in node.options, which says why. */
    static final long MIN_BYTES = 1000 * MIB;

    /** The shares of the whole memory budget that are on the Java heap. */
    private static final long BUDGET_BYTES = 480 * MIB;

    /** The entry cache, the log's index, and HTTP. */
    private static final long NODE_BYTES = 96 * MIB;

    /** For each further loop: its queues of frames, and its own cache and index. */
    private static final long LOOP_BYTES = FrameExchange.MAX_BYTES + 32 * MIB;
    /** Its share of the room for tables (M2), the remote SATB queue, and the buffers for one entry, reply, chunk and copy. */
    private static final long MEMBER_BYTES = 48 * MIB;

    /** The same for one whose tables are all at their fixed limits. */
    private static final long FULLEST_MEMBER_BYTES = 112 * MIB;

    /** Twelve bitmaps over all the slots that a shard can have. */
    private static final long MAX_BITMAPS_BYTES = 96 * MIB;

    /** The million entries of its log's index that a large member can earn. */
    private static final long MAX_INDEX_BYTES = 16 * MIB;

    private MaxHeapSize() {}

    public static long bytes(long memoryLimitBytes, int shardsPerNode, LoopCounts loops) {
        return bytes(memoryLimitBytes, shardsPerNode, loops, MemoryBudget.DEFAULT_BYTES);
    }

    static long ofBudget(long budgetBytes) {
        return BUDGET_BYTES * budgetBytes / MemoryBudget.DEFAULT_BYTES;
    }

    static long bytes(long memoryLimitBytes, int shardsPerNode, LoopCounts loops, long budgetBytes) {
        long members = plannedMembers(memoryLimitBytes, shardsPerNode, loops);
        long tableBytes = DirectorySettings.DEFAULT.tableBytesOfNode(memoryLimitBytes);
        // The least that an object can take is its slot, of 8 bytes.
        long bitmapBytes = Math.min(memoryLimitBytes / 64 * 12, members * MAX_BITMAPS_BYTES);
        // An object of just over 8 KiB has a page to itself.
        long pageTableBytes = memoryLimitBytes / 64;
        // An entry takes 16 bytes, and is earned by 768 of state.
        long indexBytes = Math.min(memoryLimitBytes / 48, members * MAX_INDEX_BYTES);
        long needed = NODE_BYTES
                + (loops.all() - 1) * LOOP_BYTES
                + ofBudget(budgetBytes)
                + Math.max(members * MEMBER_BYTES, tableBytes)
                + bitmapBytes
                + pageTableBytes
                + indexBytes;
        // A node that is too small for the whole budget has nothing to spare for a round figure.
        return Math.max(budgetBytes < MemoryBudget.DEFAULT_BYTES ? 0 : MIN_BYTES, Math.ceilDiv(needed, MIB) * MIB);
    }

    /** A node gets more members as shards outgrow their cap. */
    private static long plannedMembers(long memoryLimitBytes, int shardsPerNode, LoopCounts loops) {
        return 3L * Math.max(shardsPerNode, loops.forShards())
                + Math.ceilDiv(memoryLimitBytes, DirectorySettings.DEFAULT.shardCapBytes());
    }

    /**
     * How much more than its settings call for a node may need, to load what is in its directory. Each member has buffers of its own, and
     * its tables may have been filled before its limit fell, or before it had one. A start can refuse none of that.
     */
    public static long surplusBytes(Path data, long memoryLimitBytes, int shardsPerNode, LoopCounts loops) {
        StoredLoad stored = storedIn(data);
        long planned = plannedMembers(memoryLimitBytes, shardsPerNode, loops);
        long loopBytes = Math.max(0, stored.logs() - loops.all()) * LOOP_BYTES;
        if (stored.members() <= planned) return loopBytes;
        return loopBytes + Math.max(0, stored.members() * FULLEST_MEMBER_BYTES - planned * MEMBER_BYTES);
    }

    private static StoredLoad storedIn(Path data) {
        try {
            return FileChecks.isDirectory(data)
                    ? StoredLoad.of(new ReadOnlyDisk(data, Seal.measure(data)))
                    : StoredLoad.NONE;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For whoever starts a node without the launcher. */
    public static String option(long memoryLimitBytes, int shardsPerNode, int loops) {
        return option(bytes(memoryLimitBytes, shardsPerNode, LoopCounts.of(Math.clamp(loops, 1, LoopCounts.MAX))));
    }

    /** The JVM's option for so many bytes. */
    public static String option(long bytes) {
        return "-Xmx" + bytes / MIB + "m";
    }
}
