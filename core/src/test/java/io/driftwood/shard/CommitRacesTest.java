package io.driftwood.shard;

import static io.driftwood.shard.Rig.OTHER_SHARD;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverAckMessage;
import io.driftwood.wire.message.DeliverMessage;
import io.driftwood.wire.message.DeliveryKind;
import io.driftwood.wire.message.InquireMessage;
import io.driftwood.wire.message.MessageBody;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X1 to X7 at one shard: the races and the limits that the simulator's seeds seldom reach, or never. */
class CommitRacesTest {
    private static final long MS = 1_000_000;

    private final Rig rig = new Rig(1 << 30);
    private int blanks;
    private long number;

    /** A DELIVER frame that the shard has sent. */
    private record Sent(int destination, DeliverMessage head, byte[] deliveries) {
        DeliverAckMessage ack() {
            return new DeliverAckMessage(destination, head.term(), head.position(), deliveries.length, false);
        }

        DeliveryKind firstKind() {
            return DeliveryKind.read(Reader.of(deliveries));
        }
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void x3AnAcknowledgementThatOvertakesAnotherDropsNothing() {
        commit(1, OTHER_SHARD);
        commit(2, OTHER_SHARD);
        List<Sent> frames = takeSent();
        int undelivered = rig.leader.undeliveredBytes();
        receive(frames.get(1).ack());
        pass(100 * MS);
        assertEquals(undelivered, rig.leader.undeliveredBytes());
        pass(200 * MS);
        Sent again = takeSent().getFirst();
        assertEquals(0, again.head.position());
        receive(again.ack());
        pass(100 * MS);
        assertEquals(0, rig.leader.undeliveredBytes());
    }

    @Test
    void x3AnAcknowledgementOfAnEarlierTermDropsNothing() {
        commit(1, OTHER_SHARD);
        Sent old = takeSent().getFirst();
        rig.failOver();
        rig.settle();
        receive(old.ack());
        pass(100 * MS);
        assertTrue(rig.leader.undeliveredBytes() > 0);
    }

    @Test
    void x3AFullOutboxOutlivesItsLeaderAndEmpties() {
        int posted = fillOutbox(OTHER_SHARD);
        assertEquals(Limit.OUTBOX_BYTES_FOR_ONE_SHARD.max(), rig.leader.undeliveredBytes(), ObjectLayout.BLANK_BYTES);
        assertEquals(Outcome.OK, commit(1, OTHER_SHARD), "a decision does not wait for room");
        takeSent();
        rig.failOver();
        assertEquals(Outcome.OUTBOX_FULL, post(OTHER_SHARD));
        int delivered = 0;
        for (List<Sent> frames = takeSent(); !frames.isEmpty(); frames = takeSent()) {
            for (Sent frame : frames) {
                for (Reader in = Reader.of(frame.deliveries); in.hasMore(); delivered++) DeliveryKind.skip(in);
                receive(frame.ack());
            }
        }
        pass(100 * MS);
        assertEquals(posted + 1, delivered);
        assertEquals(0, rig.leader.undeliveredBytes());
        assertEquals(Outcome.OK, post(OTHER_SHARD));
    }

    @Test
    void x3OneSilentShardLeavesRoomForOthersButAllTogetherAreBounded() {
        rig.openShards(6);
        for (int shard = 2; shard <= 5; shard++) assertTrue(fillOutbox(shard) > 500);
        assertEquals(Outcome.OUTBOX_FULL, post(6));
        assertEquals(Limit.OUTBOX_BYTES.max(), rig.leader.undeliveredBytes(), ObjectLayout.BLANK_BYTES);
    }

    @Test
    void x3WhatLeavesTheOutboxBeforeTraceIsMarked() {
        post(OTHER_SHARD, Rig.REMOTE);
        Sent frame = takeSent().getFirst();
        rig.barrierOn(1);
        receive(frame.ack());
        pass(100 * MS);
        assertEquals(0, rig.leader.undeliveredBytes());
        rig.trace(1);
        assertTrue(rig.acknowledgeMarks().contains(Rig.REMOTE));
    }

