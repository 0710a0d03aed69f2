package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 5: however much comes for the collector at once, a turn does only a little of it, and none is lost. */
class CollectionInATurnTest {
    private static final long MS = 1_000_000;
    private static final long MINUTE_NS = 60_000 * MS;
    private static final int FRAMES = 100;
    private static final int PROGRAMS = 20;

    private final MemoryBudget memory = new MemoryBudget();
    /** A slice takes one word of roots, or exports one program's. */
    private final Rig rig = new Rig(
            1 << 30, new CollectorSettings(1, 1000, 1000, 1000, 42, 1 << 20, 1 << 20, 4, 24, 64, 1L << 30), memory);

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void marksThatComeTogetherAreTakenOverManyTurnsAndAllCount() {
        long[] objects = floodWithMarks();
        assertTrue(rig.leader.stats().marksReceived() < FRAMES / 4);
        rig.settle();
        assertEquals(FRAMES, rig.program.frames.size());
        assertTrue(rig.leader.stats().longestSliceNs() < 5 * MS);

        rig.clockStepNs = 0;
        rig.failOver();
        rig.trace(1);
        assertTrue(rig.poll().passive());
        rig.command(new GcCommand.Sweep(1));
        assertArrayEquals(objects, rig.follower.objects());
    }

    @Test
    void aMarkThatWaitsIsNotAcknowledgedAndEndsWithTheTerm() {
        floodWithMarks();
        long taken = rig.leader.stats().marksReceived();
        rig.collects = false;
        rig.settle();
        rig.failOver();
        rig.collects = true;
        rig.settle();
        assertTrue(taken < FRAMES);
        assertEquals(taken, rig.program.frames.size());
        assertEquals(0, bytesOf(MemoryBudget.Use.PROPOSALS));
    }

    @Test
    void aMalformedFrameThatHasWaitedIsDropped() {
        floodWithMarks();
        rig.leader.fromProgram(MessageType.MARK, 1, rig.program, Reader.of(new byte[3]));
        rig.settle();
        assertEquals(FRAMES, rig.program.frames.size());
    }

    /** From here on each piece of work takes a tenth of a millisecond or more. */
    private long[] floodWithMarks() {
        long[] objects = LongStream.range(0, FRAMES).map(_ -> rig.allocate()).toArray();
        rig.barrierOn(1);
        rig.clockStepNs = MS / 10;
        for (long object : objects) {
            Writer mark = new Writer().i64(1).i64(object).longs(new long[] {object});
            rig.leader.fromProgram(MessageType.MARK, 1, rig.program, Reader.of(mark.toArray()));
        }
        return objects;
    }

    @Test
    void anEntryOfTheCollectorsRecordsIsAppliedOverManyTurns() {
        byte[] entry = entryOfManyRecords();
        Shard copy = rig.newMember();
        copy.startLeading();
        rig.clockStepNs = MS / 10;
        assertFalse(copy.applyUntil(Reader.of(entry), rig.nowNs + MINUTE_NS));
        assertTrue(copy.stats().longestSliceNs() < 2 * MS);
        copy.stopLeading();
        assertTrue(copy.applyUntil(Reader.of(entry), rig.nowNs + MINUTE_NS));
        assertEquals(rig.leader.digest(), copy.digest());
        copy.close();
    }

    @Test
    void theLeadersOfOneLoopShareATurnForTheirRecords() {
        byte[] entry = entryOfManyRecords();
        List<Shard> leaders = Stream.generate(rig::newMember).limit(61).toList();
        leaders.forEach(Shard::startLeading);
        rig.clockStepNs = MS / 10;
        for (int turn = 0; turn < 5; turn++) {
            for (Shard leader : leaders) assertFalse(leader.applyUntil(Reader.of(entry), rig.nowNs + MINUTE_NS));
            rig.context.turn().endTurn(rig.nowNs, false);
        }
        assertTrue(rig.leader.stats().longestSliceNs() < 3 * MS);
        leaders.forEach(Shard::close);
    }

    private byte[] entryOfManyRecords() {
        List<byte[]> entries = new ArrayList<>();
        rig.leaderObserver = new ShardObserver() {
            @Override
            public void applying(int shard, long count, byte[] entry, int offset, int length) {
                entries.add(Arrays.copyOfRange(entry, offset, offset + length));
            }
        };
        for (int i = 0; i < FRAMES; i++)
            rig.leader.gcCommandHandler().command(new GcCommand.Open(new ExpiredPrograms(i, new int[0])), _ -> {});
        rig.settle();

        return entries.getFirst();
    }

    @Test
    void programsThatLeaveTogetherHaveTheirRootsExportedInSlices() {
        holdOneObjectEach();
        long heldBytes = bytesOf(MemoryBudget.Use.CLIENT_ROOTS);
        fenceAll();
        rig.leader.slice();
        assertEquals(heldBytes - heldBytes / PROGRAMS, bytesOf(MemoryBudget.Use.CLIENT_ROOTS));
        rig.collects = true;
        rig.settle();
        assertEquals(0, bytesOf(MemoryBudget.Use.CLIENT_ROOTS));
    }

    /** L2: they may have sent those objects to other shards. A local collection has done so many slices when they leave. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 10, 20, 21, 22, 23})
    void whatTheyHeldIsLeftToACycle(int slices) {
        holdOneObjectEach();
        rig.nowNs += MINUTE_NS;
        for (int i = 0; i < slices; i++) rig.leader.slice();
        fenceAll();
        rig.collects = true;
        rig.updateRoots(0, new long[0]);
        rig.updateRoots(0, new long[0]);
        assertEquals(PROGRAMS, rig.follower.objects().length);

        rig.barrierOn(1);
        rig.trace(1);
        rig.command(new GcCommand.Sweep(1));
        assertEquals(0, rig.follower.objects().length);
    }

    private void holdOneObjectEach() {
        rig.collects = false;
        for (int program = 2; program < 2 + PROGRAMS; program++) {
            Writer frame = new Writer()
                    .i64(1)
                    .i64(0)
                    .i64(0)
                    .bytes(Rig.allocation(new Writer()).toArray());
            rig.leader.fromProgram(MessageType.WRITE, program, new Rig.Wire(), Reader.of(frame.toArray()));
        }
        rig.settle();
    }

    private void fenceAll() {
        rig.command(new GcCommand.Open(new ExpiredPrograms(1 + PROGRAMS, new int[] {1})));
    }

    private long bytesOf(MemoryBudget.Use use) {
        return memory.usage().get(use.ordinal()).bytes();
    }
}
