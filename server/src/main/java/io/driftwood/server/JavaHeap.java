package io.driftwood.server;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import io.driftwood.wire.Longest;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import org.jspecify.annotations.Nullable;

/**
 * Watches the JVM's own collector. Left alone, ZGC fills all the heap that it is allowed; under a fixed soft limit, it
 * collects without a break once the live data comes near that. So the soft limit follows the live data, and leaves
 * room for some seconds of allocation: each collection disturbs the loop, however little it has to do.
 */
final class JavaHeap {
    private static final String SOFT_LIMIT = "SoftMaxHeapSize";
    private static final long LEAST_SPARE_BYTES = 48 << 20;
    private static final long MOST_SPARE_BYTES = 128 << 20;
    private static final long SPARE_NS = 12_000_000_000L;

    private final HotSpotDiagnosticMXBean flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final long leastLimitBytes =
            Long.parseLong(flags.getVMOption(SOFT_LIMIT).getValue());
    private final @Nullable Object safepoints = findSafepoints();
    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private long allocatedBytes = threads.getTotalThreadAllocatedBytes();
    private long collectedNs = System.nanoTime();
    private long stoppedMs = readStoppedMs();
    private final Longest pauses = new Longest();
    private final Lock looking = new ReentrantLock();

    JavaHeap() {
        for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (!(collector instanceof NotificationEmitter emitter)) continue;
            boolean major = collector.getName().equals("ZGC Major Cycles");
            emitter.addNotificationListener(
                    (event, _) -> {
                        pauses();
                        if (major) collected(event);
                    },
                    null,
                    null);
        }
    }

    /**
     * The most time in safepoints, with the wait for threads to reach them, between two looks. We look after each of the
     * collector's pauses and at each heartbeat. The JVM counts in whole milliseconds, so it may be 2 ms out.
     */
    Longest pauses() {
        // The loop must not wait for a listener that has lost its core.
        if (!looking.tryLock()) return pauses;
        try {
            long beforeMs = stoppedMs;
            stoppedMs = readStoppedMs();
            pauses.add((stoppedMs - beforeMs) * 1_000_000, System.nanoTime());
            return pauses;
        } finally {
            looking.unlock();
        }
    }

    /** The public beans leave out the wait, which is nearly all of a pause. Null unless node.options opens this one. */
    private static @Nullable Object findSafepoints() {
        try {
            return Class.forName("sun.management.ManagementFactoryHelper")
                    .getMethod("getHotspotRuntimeMBean")
                    .invoke(null);
        } catch (ReflectiveOperationException e) {
            return null;
        }
    }

    private long readStoppedMs() {
        if (safepoints == null) return 0;
        try {
            Class<?> bean = Class.forName("sun.management.HotspotRuntimeMBean");
            return (long) bean.getMethod("getSafepointSyncTime").invoke(safepoints)
                    + (long) bean.getMethod("getTotalSafepointTime").invoke(safepoints);
        } catch (ReflectiveOperationException e) {
            return 0;
        }
    }

    private long spareBytes() {
        long bytes = threads.getTotalThreadAllocatedBytes() - allocatedBytes;
        long elapsedNs = System.nanoTime() - collectedNs;
        allocatedBytes += bytes;
        collectedNs += elapsedNs;
        return Math.clamp(
                (long) ((double) bytes * SPARE_NS / Math.max(SPARE_NS / 4, elapsedNs)),
                LEAST_SPARE_BYTES,
                MOST_SPARE_BYTES);
    }

    private void collected(Notification event) {
        var info = GarbageCollectionNotificationInfo.from((CompositeData) event.getUserData());
        // Only the old generation counts: the young one is mostly what was allocated while this collection ran.
        MemoryUsage old = info.getGcInfo().getMemoryUsageAfterGc().get("ZGC Old Generation");
        if (old == null) return;
        long wanted = Math.max(leastLimitBytes, old.getUsed() * 3 / 2 + spareBytes());
        flags.setVMOption(
                SOFT_LIMIT, String.valueOf(Math.min(wanted, Runtime.getRuntime().maxMemory())));
    }
}
