package io.driftwood.server.jvm;

import io.driftwood.wire.ProcessStats;
import io.driftwood.wire.RecentMax;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;

/**
 * The JVM's pauses, with the wait for threads to reach them. The public beans leave that out, and it is most of a
 * pause. The loop looks after every turn, so pauses that fall between the same two turns count as one.
 */
public final class Safepoints {
    private static final MethodHandle WAITED_NS = counter("sun.rt.safepointSyncTime");
    private static final MethodHandle STOPPED_NS = counter("sun.rt.safepointTime");

    private final RecentMax pauses = new RecentMax();
    private long waitedNs = read(WAITED_NS);
    private long stoppedNs = read(STOPPED_NS);
    private long countedNs = waitedNs + stoppedNs;
    private long lookedNs = System.nanoTime();

    // The times between two looks, for the latest two pairs that had a pause between them.
    private long gapNs;
    private long earlierGapNs;

    public long longestPauseNs() {
        return isKnown() ? pauses.everNs() : ProcessStats.UNKNOWN;
    }

    public long recentPauseNs(long nowNs) {
        return isKnown() ? pauses.recentNs(nowNs) : ProcessStats.UNKNOWN;
    }

    private boolean isKnown() {
        return waitedNs != ProcessStats.UNKNOWN && stoppedNs != ProcessStats.UNKNOWN;
    }

    public void look(long nowNs) {
        // The JVM adds to the first counter while all is stopped, and to the second when the loop may be running again.
        long nowWaitedNs = read(WAITED_NS);
        long nowStoppedNs = read(STOPPED_NS);
        if (nowWaitedNs != waitedNs) {
            earlierGapNs = gapNs;
            gapNs = System.nanoTime() - lookedNs;
            waitedNs = nowWaitedNs;
        }
        lookedNs = nowNs;
        if (nowStoppedNs == stoppedNs) return;
        stoppedNs = nowStoppedNs;
        // The wait begins with ZGC's own threads, while ours run on. What came before a look stopped nobody.
        pauses.add(Math.min(waitedNs + stoppedNs - countedNs, Math.max(gapNs, earlierGapNs)), nowNs);
        countedNs = waitedNs + stoppedNs;
    }

    /** It reads as {@link ProcessStats#UNKNOWN} unless node.options lets us see it. */
    private static MethodHandle counter(String name) {
        try {
            Object bean = Class.forName("sun.management.ManagementFactoryHelper")
                    .getMethod("getHotspotRuntimeMBean")
                    .invoke(null);
            var counters = (List<?>) Class.forName("sun.management.HotspotRuntimeMBean")
                    .getMethod("getInternalRuntimeCounters")
                    .invoke(bean);
            Class<?> type = Class.forName("sun.management.counter.LongCounter");
            for (Object counter : counters) {
                if (!type.isInstance(counter)
                        || !name.equals(type.getMethod("getName").invoke(counter))) continue;
                return MethodHandles.lookup()
                        .findVirtual(type, "longValue", MethodType.methodType(long.class))
                        .bindTo(counter);
            }
        } catch (ReflectiveOperationException e) {
            // As in a test, whose JVM is not a node's.
        }
        return MethodHandles.constant(long.class, ProcessStats.UNKNOWN);
    }

    private static long read(MethodHandle counter) {
        try {
            return (long) counter.invokeExact();
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
