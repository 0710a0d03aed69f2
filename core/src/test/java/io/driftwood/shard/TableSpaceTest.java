package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** M2: the tables that a shard replicates keep within its share of its nodes' Java heaps. */
class TableSpaceTest {
    private static final int SHARDS = 24;
    private static final int SHARE_BYTES = 24 << 10;
    private static final int LIVE_HOME = 3;

    private final Rig rig = new Rig(64 << 20).onFirstProtocol();
    private final long object = rig.allocate();
    private long numbers;

    enum Work {
        LEASE,
        TICKET,
        PREPARE,
        CLAIM,
        MOVE
    }

    @AfterEach
    void close() {
        rig.close();
    }

    private void crowd(long shareBytes) {
        rig.nodeTableBytes = SHARDS * shareBytes;
        rig.openShards(SHARDS);
        rig.switchTo(ShardSettings.SINCE_PROTOCOL);
    }

    private Writer request(Work work) {
        Writer out = new Writer();
        switch (work) {
            case LEASE -> {
                Rig.allocation(out.code(Op.OPEN_CHANNEL).i32(1));
                out.code(Op.SEND).i64(Refs.name(0)).i64(Refs.name(1));
                out.code(Op.LEASE).i64(Refs.name(0)).u16(1).i64(0);
            }
            case TICKET -> out.code(Op.ISSUE_TICKET).i64(object).i64(++numbers).i64(60_000);
            case PREPARE -> out = prepare(Rig.OTHER_SHARD, 1);
            case CLAIM ->
                ClaimedUse.WRITE.encode(
                        out.code(Op.CLAIM).i64(++numbers).i64(0).u16(500).i32(1).i64(rig.allocate()));
            case MOVE -> {
                long migrant = rig.allocate();
                out.code(Op.MIGRATE).i64(migrant).i64(migrant).u16(Rig.OTHER_SHARD);
            }
        }
        return out;
    }

    private Writer prepare(int home, int locks) {
        Writer out = new Writer();
        CommitWriter.prepare(out, ++numbers, home, 250, false);
        for (int i = 0; i < locks; i++)
            out.code(Op.SET_LONG).i64(rig.allocate()).i32(0).i64(7);
        return out;
    }

    private Outcome run(Writer request) {
        return Outcome.read(rig.write(request));
    }

    /** Returns how many were taken before one was told to wait. */
    private int fill(Supplier<Writer> request) {
        for (int taken = 0; ; taken++) {
            Outcome outcome = run(request.get());
            if (outcome == Outcome.BUSY) return taken;
            assertEquals(Outcome.OK, outcome);
        }
    }

    @ParameterizedTest
    @EnumSource
    void newWorkStopsAtTheShardsShareOfACrowdedNode(Work work) {
        crowd(SHARE_BYTES);
        assertTrue(fill(() -> request(work)) > 4);
        assertTrue(rig.follower.tableBytes() <= SHARE_BYTES, () -> rig.follower.tableBytes() + " bytes");
    }

    @Test
    void aNewProgramWaitsOnceSessionsHaveTakenTheShare() {
        int shareBytes = 512 << 10;
        crowd(shareBytes);
        byte[] frame = new Writer()
                .i64(1)
                .i64(0)
                .i64(0)
                .bytes(Rig.allocation(new Writer()).toArray())
                .toArray();
        for (int program = 2; program < 3000; program++) {
            rig.program.frames.clear();
            rig.leader.fromProgram(MessageType.WRITE, program, rig.program, Reader.of(frame));
            rig.settle();
        }
        assertTrue(rig.program.frames.isEmpty());
        assertEquals(shareBytes, rig.follower.tableBytes());
        assertEquals(Outcome.OK, run(Rig.allocation(new Writer())));
    }

