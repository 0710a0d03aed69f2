package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.GcCommand;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ReplyHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** M4: however much work a few small frames ask for, it is spread over turns. */
class ShortTurnsTest {
    private static final long MS = 1_000_000;
    private static final int FRAMES = 50;

    private final Rig rig = new Rig(200 << 20);

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void slowReadsAreServedOverManyTurnsAndInOrder() {
        byte[] read = new Writer().code(Op.READ).i64(rig.allocate()).toArray();
        for (int i = 0; i < FRAMES; i++) rig.submit(MessageType.READ, List.of(read));
        rig.clockStepNs = MS;
        rig.collects = false;
        rig.settle();
        assertTrue(rig.program.frames.size() < FRAMES / 2);
        rig.collects = true;
        rig.settle();
        for (long number = 2; number < 2 + FRAMES; number++) {
            Reader reply = Reader.of(rig.program.frames.remove());
            reply.skip(3 + ReplyHeader.BYTES);
            assertEquals(number, reply.i64());
        }
    }

    @Test
    void soAreThoseThatHaveWaitedForTheOutageBoundaryToBeForgotten() {
        byte[] read = new Writer().code(Op.READ).i64(rig.allocate()).toArray();
        var boundary = new OutageBoundary(1, new int[0], new int[] {1});
        rig.command(new GcCommand.BarrierOn(1, boundary, new int[] {Rig.SHARD, Rig.OTHER_SHARD}));
        rig.collects = false;
        rig.isLogStuck = true;
        for (int i = 0; i < FRAMES; i++) rig.submit(MessageType.READ, List.of(read));
        rig.settle();
        assertEquals(0, rig.program.frames.size());

        rig.isLogStuck = false;
        rig.clockStepNs = MS;
        rig.settle();
        assertTrue(rig.program.frames.size() < FRAMES / 2);
        rig.collects = true;
        rig.settle();
        assertEquals(FRAMES, rig.program.frames.size());
    }

    /** Each frame makes 65,536 objects, and then fails. What is not run is BUSY, on every member alike. */
    @Test
    void anEntryOfCostlyFramesRunsOnlyAFewOfThem() {
        byte[] costly = Rig.allocation(new Writer(), Refs.name(65_535)).toArray();
        for (int i = 0; i < FRAMES; i++) rig.submit(MessageType.WRITE, List.of(costly));
        rig.settle();
        int run = 0;
        for (int i = 0; i < FRAMES; i++) if (Outcome.read(rig.nextReply()) != Outcome.BUSY) run++;
        assertTrue(run > 0 && run < 10, run + " were run");
        assertEquals(Outcome.OK, Outcome.read(rig.write(Rig.allocation(new Writer()))));
    }

    /** Each entry takes a tenth of a second. The rest of the frames are dropped, as a network might. */
    @Test
    void onlyAboutASecondsWorthWaitsForASlowLog() {
        int[] entries = {0};
        rig.leaderObserver = new ShardObserver() {
            @Override
            public void applying(int shard, long count, byte[] entry, int offset, int length) {
                rig.nowNs += 100 * MS;
                entries[0]++;
            }
        };
        rig.collects = false;
        for (int i = 0; i < 20; i++) rig.allocate();
        entries[0] = 0;
        rig.isLogStuck = true;
        byte[] fillsAnEntry = Rig.allocation(new Writer(), new long[5000]).toArray();
        for (int i = 0; i < FRAMES; i++) rig.submit(MessageType.WRITE, List.of(fillsAnEntry));
        rig.isLogStuck = false;
        rig.settle();
        assertTrue(entries[0] >= 10 && entries[0] < 15, entries[0] + " entries");
    }

    @Test
    void anEntryThatIsAppliedOverManyTurnsHasTheSameEffect() {
        List<byte[]> entries = new ArrayList<>();
        rig.leaderObserver = new ShardObserver() {
            @Override
            public void applying(int shard, long count, byte[] entry, int offset, int length) {
                entries.add(Arrays.copyOfRange(entry, offset, offset + length));
            }
        };
        byte[] allocation = Rig.allocation(new Writer()).toArray();
        for (int i = 0; i < FRAMES; i++) rig.submit(MessageType.WRITE, List.of(allocation));
        rig.settle();
        assertEquals(1, entries.size());

        rig.clockStepNs = MS;
        Shard copy = rig.newMember();
        // Even one that is past its deadline gets somewhere.
        for (int turn = 0; turn < FRAMES / 2; turn++) assertFalse(copy.applyUntil(Reader.of(entries.getFirst()), 0));
        assertTrue(copy.objects().length > 0 && copy.objects().length < FRAMES);
        copy.apply(Reader.of(entries.getFirst()));
        assertEquals(rig.leader.digest(), copy.digest());
        copy.close();
    }