    /** The follower takes them all at once, and the rig compares the two. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void x3TraceTakesAFullOutboxOverSeveralTurns(boolean isDeposed) {
        int posted = fillOutbox(OTHER_SHARD);
        rig.barrierOn(1);
        Set<Long> queued = new HashSet<>();
        Shard first = rig.leader;
        rig.betweenPieces = () -> {
            queued.add(first.state().collector.remoteCuts());
            if (queued.size() == 2 && isDeposed) rig.failOver();
            assertFalse(first.state().collector.hasAllReports());
            if (queued.size() == 2) rig.betweenPieces = () -> {};
        };
        rig.leader.gcCommandHandler().command(new GcCommand.Trace(1, ExpiredPrograms.NONE), _ -> {});
        rig.settle();
        assertEquals(2, queued.size());
        assertTrue(queued.stream().allMatch(cuts -> cuts < posted), queued::toString);
        assertEquals(posted, Set.copyOf(rig.acknowledgeMarks()).size());
    }

    @Test
    void q3AnAbsentShardsAcknowledgementBreaksTheBoundary() {
        OutageBoundary boundary = new OutageBoundary(1, new int[] {OTHER_SHARD}, new int[0]);
        rig.command(new GcCommand.BarrierOn(1, boundary, new int[] {Rig.SHARD}));
        post(OTHER_SHARD, rig.allocate());
        assertEquals(1, rig.poll().boundary());
        receive(takeSent().getFirst().ack());
        pass(100 * MS);
        assertEquals(0, rig.poll().boundary());
    }

    /** The mark may have passed the object before its decision, or not. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void g1WhatADecisionLeavesInAnObjectIsMarked(boolean commits) {
        try (Rig slow = new Rig(
                1 << 30, new CollectorSettings(1, 200 * MS, 1L << 40, 1L << 40, 42, 2000, 64, 64, 24, 64, 1L << 30))) {
            for (int slices = 0; slices < 12; slices++) {
                long object = slow.allocate(commits ? Refs.NULL : Rig.REMOTE);
                slow.setRoot(object);
                slow.results(CommitRequests.prepare(++number)
                        .code(Op.SET_REF)
                        .i64(object)
                        .i32(0)
                        .i64(commits ? Rig.REMOTE : Refs.NULL));
                slow.barrierOn(number);
                slow.collects = false;
                slow.trace(number);
                for (int i = 0; i < slices; i++) slow.leader.slice();
                slow.fromOtherShard(
                        MessageType.DELIVER,
                        CommitRequests.decision(commits ? DeliveryKind.COMMIT : DeliveryKind.ABORT, number));
                slow.collects = true;
                slow.settle();
                assertTrue(slow.acknowledgeMarks().contains(Rig.REMOTE), "after " + slices + " slices");
                slow.setRef(object, 0, Refs.NULL);
            }
        }
    }

    /** The other shard's mark is not logged, since the prepare's pin had marked its target already. */
    @Test
    void g8WhatOnlyAnAbortedWriteHadMarkedIsFoundByTheNextLeader() {
        long target = rig.allocate();
        long object = rig.allocate(Refs.NULL);
        rig.setRoot(object);
        rig.results(
                CommitRequests.prepare(1).code(Op.SET_REF).i64(object).i32(0).i64(target));
        rig.barrierOn(1);
        rig.trace(1);
        Writer mark = new Writer().u16(OTHER_SHARD).i64(1).i64(1).u8(0).longs(new long[] {target});
        rig.fromOtherShard(MessageType.SHARD_MARK, mark);
        decide(DeliveryKind.ABORT, 1);
        rig.failOver();
        rig.settle();
        assertTrue(rig.poll().passive());
        rig.command(new GcCommand.Sweep(1));
        assertTrue(rig.leader.contains(target));
    }

