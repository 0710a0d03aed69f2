package io.driftwood.gc.global;

import io.driftwood.platform.Loop;
import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The time and the network of {@link MarkTail}: nodes in relay groups, two to a machine, and some machines that mostly stand still. */
final class SlowMachines implements Loop {
    static final long MS = 1_000_000;
    private static final int GROUP = 20;
    private static final long HOP_NS = 6 * MS;

    /** A link has a turn this often. */
    private static final long LINE_NS = 38 * MS;

    private static final long SLOW_LINE_NS = 100 * MS;
    private static final int HORIZON_MS = 200_000;

    private record Event(long atNs, long number, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(number, other.number);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private final long tunnelNsPerKb;
    private final long[] tunnelFreeNs;

    /** By slow machine, the milliseconds in which it runs. The others have none. */
    private final int[][] running;

    private long nowNs;
    private long scheduled;

    SlowMachines(int nodes, int slowMachines, int tunnelMbPerS, long seed) {
        random = new SplittableRandom(seed);
        tunnelNsPerKb = MS / tunnelMbPerS;
        tunnelFreeNs = new long[nodes / 2];
        running = new int[nodes / 2][0];
        for (int i = 0; i < slowMachines; i++) running[5 + i * (nodes / 2 / slowMachines + 1)] = drawRunning();
    }

    /** A third of the time. One stall in 40 is ten times as long as the usual 65 ms. */
    private int[] drawRunning() {
        int[] ms = new int[HORIZON_MS];
        for (int count = 0, at = 0; count < ms.length; ) {
            for (long run = Math.round(40 * random.nextExponential()); run > 0 && count < ms.length; run--)
                ms[count++] = at++;
            at += (int) ((random.nextInt(40) == 0 ? 650 : 65) * random.nextExponential());
        }
        return ms;
    }

    boolean isSlow(int node) {
        return running[(node - 1) / 2].length > 0;
    }

    /** When the node's machine has run for so long since then. */
    long afterRunning(int node, long fromNs, long workNs) {
        int[] ms = running[(node - 1) / 2];
        if (ms.length == 0) return fromNs + workNs;
        int place = Arrays.binarySearch(ms, (int) (fromNs / MS));
        long runNs = workNs + (place >= 0 ? place * MS + fromNs % MS : (-place - 1) * MS);
        return ms[(int) (runNs / MS)] * MS + runNs % MS;
    }

    /** When so many bytes that reach the machine's tunnel now are through it. */
    long passTunnel(int node, int bytes) {
        int machine = (node - 1) / 2;
        tunnelFreeNs[machine] =
                afterRunning(node, Math.max(nowNs, tunnelFreeNs[machine]), bytes * tunnelNsPerKb / 1000);
        return tunnelFreeNs[machine];
    }

    void send(int from, int to, int bytes, Runnable arrival) {
        int row = (to - 1) / GROUP;
        int column = (from - 1) % GROUP;
        while (isSlow(1 + row * GROUP + column)) column = (column + 1) % GROUP;
        int relay = 1 + row * GROUP + column;
        if (relay == to || row == (from - 1) / GROUP) hop(from, to, bytes, arrival);
        else hop(from, relay, bytes, () -> hop(relay, to, bytes, arrival));
    }

    private void hop(int from, int to, int bytes, Runnable arrival) {
        long lineNs = isSlow(from) ? SLOW_LINE_NS : LINE_NS;
        long waitNs = Math.floorMod((from * 401L + to) * 7_919_993 - nowNs, lineNs);
        schedule(waitNs, () -> at(passTunnel(from, bytes) + HOP_NS, () -> at(passTunnel(to, bytes), arrival)));
    }

    void at(long atNs, Runnable task) {
        events.add(new Event(atNs, scheduled++, task));
    }

    void step() {
        Event next = events.remove();
        nowNs = next.atNs;
        next.task.run();
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        at(nowNs + delayNs, task);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }
}
