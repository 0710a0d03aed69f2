package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.ShardGcStatus;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.MemoryBudget.Usage;
import io.driftwood.platform.MemoryBudget.Use;
import io.driftwood.raft.StateMachine;
import io.driftwood.wire.Condition;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverMessage;
import io.driftwood.wire.message.DeliveryKind;
import io.driftwood.wire.message.ReplyHeader;
import io.driftwood.wire.message.WatchMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** M1 and M2: whatever programs send, a shard keeps within its limit, and its leader within the node's budget. */
@Isolated("It measures the Java heap")
class BudgetTest {
    private static final int MIB = 1 << 20;
    private static final long SECOND_NS = 1_000_000_000;
    private static final int LIMIT_BYTES = 200 * MIB;

    private final MemoryBudget budget = new MemoryBudget(MemoryBudget.DEFAULT_BYTES / 64);
    private final Rig rig = new Rig(LIMIT_BYTES, CollectorSettings.DEFAULT, budget);

    @AfterEach
    void allIsGivenBack() {
        rig.close();
        for (Usage usage : budget.usage()) assertEquals(0, usage.bytes(), usage::toString);
    }

    @Test
    void repliesStayOffTheJavaHeapAndWithinTheLimitEvenIfTheyAreRefused() {
        long large = large();
        long before = javaHeapBytes();
        hoard(large, 300);
        assertTrue(javaHeapBytes() - before < 30 * MIB);
        assertTrue(rig.follower.sizeBytes() > LIMIT_BYTES * 0.9);
        assertTrue(rig.follower.sizeBytes() < LIMIT_BYTES);
        long refused = rig.leader.stats().refusedAllocations();
        assertEquals(Outcome.HEAP_FULL, Outcome.read(rig.write(read(large))));
        assertEquals(refused + 1, rig.leader.stats().refusedAllocations(), "or the dead would not be expired early");
        rig.allocate();

        Writer update = new Writer().i64(1).i64(1).bool(false).i32(0).i32(0);
        for (int program = 2; program < 302; program++) send(MessageType.ROOT_UPDATE, program, update);
        rig.settle();
        assertTrue(rig.follower.sizeBytes() < 3 * MIB);
        assertEquals(Outcome.OK, Outcome.read(rig.write(read(large))));
    }

    @Test
    void probesOfALogThatIsStuckDoNotPileUp() {
        var probe = new GcCommand.Open(ExpiredPrograms.NONE);
        for (int i = 0; i < 20_000; i++) rig.leader.gcCommandHandler().command(probe, _ -> {});
        assertTrue(usage(Use.READS).bytes() + usage(Use.PROPOSALS).bytes() < 16 << 10);

        rig.settle();
        List<ShardGcStatus> answers = new ArrayList<>();
        rig.leader.gcCommandHandler().command(probe, answers::add);
        rig.settle();
        assertEquals(1, answers.size());
    }

    /** Other shards of the node read from the same share. */
    @ParameterizedTest
    @EnumSource(
            value = MessageType.class,
            names = {"MOVE", "DELIVER"})
    void norDoTheRepeatsOfOtherShards(MessageType type) {
        Writer body = new Writer();
        if (type == MessageType.MOVE) new MoveMessage(Rig.OTHER_SHARD, 1, Move.Stage.DROP, 0).write(body);
        else body = CommitRequests.decision(DeliveryKind.ABORT, 1);
        for (int i = 0; i < 20_000; i++) rig.leader.fromNode(type, rig.otherShard, Reader.of(body.toArray()));
        assertTrue(usage(Use.READS).bytes() < usage(Use.READS).limitBytes() / 8, usage(Use.READS)::toString);

        rig.settle();
        rig.otherShard.frames.clear();
        rig.fromOtherShard(type, body);
        assertEquals(1, rig.otherShard.frames.size());
    }

    @Test
    void norDeliveriesThatWaitForAnEntryToRideIn() {
        Writer body = new Writer();
        new DeliverMessage(Rig.OTHER_SHARD, 1, 0).write(body);
        for (int i = 0; i < 20_000; i++)
            rig.leader.fromNode(MessageType.DELIVER, rig.otherShard, Reader.of(body.toArray()));
        assertTrue(usage(Use.READS).bytes() < usage(Use.READS).limitBytes() / 8, usage(Use.READS)::toString);
        rig.settle();
        assertTrue(rig.otherShard.frames.size() < 10_000, rig.otherShard.frames.size() + " were kept");
    }

