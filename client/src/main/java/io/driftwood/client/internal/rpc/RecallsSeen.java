package io.driftwood.client.internal.rpc;

import java.util.BitSet;

/** D3: which shards have answered the program, and the most recalls that any of them had noted. Its loops share one. */
final class RecallsSeen {
    private volatile long recalls;

    /** It is replaced, and never changed. */
    private volatile BitSet shards = new BitSet();

    /** The latest answer of {@link #areAllAmong} that was yes, which saves comparing the sets for each call. */
    private volatile Subset known = new Subset(shards, shards);

    private record Subset(BitSet part, BitSet whole) {}

    void saw(int shard, long count) {
        if (count > recalls || !shards.get(shard)) add(shard, count);
    }

    private synchronized void add(int shard, long count) {
        BitSet more = (BitSet) shards.clone();
        more.set(shard);
        shards = more;
        recalls = Math.max(recalls, count);
    }

    long recalls() {
        return recalls;
    }

    boolean areAllAmong(BitSet promised) {
        BitSet answered = shards;
        Subset last = known;
        if (last.part == answered && last.whole.equals(promised)) return true;
        BitSet others = (BitSet) answered.clone();
        others.andNot(promised);
        if (others.isEmpty()) known = new Subset(answered, promised);
        return others.isEmpty();
    }
}
