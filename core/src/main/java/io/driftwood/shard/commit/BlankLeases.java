package io.driftwood.shard.commit;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.Heap;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.shard.access.Results;
import io.driftwood.shard.access.ShardParts;
import io.driftwood.wire.Limit;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.SizeClasses;

/**
 * X1: leases blanks to programs, a word of slots at a time. The shard keeps no record of whose they are. Only collection ends a
 * lease: if a fence took the blanks back, a delivery that was on its way to one would be lost.
 */
final class BlankLeases {
    /** Past this part of its limit in unfilled blanks, a shard grants only what a commit is waiting for. */
    private static final int SPARE_PART = 16;

    /** About as many bytes can be copied in the time that it takes to lease one blank. */
    private static final int WORK_BYTES_PER_BLANK = 8;

    private final Heap heap;
    private final ShardCollector collector;
    private final Mutator mutator;

    BlankLeases(ShardParts parts) {
        this.heap = parts.heap();
        this.collector = parts.collector();
        this.mutator = parts.mutator();
    }

    void grant(int sizeClass, int least, int most, Results results) {
        if (!SizeClasses.isValid(sizeClass)) throw new RequestFailure("there is no size class " + sizeClass);
        if (most > Limit.RESERVED_OBJECTS.max()) throw new RequestFailure(Limit.RESERVED_OBJECTS.exceededBy(most));
        if (least > most) throw new RequestFailure("a lease asks for at least " + least + " and at most " + most);
        long eachBytes = Heap.leaseBytes(sizeClass);
        mutator.checkRoomFor(least * eachBytes);
        if (!heap.hasFreeSlots(least)) throw mutator.full();
        // At worst each blank is alone in its word.
        results.checkRoomFor(least * RefWord.BYTES);

        long spareBytes = Math.min(mutator.roomBytes(), mutator.limitBytes() / SPARE_PART - heap.blankBytes());
        int left = Math.clamp(spareBytes / eachBytes, least, most);
        mutator.charge(WORK_BYTES_PER_BLANK * left);
        while (left > 0 && heap.hasFreeSlots(1) && results.hasRoomFor(RefWord.BYTES)) {
            long mask = heap.leaseSlots(sizeClass, Math.min(left, Long.SIZE));
            int word = heap.leasedWord(sizeClass);
            collector.onAllocate(word, mask);
            results.leased(word, mask);
            left -= Long.bitCount(mask);
        }
    }
}
