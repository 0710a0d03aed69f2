package io.driftwood.server;

import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/**
 * One thread's processor time, cheap enough to read around every slice. Asking the kernel takes half a microsecond, so
 * it is asked only if its last answer is stale. Until then the thread is taken to have been running.
 */
final class CpuClock {
    /** This bounds the error of a reading, and the cost of them all to 4,000 system calls a second. */
    static final long STALE_NS = 250_000;

    private final LongSupplier kernel;
    private long askedAtNs;
    private long answerNs = -1;

    CpuClock() {
        this(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
        var _ = kernel.getAsLong(); // links it now, and not on the loop
    }

    /** @param kernel gives -1 if it can't tell; all the time that passes then counts as processor time */
    CpuClock(LongSupplier kernel) {
        this.kernel = kernel;
    }

    long at(long nowNs) {
        if (answerNs < 0 || nowNs - askedAtNs >= STALE_NS) {
            answerNs = kernel.getAsLong();
            askedAtNs = nowNs;
        }
        return answerNs < 0 ? nowNs : answerNs + (nowNs - askedAtNs);
    }
}
