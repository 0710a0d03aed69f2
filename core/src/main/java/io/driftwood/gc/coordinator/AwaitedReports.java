package io.driftwood.gc.coordinator;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.platform.Loop;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The programs whose roots one cycle has yet to hear of, and the asking of them, a few in each turn. */
final class AwaitedReports {
    /** Each question is a write to a socket, of about 15 µs, and so is the reading of its answer. */
    private static final int MAX_ASKED_IN_A_TURN = 32;
    /** Leaves the loop time for the answers, and for its other work. */
    private static final long GAP_NS = 1_000_000;

    private final int[] programs;
    /** By place in {@link #programs}. */
    private final BitSet awaited = new BitSet();

    private final Loop loop;
    private final IntConsumer ask;

    private @Nullable ExpiredPrograms latestFence;
    private boolean isAsking;
    private long askedAtNs;

    /** @param programs in order */
    AwaitedReports(int[] programs, Loop loop, IntConsumer ask) {
        this.programs = programs;
        this.loop = loop;
        this.ask = ask;
        awaited.set(0, programs.length);
    }

    void askAll() {
        askFrom(0);
    }

    /** Asks those that have not answered again, if the last of them was asked so long ago. */
    void repeatIfOlder(long ageNs, long nowNs) {
        if (!isAsking && nowNs - askedAtNs >= ageNs) askAll();
    }

    private void askFrom(int first) {
        int place = awaited.nextSetBit(first);
        for (int left = MAX_ASKED_IN_A_TURN; left > 0 && place >= 0; left--, place = awaited.nextSetBit(place + 1))
            ask.accept(programs[place]);
        askedAtNs = loop.nanoTime();
        isAsking = place >= 0;
        int next = place;
        if (isAsking) loop.schedule(GAP_NS, () -> askFrom(next));
    }

    boolean contains(int program) {
        int place = Arrays.binarySearch(programs, program);
        return place >= 0 && awaited.get(place);
    }

    /** Returns whether it was awaited. */
    boolean remove(int program) {
        if (!contains(program)) return false;
        awaited.clear(Arrays.binarySearch(programs, program));
        return true;
    }

    /** Stops waiting for those that have expired. The directory gives the same fence until somebody comes or goes. */
    void removeExpired(ExpiredPrograms fence) {
        if (fence == latestFence) return;
        latestFence = fence;
        for (int place = awaited.nextSetBit(0); place >= 0; place = awaited.nextSetBit(place + 1))
            if (fence.excludes(programs[place])) awaited.clear(place);
    }

    boolean isEmpty() {
        return awaited.isEmpty();
    }

    int[] toArray() {
        return awaited.stream().map(place -> programs[place]).toArray();
    }

    /** The cycle is over, and nobody more is asked. */
    void cancel() {
        awaited.clear();
    }
}
