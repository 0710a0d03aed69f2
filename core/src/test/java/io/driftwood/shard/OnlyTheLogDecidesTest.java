package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.Phase;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import org.junit.jupiter.api.Test;

/** U3: members agree even if their settings differ, or the words of their errors. */
class OnlyTheLogDecidesTest {
    @Test
    void aFollowerWithALargerSatbBoundGivesUpTheCycleWithItsLeader() {
        var tight = new CollectorSettings(
                1 << 16, 200_000_000, 2_000_000_000L, 1_000_000_000L, 42, 2_000, 16, 1 << 12, 24, 64, 1_000_000_000L);
        try (Rig rig = new Rig(1 << 20, tight).onFirstProtocol()) {
            ShardContext own = rig.context;
            rig.follower.close();
            rig.follower = rig.newMember(new ShardContext(
                    own.loop(),
                    own.routes(),
                    CollectorSettings.DEFAULT,
                    ShardObserver.NONE,
                    own.budget(),
                    own.turn(),
                    own.versions(),
                    own.tableBytesOfNode(),
                    own.recallKey(),
                    own.hashSeed() + 1));
            rig.switchTo(ShardSettings.SINCE_PROTOCOL);
            long holder = rig.allocate(Rig.REMOTE);
            rig.barrierOn(1);
            for (int slot = 0; slot < 40; slot++) rig.setRef(holder, 0, Refs.of(Rig.OTHER_SHARD, slot, 1));
            assertEquals(Phase.GAVE_UP, rig.poll().phase());
            assertEquals(rig.leader.digest(), rig.follower.digest());
        }
    }

    @Test
    void aRecordedErrorTakesTheSameRoomWhateverItsWords() {
        try (Rig rig = new Rig(1 << 20).onFirstProtocol()) {
            rig.switchTo(ShardSettings.SINCE_PROTOCOL);
            Reader one = rig.write(new Writer().code(Op.OPEN_CHANNEL).i32(0));
            Reader other = rig.write(new Writer().code(Op.PUTS));
            assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(one));
            assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(other));
            assertEquals(one.i32(), other.i32());
            assertNotEquals(one.string().length(), other.string().length());
        }
    }

    @Test
    void everyLimitIsStillNamedInFull() {
        for (Limit limit : Limit.values()) assertEquals(limit.reached(), recorded(RequestFailure.busy(limit)));
    }

    @Test
    void aLongTextIsCutBetweenCharacters() {
        assertEquals("€".repeat(169), recorded(new RequestFailure("€".repeat(1000))));
    }

    private static String recorded(RequestFailure failure) {
        return Reader.of(failure.withTextOfFixedLength().detail).string();
    }
}