    @Test
    void x5AMigratingObjectCannotBeLockedNorALockedOneMigrate() {
        long moving = rig.allocate();
        long locked = rig.allocate();
        rig.results(migration(moving));
        assertEquals(Outcome.FROZEN, outcome(prepareToRead(1, moving)));
        rig.results(prepareToRead(2, locked));
        assertEquals(Outcome.LOCKED, outcome(migration(locked)));
    }

    private static Writer migration(long object) {
        return new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(OTHER_SHARD);
    }

    @Test
    void x7AnInquiryThatComesFirstAbortsThatNumberAndEveryLowerOne() {
        inquire(5);
        assertEquals(DeliveryKind.ABORT, takeSent().getFirst().firstKind());
        rig.failOver();
        assertEquals(Outcome.ABORTED, commit(5, OTHER_SHARD));
        assertEquals(Outcome.ABORTED, commit(4, OTHER_SHARD));
        assertEquals(Outcome.OK, commit(6, OTHER_SHARD));
    }

    @Test
    void x7AnInquiryThatCrossesACommitChangesNothing() {
        commit(5, OTHER_SHARD);
        int undelivered = rig.leader.undeliveredBytes();
        inquire(5);
        assertEquals(undelivered, rig.leader.undeliveredBytes());
        assertEquals(
                List.of(DeliveryKind.COMMIT),
                takeSent().stream().map(Sent::firstKind).toList());
        assertEquals(Outcome.OK, commit(4, OTHER_SHARD));
    }

    @Test
    void x7TheAbortThatAnswersALateInquiryUndoesNothing() {
        long object = rig.allocate();
        prepareWrite(5, object, 7);
        decide(DeliveryKind.COMMIT, 5);
        prepareWrite(6, object, 8);
        decide(DeliveryKind.ABORT, 5);
        assertEquals(Outcome.LOCKED, outcome(get(object)));
        decide(DeliveryKind.ABORT, 6);
        assertEquals(7, rig.results(get(object)).i64());
    }

    @Test
    void x7LocksOutliveTheirLeaderWhoseSuccessorAsksAndDoesNotLetGo() {
        long target = rig.allocate();
        long object = rig.allocate(target);
        rig.results(
                CommitRequests.prepare(5).code(Op.SET_REF).i64(object).i32(0).i64(Refs.NULL));
        rig.failOver();
        rig.otherShard.frames.clear();
        pass(200 * MS);
        assertFalse(hasSent(MessageType.INQUIRE));
        pass(200 * MS);
        assertTrue(hasSent(MessageType.INQUIRE));
        pass(20_000 * MS);
        assertEquals(Outcome.LOCKED, outcome(get(object)));
        decide(DeliveryKind.ABORT, 5);
        assertArrayEquals(new long[] {target}, rig.leader.edges(object));
        assertEquals(0, rig.leader.pins().length);
    }

    @Test
    void x5LocksAreBoundedAndAPrepareOverTheBoundLeavesNone() {
        rig.onFirstProtocol(); // Later versions keep a home to its share, and there is only one here.
        long[] objects = LongStream.generate(rig::allocate).limit(128).toArray();
        int prepares = Limit.LOCKS.max() / objects.length;
        for (int i = 1; i < prepares; i++) rig.results(prepareToRead(i, objects));
        rig.results(prepareToRead(prepares, objects[0]));
        assertBusy(Limit.LOCKS, prepareToRead(prepares + 1, objects));
        assertEquals(prepares, rig.leader.preparedTransactions());
        decide(DeliveryKind.ABORT, prepares);
        rig.results(prepareToRead(prepares + 1, objects));
    }

