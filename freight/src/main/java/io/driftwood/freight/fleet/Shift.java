package io.driftwood.freight.fleet;

import com.sun.management.OperatingSystemMXBean;
import io.driftwood.freight.Workload;
import io.driftwood.freight.Zipf;
import io.driftwood.freight.fleet.Tally.Count;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * One desk's open-loop load at one rate. Replans arrive as a Poisson process, whatever has become of the earlier ones,
 * and each is timed from when it should have begun.
 */
final class Shift {
    private static final long SECOND_NS = 1_000_000_000;
    private static final int MAX_IN_FLIGHT = 8192;

    /** A replan that could not even begin for this long is given up as a miss. */
    private static final long PATIENCE_NS = 5 * SECOND_NS;

    /** The same once the shift has stopped, so that an overloaded one ends promptly. */
    private static final long LAST_PATIENCE_NS = SECOND_NS / 10;

    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final Clerk clerk;
    private final Memo.Work work;
    private final Semaphore room = new Semaphore(MAX_IN_FLIGHT);
    private final CountDownLatch stopping = new CountDownLatch(1);
    private final long startNs = System.nanoTime();
    private final Thread pacer;
    private final Thread reporter;
    private volatile Effort atWarmUpEnd;
    private volatile long stopNs;

    /** Readings of a process's counters, or their growth over the measured part of a shift. */
    record Effort(long elapsedNs, long cpuNs, long packets) {
        Effort since(Effort earlier) {
            return new Effort(elapsedNs - earlier.elapsedNs, cpuNs - earlier.cpuNs, packets - earlier.packets);
        }

        byte[] toBytes() {
            return ByteBuffer.allocate(24)
                    .putLong(elapsedNs)
                    .putLong(cpuNs)
                    .putLong(packets)
                    .array();
        }

        static Effort fromBytes(byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes);
            return new Effort(in.getLong(), in.getLong(), in.getLong());
        }
    }

    Shift(Clerk clerk, Memo.Work work) {
        this.clerk = clerk;
        this.work = work;
        atWarmUpEnd = effort(startNs);
        pacer = Thread.ofPlatform().name("pacer").daemon().start(this::pace);
        reporter = Thread.ofPlatform().name("reporter").daemon().start(this::report);
    }

    /** Returns when this desk's own replans have ended. Some that it handed off may not have. */
    Effort stop() throws InterruptedException {
        stopNs = System.nanoTime();
        Effort atStop = effort(stopNs);
        stopping.countDown();
        LockSupport.unpark(pacer);
        pacer.join();
        reporter.join();
        room.acquire(MAX_IN_FLIGHT);
        return atStop.since(atWarmUpEnd);
    }

    private void pace() {
        Workload workload = clerk.workload();
        RandomGenerator random = new SplittableRandom(workload.seed() + 1_000_003L * work.shift() + clerk.seat());
        Zipf orders = new Zipf(workload.orders(), workload.zipf());
        long warmUpEndNs = startNs + work.warmUpS() * SECOND_NS;
        Clerk.Sheet warmUp = clerk.sheet(work.shift(), false);
        Clerk.Sheet measured = clerk.sheet(work.shift(), true);
        for (double offsetNs = 0; ; ) {
            offsetNs += random.nextExponential() * SECOND_NS / work.ratePerS();
            long dueNs = startNs + (long) offsetNs;
            while (dueNs - System.nanoTime() > 0 && !isStopping()) LockSupport.parkNanos(dueNs - System.nanoTime());
            if (isStopping() && dueNs - stopNs > 0) return;
            Clerk.Sheet sheet = dueNs - warmUpEndNs < 0 ? warmUp : measured;
            sheet.meter().count(Count.OFFERED);
            Runnable replan = clerk.prepare(orders.next(random), pickVariant(workload, random), sheet, dueNs);
            if (awaitRoom(dueNs)) Thread.startVirtualThread(() -> runAndMakeRoom(replan));
            else sheet.meter().count(Count.MISSED);
        }
    }

    private static Clerk.Variant pickVariant(Workload workload, RandomGenerator random) {
        int lot = random.nextInt(Workload.MIGRATE_ONE_IN);
        if (workload.plain()) return Clerk.Variant.PLAIN;
        if (lot % Workload.HAND_OFF_ONE_IN == 0) return Clerk.Variant.HAND_OFF;
        return lot == 1 ? Clerk.Variant.MIGRATE : Clerk.Variant.PLAIN;
    }

    private boolean awaitRoom(long dueNs) {
        while (System.nanoTime() - dueNs < (isStopping() ? LAST_PATIENCE_NS : PATIENCE_NS)) {
            if (room.tryAcquire()) return true;
            LockSupport.parkNanos(200_000);
        }
        return false;
    }

    private void runAndMakeRoom(Runnable replan) {
        try {
            replan.run();
        } finally {
            room.release();
        }
    }

    private void report() {
        try {
            for (int second = 1; ; second++) {
                long endNs = startNs + second * SECOND_NS;
                if (stopping.await(endNs - System.nanoTime(), TimeUnit.NANOSECONDS)) return;
                if (second == work.warmUpS()) atWarmUpEnd = effort(endNs);
                Tally warmUp = clerk.sheet(work.shift(), false).meter().take();
                Tally measured = clerk.sheet(work.shift(), true).meter().take();
                clerk.report(new Memo.Second(second, warmUp.toBytes(), measured.toBytes()));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean isStopping() {
        return stopping.getCount() == 0;
    }

    private Effort effort(long nowNs) {
        return new Effort(nowNs, SYSTEM.getProcessCpuTime(), clerk.packetsSent());
    }
}
