package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.GcCommand;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.Test;

/** M2: a word takes room for all of its 64 slots, however few objects are left in it. */
class SparseWordsTest {
    private static final int LIMIT_BYTES = 32 << 20;

    @Test
    void aHeapThatKeepsOneSmallObjectInEachWordIsNotRefilledPastItsLimit() {
        try (Rig rig = new Rig(LIMIT_BYTES)) {
            rig.switchTo(ShardSettings.SINCE_PROTOCOL);
            Writer smallest = new Writer();
            for (int i = 0; i < 4096; i++) smallest.code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 0, 0));
            LongArrayList kept = new LongArrayList();
            while (rig.leader.sizeBytes() < LIMIT_BYTES * 0.9) {
                for (Reader made = rig.results(smallest); made.hasMore(); ) {
                    long ref = made.i64();
                    if (Refs.slot(ref) % 64 == 0) kept.addLong(ref);
                }
            }
            rig.setRoot(rig.allocate(kept.toLongArray()));
            rig.updateRoots(0, new long[0]);
            rig.barrierOn(1);
            rig.trace(1);
            rig.command(new GcCommand.Sweep(1));
            while (!rig.poll().phase().isOver()) rig.nowNs += 1_000_000_000L;
            assertEquals(kept.size() + 1, rig.leader.stats().objects());

            int largeBytes = 100_000;
            Writer large = new Writer()
                    .code(Op.ALLOCATE)
                    .i64(ObjectLayout.header(0, 0, 0, 1))
                    .bytes(new byte[largeBytes]);
            long takenBytes = 64L * Long.BYTES * kept.size();
            while (Outcome.read(rig.write(large)) == Outcome.OK) takenBytes += largeBytes;
            assertTrue(takenBytes > LIMIT_BYTES * 0.8 && takenBytes < LIMIT_BYTES * 1.1, takenBytes + " bytes");
        }
    }
}