    @Test
    void fullTablesOfTicketsLeaveRoomForOtherWork() {
        crowd(1 << 20);
        for (int token = 0; token < 5; token++) {
            rig.program.token = "token " + token;
            assertEquals(token < 4, fill(() -> request(Work.TICKET)) > 1000);
        }
        for (Work work : Work.values()) assertEquals(work != Work.TICKET, fill(() -> request(work)) > 16, work::name);
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "8, 4"})
    void ticketsLeaveRoomForOneLargeTransactionAtATime(int shareMib, int tokens) {
        crowd(shareMib << 20);
        for (int token = 0; token < tokens; token++) {
            rig.program.token = "token " + token;
            fill(() -> request(Work.TICKET));
        }
        assertEquals(Outcome.OK, run(prepare(Rig.OTHER_SHARD, 4000)));
        assertEquals(Outcome.BUSY, run(prepare(LIVE_HOME, 4000)));
        assertTrue(rig.follower.tableBytes() <= 1.5 * (shareMib << 20));
    }

    @Test
    void oneTransactionOfAnySizeIsPreparedBesideAllTheSmallOnesThatFit() {
        crowd(1 << 20);
        fill(() -> prepare(Rig.OTHER_SHARD, 1));
        fill(() -> prepare(LIVE_HOME, 1));
        assertEquals(Outcome.OK, run(prepare(Rig.OTHER_SHARD, 4000)));
        long large = numbers;
        rig.restartFollower();
        rig.failOver();
        assertEquals(Outcome.BUSY, run(prepare(LIVE_HOME + 1, 3999)));
        assertEquals(Outcome.BUSY, run(prepare(LIVE_HOME + 1, 4001)));
        rig.results(CommitRequests.abort(large));
        assertEquals(Outcome.OK, run(prepare(LIVE_HOME, 4000)));
    }

    @Test
    void aLargeTransactionThatIsNeverDecidedLeavesTheShareToOtherHomes() {
        int shareBytes = 1 << 20;
        crowd(shareBytes);
        assertEquals(Outcome.OK, run(prepare(Rig.OTHER_SHARD, 1500)));
        long withLargeBytes = rig.follower.tableBytes();
        assertTrue(fill(() -> prepare(LIVE_HOME, 1)) > 300);
        IntStream.range(LIVE_HOME, SHARDS).forEach(home -> fill(() -> prepare(home, 1)));
        assertTrue(rig.follower.tableBytes() <= withLargeBytes + shareBytes);
    }

    @Test
    void whatWasTakenBeforeTheLimitIsLoadedAndCanEnd() {
        for (int i = 0; i < 500; i++) rig.results(request(Work.TICKET));
        for (int i = 0; i < 500; i++) rig.results(request(Work.PREPARE));
        Reader leased = rig.results(request(Work.LEASE));
        crowd(SHARE_BYTES);
        rig.restartFollower();
        rig.failOver();
        assertEquals(Outcome.BUSY, run(request(Work.TICKET)));
        assertEquals(Outcome.BUSY, run(prepare(LIVE_HOME, 1)));

        leased.skip(2 * Long.BYTES + Integer.BYTES);
        rig.results(new Writer().code(Op.RELEASE).i64(leased.i64()).i32(leased.i32()));
        for (int ticket = 1; ticket <= 500; ticket++)
            rig.results(new Writer().code(Op.REDEEM_TICKET).i64(ticket));
        rig.results(CommitRequests.abort(501));
        for (int transaction = 502; transaction <= 1000; transaction++)
            rig.fromOtherShard(MessageType.DELIVER, CommitRequests.decision(DeliveryKind.COMMIT, transaction));
        assertEquals(ClientSession.ROW_BYTES, rig.follower.tableBytes());
        assertEquals(Outcome.OK, run(request(Work.TICKET)));
    }

    @Test
    void aMemberThatStartsFromACheckpointRefusesAsItsLeaderDoes() {
        crowd(SHARE_BYTES);
        rig.restartFollower();
        fill(() -> request(Work.TICKET));
        assertEquals(rig.leader.tableBytes(), rig.follower.tableBytes());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 64})
    void aHomeThatNeverDecidesLeavesPlacesForOtherHomes(int locks) {
        crowd(32 << 20);
        fill(() -> prepare(Rig.OTHER_SHARD, locks));
        assertTrue(fill(() -> prepare(LIVE_HOME, locks)) * locks >= 1000);
    }

    @Test
    void untilTheSwitchOneHomeMayHaveEveryPlaceAsInTheEarlierRelease() {
        rig.nodeTableBytes = SHARE_BYTES;
        assertFalse(rig.leader.protocol() >= ShardSettings.SINCE_PROTOCOL);
        assertEquals(Limit.PREPARED_TRANSACTIONS.max(), fill(() -> request(Work.PREPARE)));
    }
}
