package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** How many of a tree's leaves each shard has, and which of them are to go where. Only the surplus moves, and it is taken evenly from all keys. */
final class LeafShares {
    /** So that a tree which has been spread is left alone while it grows and shrinks a little. */
    private static final double SLACK = 1.05;

    /** So many that move one after another go to one shard, where a scan can ask for them together. */
    private static final int RUN_LEAVES = 4;

    private final Map<Integer, Share> byShard = new TreeMap<>();
    private long leaves;
    private long moves;
    private int destination;

    private static final class Share {
        boolean takesMore;
        long has;
        long surplus;
        long lacks;
        long met;
    }

    LeafShares(Driftwood heap) {
        heap.nodes().stream()
                .flatMap(node -> node.shards().stream())
                .forEach(shard -> of(shard).takesMore = !heap.isRoomOnlyElsewhere(shard));
    }

    private Share of(int shard) {
        return byShard.computeIfAbsent(shard, same -> new Share());
    }

    void count(int shard) {
        of(shard).has++;
        leaves++;
    }

    long leaves() {
        return leaves;
    }

    /** Once all have been counted. Returns how many are to move. */
    long plan() {
        double mean = (double) leaves / Math.max(1, byShard.size());
        long fair = (long) Math.ceil(mean);
        long over = 0;
        long room = 0;
        for (Share share : byShard.values()) {
            if (share.has > Math.ceil(SLACK * mean)) share.surplus = share.has - fair;
            if (share.takesMore) share.lacks = Math.max(0, fair - share.has);
            over += share.surplus;
            room += share.lacks;
        }
        // Where some shards are too full to take their shares.
        if (room < over) for (Share share : byShard.values()) share.surplus = share.surplus * room / over;
        return byShard.values().stream().mapToLong(share -> share.surplus).sum();
    }

    /** For each leaf in turn: the shard that it is to be on, which as a rule is the same. */
    int destinationFrom(int shard) {
        Share from = of(shard);
        long met = from.met++;
        if (met >= from.has || (met + 1) * from.surplus / from.has == met * from.surplus / from.has) return shard;
        if (moves++ % RUN_LEAVES == 0 || of(destination).lacks == 0)
            destination = byShard.entrySet().stream()
                    .max(Comparator.comparingLong(each -> each.getValue().lacks))
                    .orElseThrow()
                    .getKey();
        of(destination).lacks--;
        return destination;
    }
}
