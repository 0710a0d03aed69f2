package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverMessage;
import io.driftwood.wire.message.DeliveryKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** T2: a message stays in its channel until it is acknowledged. */
class LeasesTest {
    private static final int HOLDER = 1;
    private static final int RIVAL = 2;
    private static final int THIRD = 3;
    private static final long TRANSACTION = 9;

    private final Rig rig = new Rig(64 << 20).onFirstProtocol();
    private final long[] lastWrite = new long[THIRD + 1];
    private final long channel =
            results(RIVAL, new Writer().code(Op.OPEN_CHANNEL).i32(100_000)).i64();

    private record Leased(long cell, int attempt, long number) {}

    @AfterEach
    void close() {
        rig.close();
    }

    private Reader write(int program, Writer request) {
        long previous = lastWrite[program]++;
        Writer frame =
                new Writer().i64(previous + 1).i64(previous).i64(previous).bytes(request.toArray());
        rig.leader.fromProgram(MessageType.WRITE, program, rig.program, Reader.of(frame.toArray()));
        rig.settle();
        return rig.nextReply();
    }

    private Outcome outcome(int program, Writer request) {
        return Outcome.read(write(program, request));
    }

    private Reader results(int program, Writer request) {
        Reader reply = write(program, request);
        assertEquals(Outcome.OK, Outcome.read(reply));
        reply.skip(4);
        return reply;
    }