    /** With one at a time, marks fell so far behind that cycles gave up. */
    @Test
    void butAFewMayWaitHoweverSmallTheShare() {
        try (Rig small =
                new Rig(LIMIT_BYTES, CollectorSettings.DEFAULT, new MemoryBudget(MemoryBudget.DEFAULT_BYTES >> 15))) {
            Writer body = CommitRequests.decision(DeliveryKind.ABORT, 1);
            for (int i = 0; i < 3; i++)
                small.leader.fromNode(MessageType.DELIVER, small.otherShard, Reader.of(body.toArray()));
            small.settle();
            assertEquals(3, small.otherShard.frames.size());
        }
    }

    @Test
    void norDoAProgramsFences() {
        var fence = new ExpiredPrograms(100, new int[] {1});
        for (int i = 0; i < 20_000; i++) rig.leader.fence(1, rig.program, fence);
        assertTrue(usage(Use.READS).bytes() < usage(Use.READS).limitBytes() / 8, usage(Use.READS)::toString);
    }

    @Test
    void deadProgramsRepliesRefuseNobodyWhileTheShardHasRoom() {
        long large = large();
        hoard(large, 80);
        assertEquals(Outcome.OK, Outcome.read(rig.write(read(large))));
        rig.command(new GcCommand.Open(new ExpiredPrograms(100, new int[] {1})));
        assertTrue(rig.follower.sizeBytes() < 3 * MIB);
    }

    @Test
    void aCrowdThatDiesAtOnceRefusesOthersOnlyForAMoment() {
        long large = large();
        for (int program = 2; program < 302; program++) {
            write(program, 1, List.of(read(large)));
            rig.settle();
            rig.program.frames.clear();
        }
        Reader refusal = rig.write(read(large));
        assertEquals(Outcome.BUSY, Outcome.read(refusal));
        assertTrue(Reader.of(refusal.bytes()).string().contains("limit of a quarter of its free room"));
        assertTrue(rig.follower.sizeBytes() < LIMIT_BYTES / 3);
        rig.allocate();
        rig.nowNs += 2 * SECOND_NS;
        assertEquals(Outcome.OK, Outcome.read(rig.write(read(large))));
    }

    @Test
    void aProgramThatClaimsNoRepliesIsToldItsLimit() {
        long large = large();
        for (int number = 1; number <= 9; number++) write(2, number, List.of(read(large)));
        rig.settle();
        Reader reply = Reader.of(rig.program.frames.getLast());
        reply.skip(11 + ReplyHeader.BYTES);
        assertEquals(Outcome.BUSY, Outcome.read(reply));
        assertEquals(
                Limit.UNCLAIMED_REPLY_BYTES.reached(), Reader.of(reply.bytes()).string());
    }

    /** M3: the figures that a node's Java heap is sized by, here for a leader and a follower together. */
    @Test
    void tablesTakeNoMoreOfTheJavaHeapThanIsAllowedForThem() {
        long object = rig.allocate();
        long empty = javaHeapBytes();
        for (int i = 0; i < Limit.ROOTS.max(); i++) {
            Writer request = new Writer()
                    .code(Op.SWAP_ROOT)
                    .string("\u0100" + "%0254d".formatted(i))
                    .i64(object);
            rig.results(request.code(Op.ISSUE_TICKET).i64(object).i64(i + 1).i64(1_000_000));
        }
        for (int program = 2; program <= Limit.PROGRAMS.max(); program++) {
            write(program, 1, List.of(read(object)));
            rig.settle();
            rig.program.frames.clear();
        }
        long withTables = javaHeapBytes();
        assertTrue(withTables - empty < 2 * 20 * MIB, () -> withTables - empty + " bytes");

        rig.collects = false;
        rig.barrierOn(1);
        int slots = 16 << 20;
        rig.setLimit(LIMIT_BYTES + (long) slots * ObjectLayout.BLANK_BYTES);
        for (int made = 0; made < slots; made += 4096) rig.results(CommitRequests.leaseUnsized(4096));
        rig.trace(1);
        long bitmapBytes = javaHeapBytes() - withTables;
        assertTrue(bitmapBytes < 2L * slots * 12 / 8, () -> bitmapBytes + " bytes");
    }

    @Test
    void aShardThatIsFullOfObjectsStillGivesALargeResult() {
        long large = large();
        for (int longs = 250_000; longs > 100; ) {
            Writer grow = Rig.allocation(new Writer()).code(Op.GROW).i64(Refs.name(0));
            if (Outcome.read(rig.write(grow.i32(0).i32(longs).i32(0))) != Outcome.OK) longs /= 2;
        }
        assertEquals(Outcome.OK, Outcome.read(rig.write(read(large))));
    }

