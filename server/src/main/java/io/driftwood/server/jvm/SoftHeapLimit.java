package io.driftwood.server.jvm;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.locks.LockSupport;

/**
 * Sizes the Java heap. Left alone, ZGC fills all that it is allowed; under a fixed soft limit, it collects without a
 * break once the live data comes near that. So the soft limit follows the live data.
 */
final class SoftHeapLimit {
    private static final String SOFT_LIMIT = "SoftMaxHeapSize";
    private static final long SPARE_BYTES = 64 << 20;
    private static final long LOOK_EVERY_NS = 1_000_000_000;

    private final HotSpotDiagnosticMXBean flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final long minLimitBytes =
            Long.parseLong(flags.getVMOption(SOFT_LIMIT).getValue());

    /** Not by the JVM's notifications: each takes a millisecond to make, just as a pause ends and holds up the next. */
    SoftHeapLimit() {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            // Only the old generation counts: the young one is mostly what was allocated while a collection ran.
            if (pool.getName().equals("ZGC Old Generation"))
                Thread.ofPlatform().name("java-heap").daemon().start(() -> follow(pool));
        }
    }

    private void follow(MemoryPoolMXBean old) {
        for (long limitBytes = minLimitBytes; ; LockSupport.parkNanos(LOOK_EVERY_NS)) {
            long wantedBytes = Math.clamp(
                    old.getCollectionUsage().getUsed() * 3 / 2 + SPARE_BYTES,
                    minLimitBytes,
                    Runtime.getRuntime().maxMemory());
            if (wantedBytes != limitBytes) flags.setVMOption(SOFT_LIMIT, String.valueOf(wantedBytes));
            limitBytes = wantedBytes;
        }
    }
}
