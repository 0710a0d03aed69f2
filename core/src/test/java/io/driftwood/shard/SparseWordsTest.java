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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** M2: a word takes room for all of its 64 slots, however few objects are left in it. */
class SparseWordsTest {
    private static final int LIMIT_BYTES = 32 << 20;
    private static final int LARGE_BYTES = 100_000;

    private final Rig rig = new Rig(LIMIT_BYTES).onFirstProtocol();

    @AfterEach
    void close() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHeapThatKeepsOneSmallObjectInEachWordIsNotRefilledPastItsLimit(boolean switchesFirst) {
        if (switchesFirst) rig.switchTo(ShardSettings.SINCE_PROTOCOL);
        long takenBytes = scatter();
        if (!switchesFirst) rig.switchTo(ShardSettings.SINCE_PROTOCOL);
        while (allocatesLarge()) takenBytes += LARGE_BYTES;
        assertTrue(takenBytes > LIMIT_BYTES * 0.8 && takenBytes < LIMIT_BYTES * 1.1, takenBytes + " bytes");
    }

    @Test
    void theSwitchTakesNoRoomFromAShardThatHasLittle() {
        scatter();
        while (rig.leader.sizeBytes() < LIMIT_BYTES * 0.86) assertTrue(allocatesLarge());
        long freeBytes = LIMIT_BYTES - rig.leader.sizeBytes();
        rig.switchTo(ShardSettings.SINCE_PROTOCOL);
        rig.restartFollower();
        while (allocatesLarge()) freeBytes -= LARGE_BYTES;
        assertTrue(Math.abs(freeBytes) < 2 * LARGE_BYTES, freeBytes + " bytes");
        assertEquals(rig.leader.digest(), rig.follower.digest());
    }

    /** Leaves one small object in each word, and returns what the words take. */
    private long scatter() {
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
        return 64L * Long.BYTES * kept.size();
    }

    private boolean allocatesLarge() {
        Writer large = new Writer()
                .code(Op.ALLOCATE)
                .i64(ObjectLayout.header(0, 0, 0, 1))
                .bytes(new byte[LARGE_BYTES]);
        return Outcome.read(rig.write(large)) == Outcome.OK;
    }
}
