package io.driftwood.shard;

import io.driftwood.wire.LongQueue;

/** Times one term's entries, and the WRITE frames in them. Both are applied in the order in which they came. */
final class EntryTimer {
    private final ShardTimes times;

    /** For each frame that waits, the number of its entry and then when it came. The batcher's room bounds it. */
    private final LongQueue frames = LongQueue.reusing();

    /** When each entry that waits was proposed. Its position is one less than its number. */
    private final LongQueue proposals = LongQueue.reusing();

    EntryTimer(ShardTimes times) {
        this.times = times;
    }

    void frameAdded(long entry, long nowNs) {
        frames.add(entry);
        frames.add(nowNs);
    }

    void proposed(long nowNs) {
        proposals.add(nowNs);
    }

    /** The oldest entry has been applied, and so its frames have been answered. */
    void applied(long nowNs) {
        long entry = proposals.start() + 1;
        times.commits().record(nowNs - proposals.get(proposals.start()));
        proposals.dropBefore(entry);
        long at = frames.start();
        for (; at < frames.end() && frames.get(at) <= entry; at += 2)
            times.writes().record(nowNs - frames.get(at + 1));
        frames.dropBefore(at);
    }
}
