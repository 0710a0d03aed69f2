package io.driftwood.server.jvm;

import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * On Linux, lets the threads that requests wait for go ahead of the JIT and the JVM's collector. Otherwise one that
 * wakes on a busy core waits for the scheduler's next tick, which may be 4 ms away.
 */
final class ThreadPriorities {
    private static final String LOOP = "driftwood-node";
    private static final String OTHER_LOOP = "driftwood-loop";
    private static final String KEEPER = "right-of-way";
    private static final long LOOK_EVERY_NS = 500_000_000;
    private static final long USUAL_SLICE_NS = 1_000_000;

    private static final long MIN_SLICE_NS = 100_000;

    /**
     * The JVM's threads that run for microseconds, and that the loop waits for in a pause or at ZGC's lock. They share the
     * loop's core, which is free whenever it waits. On another, they would queue behind the JIT or ZGC's worker.
     */
    private static final Set<String> BRIEF = Set.of("VM Thread", "ZDirector", "ZDriverMinor", "ZDriverMajor");

    /** A pause of the JVM lasts until every running Java thread has had a core. */
    private static final Map<String, Long> SLICES_NS = Map.of(
            "disk-log",
            MIN_SLICE_NS,
            "driftwood-send",
            MIN_SLICE_NS,
            KEEPER,
            MIN_SLICE_NS,
            LOOP,
            400_000L,
            OTHER_LOOP,
            400_000L,
            "driftwood-aside",
            700_000L);

    /**
     * A short slice lets the log's thread in only until it has had its share of a busy core. So on cores of the node's
     * own, these take less. The JIT takes least, since it works on through a pause, ahead of the threads that the pause
     * is waiting for. But no less: a thread that calls code which the JIT is replacing spins until it has finished, and
     * at 19 the log's thread once did so for 340 ms. The JIT's first tier is not among them: its jobs are brief, and until
     * they are done the loop interprets, as it does when a node first leads (journal/returning-node.md).
     */
    private static final Map<String, Integer> NICENESS =
            Map.of("driftwood-aside", 3, "disk-bulk", 3, "ZWorker", 3, "C2 Compiler", 10);

    /** With no core free of loops, the JIT would get a tenth of one under load, and a restarted node would stay slow for a minute. */
    private static final int EQUAL_NICENESS = 3;

    /** A node that has restarted under load can't catch up until its code is compiled, so at first the JIT has an equal share. */
    private static final long WARMING_UP_NS = 60_000_000_000L;

    private final int loops;
    private final BitSet own = new BitSet();
    private final BitSet others = new BitSet();

    /**
     * @param loopCore a core for the main loop, which only other loops may share
     * @throws IllegalArgumentException unless this process may use that core and at least one more
     */
    ThreadPriorities(@Nullable Integer loopCore, int loops) {
        this.loops = loops;
        if (!LinuxThreads.areVisible()) {
            if (loopCore != null)
                throw new IllegalArgumentException("only on Linux can the loop have a core to itself");
            return;
        }
        LinuxThreads threads = new LinuxThreads();
        if (loopCore != null) divide(threads.allowedCores(), loopCore);
        Thread.ofPlatform().name(KEEPER).daemon().start(() -> keep(threads));
    }

    private void divide(BitSet allowed, int core) {
        if (core < 0 || !allowed.get(core) || allowed.cardinality() < 2)
            throw new IllegalArgumentException(
                    "the loop can't have core " + core + " to itself: this process may use " + allowed);
        own.set(core);
        others.or(allowed);
        others.clear(core);
    }

    /** A new thread inherits its parent's cores, its slice, and for a moment its name. So each is placed twice. */
    private void keep(LinuxThreads threads) {
        long beganNs = System.nanoTime();
        boolean isWarm = false;
        for (Set<Integer> seen = Set.of(), settled = Set.of(); ; LockSupport.parkNanos(LOOK_EVERY_NS)) {
            if (!isWarm && System.nanoTime() - beganNs > WARMING_UP_NS) {
                isWarm = true;
                settled = Set.of();
            }
            Set<Integer> ids = threads.ids();
            for (int thread : ids) if (!settled.contains(thread)) place(threads, thread, isWarm);
            settled = seen;
            seen = ids;
        }
    }

    private void place(LinuxThreads threads, int thread, boolean isWarm) {
        String name = threads.name(thread);
        boolean isBrief = BRIEF.contains(name);
        int niceness = own.isEmpty() ? 0 : niceness(name);
        if (!isWarm || loopsFillTheCores()) niceness = Math.min(niceness, EQUAL_NICENESS);
        threads.schedule(thread, isBrief ? MIN_SLICE_NS : SLICES_NS.getOrDefault(name, USUAL_SLICE_NS), niceness);
        if (own.isEmpty()) return;
        BitSet cores = (BitSet) (isBrief || name.equals(LOOP) ? own : others).clone();
        if (name.equals(OTHER_LOOP) && loopsFillTheCores()) cores.or(own);
        threads.confine(thread, cores);
    }

    private boolean loopsFillTheCores() {
        return loops > others.cardinality();
    }

    private static int niceness(String name) {
        for (var kind : NICENESS.entrySet()) if (name.startsWith(kind.getKey())) return kind.getValue();
        return 0;
    }
}
