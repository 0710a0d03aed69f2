package io.driftwood.server.jvm;

import io.driftwood.node.LoopCounts;
import io.driftwood.platform.MemoryBudget;
import java.nio.file.Path;
import java.util.function.LongPredicate;

/**
 * How a node divides the memory that its process has. The parts are sized so that all could be at their limits at once,
 * since a container that goes over is killed, and a shard's three members fill together. See journal/containers.md.
 *
 * @param processBytes the container's memory, or the machine's
 * @param objectBytes the most that its objects may take
 * @param budgetBytes for what it holds for its peers (M1)
 * @param javaHeapBytes the Java heap's ceiling (M3)
 */
public record MemoryPlan(long processBytes, long objectBytes, long budgetBytes, long javaHeapBytes) {
    private static final long MIB = 1 << 20;

    /** Code, classes, stacks, the JVM's collector, and the disk's buffers. */
    private static final long NATIVE_BYTES = 224 * MIB;

    /** What the Java heap takes from the start, as node.options says. */
    private static final long STARTING_HEAP_BYTES = 192 * MIB;

    private static final long MAX_FREED_BYTES = 256 * MIB;
    private static final long MIN_OBJECT_BYTES = 64 * MIB;

    /** Gives objects as much as is safe, up to three quarters. */
    public static MemoryPlan byDefault(long processBytes, int shardsPerNode, LoopCounts loops) {
        long budgetBytes = smallBudget(processBytes);
        long objectBytes = largest(
                MIN_OBJECT_BYTES,
                processBytes * 3 / 4,
                bytes -> of(processBytes, bytes, budgetBytes, shardsPerNode, loops)
                        .fits());
        return of(processBytes, objectBytes, budgetBytes, shardsPerNode, loops);
    }

    /** For an operator who has said what objects may take. The budget gets what is left, within its bounds. */
    public static MemoryPlan forObjects(long objectBytes, long processBytes, int shardsPerNode, LoopCounts loops) {
        long budgetBytes = largest(
                smallBudget(processBytes),
                MemoryBudget.DEFAULT_BYTES,
                bytes -> of(processBytes, objectBytes, bytes, shardsPerNode, loops)
                        .fits());
        return of(processBytes, objectBytes, budgetBytes, shardsPerNode, loops);
    }

    /** The same, with a Java heap that may grow to hold whatever the data directory has. The objects' share stays as it is. */
    public MemoryPlan toLoad(Path data, int shardsPerNode, LoopCounts loops) {
        long surplusBytes = MaxHeapSize.surplusBytes(data, objectBytes, shardsPerNode, loops);
        return new MemoryPlan(processBytes, objectBytes, budgetBytes, javaHeapBytes + surplusBytes);
    }

    private static long smallBudget(long processBytes) {
        return Math.min(processBytes / 8, MemoryBudget.DEFAULT_BYTES);
    }

    private static MemoryPlan of(
            long processBytes, long objectBytes, long budgetBytes, int shardsPerNode, LoopCounts loops) {
        return new MemoryPlan(
                processBytes,
                objectBytes,
                budgetBytes,
                MaxHeapSize.bytes(objectBytes, shardsPerNode, loops, budgetBytes));
    }

    /** The most that fits, in whole mebibytes; or the least, if nothing does. */
    private static long largest(long leastBytes, long mostBytes, LongPredicate fits) {
        long low = leastBytes / MIB;
        long high = mostBytes / MIB;
        while (low < high) {
            long middle = (low + high + 1) / 2;
            if (fits.test(middle * MIB)) low = middle;
            else high = middle - 1;
        }
        return low * MIB;
    }

    /** Objects take more than they count for: pages are partly used, a checkpoint copies some, and freed blocks linger. */
    long worstBytes() {
        long wasteBytes = objectBytes / 8 + Math.min(objectBytes / 8, MAX_FREED_BYTES);
        long directBytes = budgetBytes - MaxHeapSize.ofBudget(budgetBytes);
        return objectBytes + wasteBytes + javaHeapBytes + directBytes + NATIVE_BYTES;
    }

    /**
     * The JVM's options for the Java heap, with its ceiling first.
     *
     * @param hasOwnCores such a node is run for its latency, and gets a larger heap from the start if there is room. Others may share a small machine
     */
    public String heapOptions(boolean hasOwnCores) {
        String ceiling = MaxHeapSize.option(javaHeapBytes);
        boolean isRoomy = hasOwnCores && fits() && javaHeapBytes >= MaxHeapSize.MIN_BYTES;
        return isRoomy ? ceiling + " " + String.join(" ", MaxHeapSize.ROOMY_START) : ceiling;
    }

    private boolean fits() {
        return worstBytes() <= processBytes;
    }

    /** Whether a full node would have too little even under an ordinary load. */
    public boolean isOvercommitted() {
        return objectBytes + STARTING_HEAP_BYTES + NATIVE_BYTES > processBytes;
    }
}
