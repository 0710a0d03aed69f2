package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.StateMachine;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** H2: two directories that don't know of each other force a shard into the same epoch. Each rig is one of its pasts. */
class ForcedTwiceTest implements ShardObserver {
    private final Rig first = new Rig(1 << 20);
    private final Rig second = new Rig(1 << 20);
    private final List<byte[]> entries = new ArrayList<>();

    ForcedTwiceTest() {
        // Every rig has the same seed, and no two nodes have.
        second.context.loop().random().nextLong();
    }

    @AfterEach
    void close() {
        first.close();
        second.close();
    }

    @Override
    public void applying(int shard, long count, byte[] entry, int offset, int length) {
        entries.add(Arrays.copyOfRange(entry, offset, offset + length));
    }

    @Test
    void noReferenceOfOnePastNamesAnObjectOfTheOther() {
        force(first);
        force(second);
        long[] lost = LongStream.range(0, 200).map(_ -> first.allocate()).toArray();
        for (int round = 0; round < 3; round++) {
            for (int i = 0; i < lost.length; i++) assertEquals(1, Refs.epoch(second.allocate()));
            for (long ref : lost) assertFalse(second.leader.contains(ref), Refs.format(ref));
            second.updateRoots(0, new long[0]);
        }
    }

    /** The two draw the same start. */
    @Test
    @KnownBug("tester-tools-16")
    void whateverTheyDraw() {
        first.context.loop().random().nextLong();
        force(first);
        force(second);
        assertNotEquals(first.allocate(), second.allocate());
    }

    /** The destination would answer the second with its copy of the first's object, which the reference would then lead to. */
    @Test
    void noMoveOfOnePastHasTheNumberOfAMoveOfTheOther() {
        force(first);
        force(second);
        assertNotEquals(numberOfAMove(first), numberOfAMove(second));
    }

    @Test
    void aLaterLeaderGoesOnFromTheSamePlaceAndALaterEpochFromAHigherOne() {
        force(first);
        int generation = Refs.generation(first.allocate());
        long move = numberOfAMove(first);
        first.failOver();
        assertEquals(generation, Refs.generation(first.allocate()));
        assertEquals(move + 1, numberOfAMove(first));
        force(first);
        assertEquals(2, Refs.epoch(first.allocate()));
        assertTrue(numberOfAMove(first) > move + 1);
    }

    @Test
    void aMemberThatLoadsACheckpointMakesTheSameReferences() {
        force(first);
        Shard member = first.newMember();
        StateMachine.Checkpoint checkpoint = first.follower.beginCheckpoint();
        for (boolean hasMore = true; hasMore; ) {
            Writer chunk = new Writer();
            hasMore = checkpoint.writeChunk(chunk, 64 << 10);
            member.restore(Reader.of(chunk.toArray()));
        }
        first.leaderObserver = this;
        long ref = first.allocate();
        for (byte[] entry : entries) member.apply(Reader.of(entry));
        assertTrue(member.contains(ref));
        assertEquals(first.leader.digest(), member.digest());
        member.close();
    }

    /** H7. A message has a type of the runtime's while it waits. */
    @Test
    void aMemberThatLoadsACheckpointKnowsWhichTypesAreInUse() {
        long channel = first.results(new Writer().code(Op.OPEN_CHANNEL).i32(4)).i64();
        first.results(allocation(3));
        first.results(allocation(700).code(Op.SEND).i64(channel).i64(Refs.name(0)));
        Shard member = first.newMember();
        StateMachine.Checkpoint checkpoint = first.follower.beginCheckpoint();
        for (boolean hasMore = true; hasMore; ) {
            Writer chunk = new Writer();
            hasMore = checkpoint.writeChunk(chunk, 64 << 10);
            member.restore(Reader.of(chunk.toArray()));
        }
        BitSet used = new BitSet();
        member.addUsedTypesTo(used);
        assertEquals("{3, 700}", used.toString());
        member.close();
    }

    private static Writer allocation(int line) {
        return new Writer()
                .code(Op.ALLOCATE)
                .i64(ObjectLayout.header(ObjectLayout.FIRST_DECLARED_TYPE + line, 0, 0, 0));
    }

    private static void force(Rig rig) {
        rig.epoch++;
        rig.failOver();
        rig.settle();
    }

    private static long numberOfAMove(Rig rig) {
        long object = rig.allocate();
        rig.otherShard.frames.clear();
        rig.results(new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD));
        long number = 0;
        for (byte[] bytes : rig.otherShard.frames) {
            Reader frame = Reader.of(bytes);
            if (MessageType.read(frame) == MessageType.MOVE && frame.u16() == Rig.OTHER_SHARD)
                number = Math.max(number, MoveMessage.read(frame).id());
        }
        rig.acknowledgeMoves();
        assertTrue(number > 0);
        return number;
    }
}