    private Writer sending(Writer request, long... numbers) {
        for (int i = 0; i < numbers.length; i++) {
            request.code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 1, 0)).i64(numbers[i]);
            request.code(Op.SEND).i64(channel).i64(Refs.name(i));
        }
        return request;
    }

    private void send(long... numbers) {
        results(RIVAL, sending(new Writer(), numbers));
    }

    private Writer leasing(int most, long leaseMs) {
        return new Writer().code(Op.LEASE).i64(channel).u16(most).i64(leaseMs);
    }

    private List<Leased> lease(int program, int most, long leaseMs) {
        return results(program, leasing(most, leaseMs)).list(in -> {
            long cell = in.i64();
            int attempt = in.i32();
            in.i64();
            return new Leased(cell, attempt, in.i64());
        });
    }

    /** As {@code number/attempt}. */
    private List<String> leaseAll(int program) {
        return lease(program, 100, 0).stream()
                .map(each -> each.number + "/" + each.attempt)
                .toList();
    }

    private Writer acknowledging(Writer request, Leased lease) {
        return request.code(Op.ACKNOWLEDGE).i64(channel).i64(lease.cell).i32(lease.attempt);
    }

    private Outcome acknowledge(int program, Leased lease) {
        return outcome(program, acknowledging(new Writer(), lease));
    }

    private void release(int program, Leased lease) {
        results(program, new Writer().code(Op.RELEASE).i64(lease.cell).i32(lease.attempt));
    }

    private void fenceHolder() {
        rig.command(new GcCommand.Open(new ExpiredPrograms(HOLDER, new int[0])));
    }

    private void pass(long ms) {
        rig.nowNs += ms * 1_000_000;
        rig.settle();
        rig.settle();
    }

    private static Writer preparing() {
        return CommitRequests.prepare(TRANSACTION, 8000);
    }

    private void decide(DeliveryKind decision) {
        Writer frame = new Writer();
        new DeliverMessage(Rig.OTHER_SHARD, 1, 0).write(frame);
        new TransactionId(HOLDER, TRANSACTION).write(frame.code(decision));
        rig.fromOtherShard(MessageType.DELIVER, frame);
    }

    @Test
    void rivalsPassEachOthersLeasesAndWhatComesBackGoesFirst() {
        send(1, 2, 3, 4, 5);
        List<Leased> held = lease(HOLDER, 3, 0);
        assertEquals(4, lease(RIVAL, 1, 0).getFirst().number);
        release(HOLDER, held.get(2));
        assertEquals(Outcome.OK, acknowledge(HOLDER, held.get(1)));
        release(HOLDER, held.get(0));
        assertEquals(List.of("1/2", "3/2", "5/1"), leaseAll(RIVAL));
    }

    @Test
    void aFenceEndsOnlyItsProgramsLeases() {
        send(1, 2, 3);
        lease(HOLDER, 1, 0);
        Leased rivals = lease(RIVAL, 1, 0).getFirst();
        rig.failOver();
        fenceHolder();
        assertEquals(List.of("1/2", "3/1"), leaseAll(THIRD));
        assertEquals(Outcome.OK, acknowledge(RIVAL, rivals));
    }

    @Test
    void aLeaseEndsAtItsTimeThoughNobodyWrites() {
        send(1);
        Leased lease = lease(HOLDER, 1, 1000).getFirst();
        pass(990);
        assertEquals(1, rig.leader.leasedMessages());
        pass(20);
        assertEquals(0, rig.leader.leasedMessages());
        assertEquals(Outcome.LEASE_ENDED, acknowledge(HOLDER, lease));
        assertEquals(List.of("1/2"), leaseAll(RIVAL));
    }

    @Test
    void onlyTheHolderOfThePresentAttemptCanAcknowledgeOrReleaseAndOnlyOnce() {
        send(1);
        Leased first = lease(HOLDER, 1, 0).getFirst();
        release(HOLDER, first);
        Leased second = lease(HOLDER, 1, 0).getFirst();
        assertEquals(Outcome.LEASE_ENDED, acknowledge(HOLDER, first));
        assertEquals(Outcome.LEASE_ENDED, acknowledge(RIVAL, second));
        release(HOLDER, first);
        release(RIVAL, second);
        assertEquals(Outcome.OK, acknowledge(HOLDER, second));
        assertEquals(Outcome.LEASE_ENDED, acknowledge(HOLDER, second));
        release(HOLDER, second);
        assertEquals(List.of(), leaseAll(RIVAL));
    }

    private void prepareToAcknowledgeTheFirstOfTwo(long leaseMs) {
        send(1, 2);
        results(HOLDER, acknowledging(preparing(), lease(HOLDER, 1, leaseMs).getFirst()));
    }

    @Test
    void aPreparedAcknowledgementHoldsItsMessageThroughAFenceAndItsTime() {
        prepareToAcknowledgeTheFirstOfTwo(100);
        pass(200);
        fenceHolder();
        assertEquals(List.of("2/1"), leaseAll(RIVAL));
        decide(DeliveryKind.COMMIT);
        assertEquals(List.of(), leaseAll(RIVAL));
    }

    @Test
    void andGivesItBackAtAnAbortIfItsLeaseHasEndedMeanwhile() {
        prepareToAcknowledgeTheFirstOfTwo(0);
        fenceHolder();
        decide(DeliveryKind.ABORT);
        assertEquals(List.of("1/2", "2/1"), leaseAll(RIVAL));
    }

    @Test
    void otherwiseTheNextAttemptHasTheSameLease() {
        send(1);
        Leased lease = lease(HOLDER, 1, 0).getFirst();
        results(HOLDER, acknowledging(preparing(), lease));
        assertEquals(Outcome.LOCKED, acknowledge(HOLDER, lease));
        decide(DeliveryKind.ABORT);
        assertEquals(Outcome.OK, acknowledge(HOLDER, lease));
    }

    @Test
    void aPreparedSendHoldsUpOnlyWhatDependsOnTheTail() {
        send(1);
        long[] blanks = CommitRequests.blanks(Rig.SHARD, results(HOLDER, CommitRequests.leaseUnsized(2)));
        Writer prepare = preparing();
        for (long message : blanks) CommitWriter.send(prepare, channel, message);
        CommitWriter.beginPuts(prepare);
        for (int i = 0; i < 2; i++)
            CommitWriter.put(prepare, blanks[i])
                    .i64(ObjectLayout.header(0, 0, 1, 0))
                    .i64(2 + i);
        results(HOLDER, prepare);
        assertEquals(Outcome.LOCKED, outcome(RIVAL, sending(new Writer(), 4)));
        assertEquals(Outcome.OK, acknowledge(RIVAL, lease(RIVAL, 5, 0).getFirst()));
        assertEquals(Outcome.LOCKED, outcome(RIVAL, leasing(1, 0)));
        decide(DeliveryKind.COMMIT);
        send(4);
        assertEquals(List.of("2/1", "3/1", "4/1"), leaseAll(RIVAL));
    }

    @Test
    void aRootThatAParticipantHasReadStaysUntilTheDecision() {
        results(HOLDER, preparing().code(Op.EXPECT_ROOT).string("jobs").i64(Refs.NULL));
        Writer change = new Writer().code(Op.SWAP_ROOT).string("jobs").i64(channel);
        assertEquals(Outcome.LOCKED, outcome(RIVAL, change));
        decide(DeliveryKind.COMMIT);
        assertEquals(Outcome.OK, outcome(RIVAL, change));
    }

    @Test
    void aFullShardLeasesReleasesAndAcknowledges() {
        send(1, 2);
        rig.setLimit(4096);
        while (outcome(RIVAL, Rig.allocation(new Writer())) == Outcome.OK) {}
        List<Leased> held = lease(HOLDER, 2, 0);
        results(HOLDER, acknowledging(preparing(), held.get(0)));
        decide(DeliveryKind.COMMIT);
        release(HOLDER, held.get(1));
        assertEquals(List.of("2/2"), leaseAll(RIVAL));
    }

    @Test
    void noProgramCanTakeAllTheLeases() {
        int most = Limit.LEASED_MESSAGES.max();
        send(new long[most + 1]);
        for (int held = 0; held < most; ) {
            List<Leased> batch = lease(HOLDER, Limit.LEASE_BATCH.max(), 0);
            assertFalse(batch.isEmpty());
            held += batch.size();
        }
        Reader refusal = write(HOLDER, leasing(1, 0));
        assertEquals(Outcome.BUSY, Outcome.read(refusal));
        assertTrue(Reader.of(refusal.bytes()).string().contains("messages leased to a program"));
        assertEquals(List.of("0/1"), leaseAll(RIVAL));
    }

    @Test
    void leasesThatRunOutEndInSlices() {
        assertEndInSlices(100, () -> {});
    }

    @Test
    void soDoThoseOfAProgramThatExpires() {
        rig.switchTo(10);
        assertEndInSlices(0, this::fenceHolder);
    }

    @Test
    void andNoMessageIsLeasedUntilAllOfThoseAreBack() {
        rig.switchTo(10);
        send(LongStream.range(0, 2001).toArray());
        lease(HOLDER, 2000, 0);
        rig.leader
                .gcCommandHandler()
                .command(new GcCommand.Open(new ExpiredPrograms(HOLDER, new int[0])), _ -> rig.restartFollower());
        assertEquals(Outcome.BUSY, outcome(RIVAL, leasing(4000, 0)));

        pass(1);
        assertEquals(0, rig.follower.leasedMessages());
        assertEquals(
                LongStream.range(0, 2001).boxed().toList(),
                lease(RIVAL, 4000, 0).stream().map(Leased::number).toList());
    }

    /** Promise 5. To end 2,500 takes about a millisecond. */
    private void assertEndInSlices(long leaseMs, Runnable ending) {
        int count = 16_000;
        send(new long[count]);
        while (rig.leader.leasedMessages() < count)
            assertFalse(lease(HOLDER, Limit.LEASE_BATCH.max(), leaseMs).isEmpty());
        List<Integer> leasedBeforeEntries = new ArrayList<>();
        rig.leaderObserver = new ShardObserver() {
            @Override
            public void applying(int shard, long entries, byte[] entry, int offset, int length) {
                leasedBeforeEntries.add(rig.leader.leasedMessages());
            }
        };
        ending.run();
        for (int step = 0; step < 200; step++) pass(100);
        assertEquals(0, rig.leader.leasedMessages());
        leasedBeforeEntries.add(0);
        for (int i = 1; i < leasedBeforeEntries.size(); i++) {
            int ended = leasedBeforeEntries.get(i - 1) - leasedBeforeEntries.get(i);
            assertTrue(ended <= 2500, "one entry ended " + ended + " leases");
        }
    }
}