    /** The follower never stops, and the rig compares the two, with their recorded replies. */
    @Test
    void soDoesAFrameWhoseLeaderServesReadsAndRepeatsMeanwhile() {
        long counter = rig.allocate();
        byte[] get = new Writer().code(Op.GET_LONG).i64(counter).i32(0).toArray();
        byte[] repeat = new Writer().i64(1).i64(0).i64(0).toArray();
        var other = new Rig.Wire();
        rig.leader.fromProgram(MessageType.WRITE, 2, other, Reader.of(repeat));
        rig.settle();

        Set<Long> seen = new HashSet<>();
        rig.betweenPieces = () -> {
            rig.leader.fromProgram(MessageType.WRITE, 2, other, Reader.of(repeat));
            rig.submit(MessageType.IMMUTABLE_READ, List.of(get));
            rig.leader.endTurn();
            assertEquals(Outcome.UNCONFIRMED, Outcome.read(rig.nextReply()));
            seen.add(rig.leader.state().heap.getLong(Refs.slot(counter), 0));
        };
        rig.submit(MessageType.WRITE, adds(counter));
        rig.settle();
        assertTrue(seen.size() >= FRAMES / 5, seen::toString);
        assertTrue(other.frames.size() > seen.size());
        Reader reply = rig.nextReply();
        for (long before = 0; before < FRAMES; before++) {
            assertEquals(Outcome.OK, Outcome.read(reply));
            assertEquals(before, Reader.of(reply.bytes()).i64());
        }
    }

    @Test
    void orIsDeposed() {
        long counter = rig.allocate();
        int[] pieces = {0};
        rig.betweenPieces = () -> {
            if (++pieces[0] == 3) rig.failOver();
        };
        rig.submit(MessageType.WRITE, adds(counter));
        rig.settle();
        assertEquals(0, rig.program.frames.size());
        assertEquals(FRAMES, rig.follower.state().heap.getLong(Refs.slot(counter), 0));
    }

    /** L2: what the first requests allocate is in no reply yet, and nothing else points to it. */
    @Test
    void orCollectsLocally() {
        rig.collects = false;
        rig.allocate();
        int[] pieces = {0};
        rig.betweenPieces = () -> {
            if (++pieces[0] != 3) return;
            rig.nowNs += 60_000 * MS;
            assertTrue(rig.leader.slice());
            for (boolean more = true; more; ) more = rig.leader.slice();
        };
        rig.submit(
                MessageType.WRITE,
                Collections.nCopies(FRAMES, Rig.allocation(new Writer()).toArray()));
        rig.settle();
        rig.collects = true;
        rig.settle();
        assertTrue(pieces[0] > 3);
        assertEquals(1 + FRAMES, rig.follower.objects().length);
    }

    private static List<byte[]> adds(long counter) {
        return Collections.nCopies(
                FRAMES, new Writer().code(Op.ADD).i64(counter).i32(0).i64(1).toArray());
    }

    @Test
    void aFrameOfReadsThatTakesTooLongHasTheRestRefused() {
        byte[] read = new Writer().code(Op.READ).i64(rig.allocate()).toArray();
        rig.submit(MessageType.READ, Collections.nCopies(FRAMES, read));
        rig.clockStepNs = 20 * MS;
        rig.collects = false;
        rig.settle();
        List<Outcome> outcomes = new ArrayList<>();
        for (Reader reply = rig.nextReply(); reply.hasMore(); reply.bytes()) outcomes.add(Outcome.read(reply));
        assertEquals(FRAMES, outcomes.size());
        assertEquals(
                List.of(Outcome.OK, Outcome.BUSY), outcomes.stream().distinct().toList());
    }

    @Test
    void largeObjectsMigrateAFewAtATime() {
        for (int i = 0; i < FRAMES; i++) {
            long object = rig.allocate();
            rig.results(
                    new Writer().code(Op.GROW).i64(object).i32(0).i32(50_000).i32(0));
            rig.results(new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD));
        }
        assertEquals(3, rig.otherShard.frames.size());
        assertEquals(FRAMES, rig.acknowledgeMoves());
    }
}