    @Test
    void repliesToMalformedRequestsAreBoundedAndRepeatedExactly() {
        List<Writer> malformed = Collections.nCopies(MessageType.MAX_REQUESTS, new Writer().code(Op.READ));
        hoard(large(), 100);
        byte[] last = {};
        for (int program = 200; program < 204; program++) {
            for (int number = 1; number <= 70; number++) {
                write(program, number, malformed);
                rig.settle();
                assertEquals(number <= MessageType.MAX_WRITES_IN_FLIGHT ? 1 : 0, rig.program.frames.size());
                if (!rig.program.frames.isEmpty()) last = rig.program.frames.remove();
            }
        }
        assertTrue(rig.follower.sizeBytes() < LIMIT_BYTES);
        rig.failOver();
        write(203, MessageType.MAX_WRITES_IN_FLIGHT, malformed);
        // The header is the new leader's own.
        byte[] repeat = rig.program.frames.remove();
        int body = 3 + ReplyHeader.BYTES;
        assertArrayEquals(Arrays.copyOfRange(last, body, last.length), Arrays.copyOfRange(repeat, body, repeat.length));
    }

    @Test
    void aCheckpointHasTheRepliesOfItsInstantAndLoadsWithoutTheJavaHeap() {
        hoard(large(), 60);
        long digest = rig.follower.digest();
        StateMachine.Checkpoint checkpoint = rig.follower.beginCheckpoint();
        for (int program = 2; program < 30; program++)
            send(
                    MessageType.WRITE,
                    program,
                    new Writer().i64(2).i64(program % 2).i64(1));
        rig.settle();
        long before = javaHeapBytes();
        Shard copy = rig.newMember();
        for (boolean more = true; more; ) {
            Writer chunk = new Writer();
            more = checkpoint.writeChunk(chunk, MIB);
            assertTrue(chunk.length() < 4 * MIB);
            copy.restore(Reader.of(chunk.toArray()));
        }
        assertTrue(javaHeapBytes() - before < 30 * MIB);
        assertEquals(digest, copy.digest());
        copy.close();
    }

    @Test
    void programsThatComeAndGoAreBoundedUntilTheyAreFenced() {
        int served = 0;
        for (int program = 1; program <= RequestHandler.MAX_SESSIONS + 1000; program++) {
            if (program % 7000 == 0) rig.failOver();
            write(program, 1, List.of());
            rig.settle();
            if (rig.program.frames.poll() != null) served++;
        }
        assertEquals(RequestHandler.MAX_SESSIONS, served);
        rig.command(new GcCommand.Open(new ExpiredPrograms(served, new int[0])));
        write(served + 1, 1, List.of());
        rig.settle();
        rig.nextReply();
    }

    @Test
    void programsThatOnlyReadAreBoundedToo() {
        for (int program = 1; program <= RequestHandler.MAX_SESSIONS + 1000; program++) {
            send(MessageType.READ, program, new Writer().i64(1).i64(0));
            rig.settle();
        }
        assertEquals(RequestHandler.MAX_SESSIONS, rig.program.frames.size());
        rig.program.frames.clear();
        rig.command(new GcCommand.Open(new ExpiredPrograms(1, new int[0])));
        send(
                MessageType.READ,
                2 * RequestHandler.MAX_SESSIONS,
                new Writer().i64(1).i64(0));
        rig.settle();
        rig.nextReply();
    }

