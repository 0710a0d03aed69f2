package io.driftwood.server;

import io.driftwood.wire.Longest;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;

/**
 * The JVM's pauses, with the wait for threads to reach them. The public beans leave that out, and it is most of a
 * pause. The loop looks after every turn, so pauses that fall between the same two turns count as one.
 */
final class Safepoints {
    private static final MethodHandle WAITED_NS = counter("sun.rt.safepointSyncTime");
    private static final MethodHandle STOPPED_NS = counter("sun.rt.safepointTime");

    final Longest pauses = new Longest();
    private long stoppedNs = read(STOPPED_NS);
    private long waitedNs = read(WAITED_NS);

    void look() {
        // The JVM adds to this one last. Looking at the other by itself could count a pause as two halves.
        long nowStoppedNs = read(STOPPED_NS);
        if (nowStoppedNs == stoppedNs) return;
        long nowWaitedNs = read(WAITED_NS);
        pauses.add(nowStoppedNs - stoppedNs + nowWaitedNs - waitedNs, System.nanoTime());
        stoppedNs = nowStoppedNs;
        waitedNs = nowWaitedNs;
    }

    /** It stays 0 unless node.options lets us see it. */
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
        return MethodHandles.constant(long.class, 0L);
    }

    private static long read(MethodHandle counter) {
        try {
            return (long) counter.invokeExact();
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
