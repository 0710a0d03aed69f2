package io.driftwood.bench.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Says which worker does which piece of a pass over the orders. Near the end, an idle worker may be given a piece that another is slow
 * with, as with MapReduce's backup tasks. Each piece counts once, from whoever finishes it first.
 */
final class Pieces {
    /** So that a worker has work while it waits for its next piece, or for one slow shard. */
    static final int AT_ONCE = 3;

    /** A worker is to do a piece. */
    record Deal(int piece, int worker) {}

    private final int count;
    private final boolean mayRepeat;

    /** By worker, how many it has yet to answer for. */
    private final int[] held;

    /** For each piece that is begun and not done, when each worker was given it. */
    private final Map<Integer, Map<Integer, Long>> open = new TreeMap<>();

    /** How long those that are done took, in order. */
    private final List<Long> tookNs = new ArrayList<>();

    private int next;
    private int repeats;

    /** @param mayRepeat whether it is harmless to do a piece twice, however late the second time is */
    Pieces(int count, int workers, boolean mayRepeat) {
        this.count = count;
        this.mayRepeat = mayRepeat;
        held = new int[workers];
    }

    /** All that is to be handed out now. */
    List<Deal> deal(long nowNs) {
        List<Deal> deals = new ArrayList<>();
        for (int holding = 0; holding < AT_ONCE; holding++) {
            for (int worker = 0; worker < held.length && next < count; worker++) {
                if (held[worker] == holding) deals.add(give(next++, worker, nowNs));
            }
        }
        if (!mayRepeat || next < count || tookNs.isEmpty()) return deals;
        int worker = 0;
        for (int piece : List.copyOf(open.keySet())) {
            if (!isOverdue(open.getOrDefault(piece, Map.of()), nowNs)) continue;
            while (worker < held.length && held[worker] > 0) worker++;
            if (worker == held.length) break;
            deals.add(give(piece, worker, nowNs));
            repeats++;
        }
        return deals;
    }

    /** Each repeat waits longer than the last, since it may be a shard that is slow, and more readers would not help. */
    private boolean isOverdue(Map<Integer, Long> given, long nowNs) {
        long patienceNs = given.size() * tookNs.get(tookNs.size() / 2);
        return given.values().stream().allMatch(atNs -> nowNs - atNs > patienceNs);
    }

    private Deal give(int piece, int worker, long nowNs) {
        held[worker]++;
        open.computeIfAbsent(piece, _ -> new HashMap<>()).put(worker, nowNs);
        return new Deal(piece, worker);
    }

    /** False if another worker had finished it already. */
    boolean finish(int piece, int worker, long nowNs) {
        held[worker]--;
        Map<Integer, Long> given = open.remove(piece);
        if (given == null) return false;
        long took = nowNs - given.getOrDefault(worker, nowNs);
        int at = Collections.binarySearch(tookNs, took);
        tookNs.add(at < 0 ? ~at : at, took);
        return true;
    }

    int done() {
        return tookNs.size();
    }

    int repeats() {
        return repeats;
    }

    /** The first worker of the piece that has been open for longest. There must be one. */
    int slowestWorker() {
        return open.values().iterator().next().entrySet().stream()
                .min(Comparator.comparingLong(Map.Entry::getValue))
                .orElseThrow()
                .getKey();
    }
}