    @Test
    void aMigrationThatIsStuckBoundsThoseThatItsDestinationRemembers() {
        rig.onFirstProtocol(); // In later versions a move that waits for its birthplace is past being saved.
        rig.openShards(3);
        Writer stuck = new Writer().code(Op.MIGRATE).i64(rig.allocate());
        rig.results(stuck.i64(Refs.of(3, 0, 1)).u16(Rig.OTHER_SHARD));
        for (int later = 0; later <= Limit.MIGRATIONS_PAST_OLDEST.max(); later++) {
            long object = rig.allocate();
            Reader reply = rig.write(
                    new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD));
            assertEquals(later < Limit.MIGRATIONS_PAST_OLDEST.max() ? Outcome.OK : Outcome.BUSY, Outcome.read(reply));
            rig.acknowledgeMoves();
        }
    }

    @Test
    void aFloodOfFramesLeavesRoomForASmallOne() {
        long object = rig.allocate();
        Writer padding = new Writer();
        padding.reserve(20_000);
        for (int program = 2; program < 200; program++) {
            send(MessageType.READ, program, new Writer().i64(1).i64(0).bytes(padding.toArray()));
            write(program, 1, List.of(padding));
        }
        assertTrue(usage(Use.READS).refusals() > 0);
        assertWithinBudget();
        Rig.Wire modest = new Rig.Wire();
        Writer frame = new Writer().i64(1).i64(0).bytes(read(object).toArray());
        rig.leader.fromProgram(MessageType.READ, 300, modest, Reader.of(frame.toArray()));
        rig.settle();
        assertEquals(1, modest.frames.size());
    }

    @Test
    void proposalsThatTheLogCannotTakeLeaveRoomForASmallWriteAndTheCollector() {
        Writer padding = new Writer();
        padding.reserve(20_000);
        rig.isLogStuck = true;
        for (int program = 2; program < 200; program++) write(program, 1, List.of(padding));
        assertTrue(usage(Use.PROPOSALS).refusals() > 0);
        assertWithinBudget();
        long refusals = usage(Use.PROPOSALS).refusals();
        write(300, 1, List.of(Rig.allocation(new Writer())));
        rig.leader.gcCommandHandler().command(new GcCommand.Open(ExpiredPrograms.NONE), _ -> {});
        assertEquals(refusals, usage(Use.PROPOSALS).refusals());
        rig.isLogStuck = false;
        rig.settle();
        assertEquals(1, rig.follower.objects().length);
    }

    @Test
    void acknowledgementsThatAwaitConfirmationAreBounded() {
        Writer update = new Writer().i64(1).i64(0).bool(true).i32(0).i32(0);
        for (int i = 0; i < 100_000; i++) send(MessageType.ROOT_UPDATE, 2, update);
        assertWithinBudget();
        rig.settle();
        assertTrue(rig.program.frames.size() < 10_000);
    }

    @Test
    void clientRootsPastTheBudgetBecomeExportsAndAreNotFreed() {
        int programs = 50;
        for (int program = 2; program < 2 + programs; program++) {
            write(program, 1, List.of(CommitRequests.leaseUnsized(4096)));
            rig.settle();
        }
        assertTrue(usage(Use.CLIENT_ROOTS).refusals() > 0);
        assertWithinBudget();
        rig.updateRoots(0, new long[0]);
        assertEquals(4096 * programs, rig.follower.objects().length);
    }

    @Test
    void watchesAreBoundedAndTheLatestIsKept() {
        long channel = rig.results(new Writer().code(Op.OPEN_CHANNEL).i32(1)).i64();
        Rig.Wire watcher = new Rig.Wire();
        for (int i = 0; i < 5000; i++) {
            watcher = new Rig.Wire();
            Writer body = new Writer();
            new WatchMessage(List.of(new WatchMessage.Wait(i, List.of(Condition.empty(channel))))).write(body);
            rig.leader.fromProgram(MessageType.WATCH, 2, watcher, Reader.of(body.toArray()));
            rig.leader.endTurn();
        }
        assertTrue(usage(Use.WATCHES).refusals() > 0);
        assertWithinBudget();
        rig.results(Rig.allocation(new Writer()).code(Op.SEND).i64(channel).i64(Refs.name(0)));
        assertFalse(watcher.frames.isEmpty());
    }

    /** So many programs each write to the object and read it in one request, a second apart, and then fall silent. */
    private void hoard(long large, int programs) {
        for (int program = 2; program < 2 + programs; program++) {
            rig.nowNs += SECOND_NS;
            write(program, 1, List.of(read(large).code(Op.ADD).i64(large).i32(0).i64(1)));
            rig.settle();
            rig.program.frames.clear();
        }
    }

    /** An object of nearly 2 MiB. */
    private long large() {
        long object = rig.allocate();
        rig.results(
                new Writer().code(Op.GROW).i64(object).i32(125_000).i32(125_000).i32(0));
        return object;
    }

    private static Writer read(long object) {
        return new Writer().code(Op.READ).i64(object);
    }

    /** It resolves nothing. */
    private void write(int program, long number, List<Writer> requests) {
        Writer frame = new Writer().i64(number).i64(0).i64(number - 1);
        for (Writer request : requests) frame.bytes(request.toArray());
        send(MessageType.WRITE, program, frame);
    }

    private void send(MessageType type, int program, Writer frame) {
        rig.leader.fromProgram(type, program, rig.program, Reader.of(frame.toArray()));
    }

    private Usage usage(Use use) {
        return budget.usage().get(use.ordinal());
    }

    private void assertWithinBudget() {
        for (Usage usage : budget.usage()) assertTrue(usage.bytes() <= usage.limitBytes(), usage::toString);
    }

    private static long javaHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