    @Test
    void x5PreparedTransactionsAreBounded() {
        rig.onFirstProtocol(); // Later versions keep a home to its share, and there is only one here.
        long object = rig.allocate();
        while (number < Limit.PREPARED_TRANSACTIONS.max()) rig.results(prepareToRead(++number, object));
        assertBusy(Limit.PREPARED_TRANSACTIONS, prepareToRead(++number, object));
        decide(DeliveryKind.COMMIT, 1);
        rig.results(prepareToRead(number, object));
    }

    @Test
    void x6UndeliveredDecisionsAreBoundedForEachShardAndInAll() {
        rig.openShards(6);
        for (int shard = 2; shard <= 5; shard++) {
            for (int i = 0; i < Limit.PREPARED_TRANSACTIONS.max(); i++)
                assertEquals(Outcome.OK, commit(++number, shard));
            assertBusy(Limit.UNDELIVERED_DECISIONS, CommitRequests.decide(++number, shard));
        }
        assertBusy(Limit.UNDELIVERED_DECISIONS, CommitRequests.decide(++number, 6));
        receive(takeSent().getFirst().ack());
        pass(100 * MS);
        assertEquals(Outcome.OK, commit(number, 6));
    }

    private void assertBusy(Limit limit, Writer request) {
        Reader reply = rig.write(request);
        assertEquals(Outcome.BUSY, Outcome.read(reply));
        reply.skip(Integer.BYTES);
        assertEquals(limit.reached(), reply.string());
    }

    private Outcome outcome(Writer request) {
        return Outcome.read(rig.write(request));
    }

    private Outcome post(int shard, long... refs) {
        int longs = 60 - refs.length;
        Writer request = CommitRequests.put(Refs.of(shard, 100 + blanks++, 1));
        request.i64(ObjectLayout.header(0, refs.length, longs, 0));
        for (long ref : refs) request.i64(ref);
        for (int i = 0; i < longs; i++) request.i64(0);
        return outcome(request);
    }

    /** Returns how many objects it took. */
    private int fillOutbox(int shard) {
        int posted = 0;
        Outcome outcome;
        while ((outcome = post(shard)) == Outcome.OK) posted++;
        assertEquals(Outcome.OUTBOX_FULL, outcome);
        return posted;
    }

    private Outcome commit(long transaction, int participant) {
        return outcome(CommitRequests.decide(transaction, participant));
    }

    private static Writer prepareToRead(long transaction, long... objects) {
        Writer request = CommitRequests.prepare(transaction);
        for (long object : objects) CommitWriter.expectLong(request, object, 0, 0);
        return request;
    }

    private void prepareWrite(long transaction, long object, long value) {
        rig.results(CommitRequests.prepare(transaction)
                .code(Op.SET_LONG)
                .i64(object)
                .i32(0)
                .i64(value));
    }

    private static Writer get(long object) {
        return new Writer().code(Op.GET_LONG).i64(object).i32(0);
    }

    private void inquire(long transaction) {
        receive(new InquireMessage(OTHER_SHARD, List.of(new TransactionId(1, transaction))));
    }

    private void decide(DeliveryKind decision, long transaction) {
        rig.fromOtherShard(MessageType.DELIVER, CommitRequests.decision(decision, transaction));
    }

    private void receive(MessageBody message) {
        Writer body = new Writer();
        message.write(body);
        rig.fromOtherShard(message.type(), body);
    }

    private void pass(long ns) {
        for (long endNs = rig.nowNs + ns; rig.nowNs < endNs; rig.nowNs += 10 * MS) rig.settle();
    }

    private boolean hasSent(MessageType type) {
        return rig.otherShard.frames.stream().anyMatch(frame -> MessageType.read(Reader.of(frame)) == type);
    }

    private List<Sent> takeSent() {
        List<Sent> sent = new ArrayList<>();
        while (!rig.otherShard.frames.isEmpty()) {
            Reader frame = Reader.of(rig.otherShard.frames.remove());
            if (MessageType.read(frame) == MessageType.DELIVER)
                sent.add(new Sent(frame.u16(), DeliverMessage.read(frame), frame.rest()));
        }
        return sent;
    }
}
