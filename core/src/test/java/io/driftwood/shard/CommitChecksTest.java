package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.heap.Heap;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a shard derives from all of a commit's effects together, since a program may lie. Each part of these requests is sound by itself. */
class CommitChecksTest {
    private static final int PAGE_LONGS = 1000;

    private final Rig rig = new Rig(1 << 30);

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void twoPutsOfOneBlankAreRefused() {
        long blank = rig.leaseUnsized(1)[0];
        assertRefused(Outcome.BAD_ARGUMENT, withPuts(CommitRequests.commit(), blank, blank));
        rig.results(withPuts(CommitRequests.commit(), blank));
        assertRefused(Outcome.BAD_ARGUMENT, withPuts(CommitRequests.commit(), blank));
    }

    @Test
    void twoGrowthsThatEachFitAreRefusedTogether() {
        long[] objects = LongStream.generate(rig::allocate).limit(2).sorted().toArray();
        leaveRoomForOnePage();
        assertRefused(Outcome.HEAP_FULL, growing(CommitRequests.commit(), objects));
        assertRefused(Outcome.HEAP_FULL, growing(CommitRequests.prepare(1), objects));
        rig.results(growing(CommitRequests.commit(), objects[1]));
    }

    @Test
    void aPreparesRoomIsKeptForItUntilTheDecision() {
        long prepared = rig.allocate();
        long rival = rig.allocate();
        leaveRoomForOnePage();
        rig.results(growing(CommitRequests.prepare(1), prepared));
        rig.failOver();
        assertRefused(Outcome.HEAP_FULL, growing(new Writer(), rival));
        assertRefused(Outcome.HEAP_FULL, growing(CommitRequests.prepare(2), rival));
        assertRefused(Outcome.HEAP_FULL, CommitRequests.leaseUnsized(16));
        rig.results(CommitRequests.abort(1));
        rig.results(growing(new Writer(), rival));
    }

    private void leaveRoomForOnePage() {
        rig.setLimit(rig.leader.sizeBytes() + 12 * PAGE_LONGS);
    }

    private static Writer growing(Writer request, long... objects) {
        for (long object : objects) CommitWriter.grow(request, object, 0, PAGE_LONGS, 0);
        return request;
    }

    @Test
    void twoSendsDoNotFitAChannelWithRoomForOne() {
        long channel = rig.results(new Writer().code(Op.OPEN_CHANNEL).i32(1)).i64();
        long[] messages = rig.leaseUnsized(2);
        assertRefused(Outcome.CHANNEL_FULL, withPuts(sending(channel, messages), messages));
        rig.results(withPuts(sending(channel, messages[0]), messages));
    }

    @Test
    void aMessageIsANewObjectAndIsSentOnce() {
        long channel = rig.results(new Writer().code(Op.OPEN_CHANNEL).i32(4)).i64();
        long message = rig.leaseUnsized(1)[0];
        assertRefused(Outcome.BAD_ARGUMENT, sending(channel, rig.allocate()));
        assertRefused(Outcome.BAD_ARGUMENT, withPuts(sending(channel, message, message), message));
        assertRefused(Outcome.BAD_ARGUMENT, withPuts(sending(channel, Rig.REMOTE), Rig.REMOTE));
    }

    private static Writer sending(long channel, long... messages) {
        Writer request = CommitRequests.commit();
        for (long message : messages) CommitWriter.send(request, channel, message);
        return request;
    }

    @Test
    void anEditIsJudgedByTheShapeThatTheEarlierOnesLeave() {
        long[] objects = LongStream.generate(rig::allocate).limit(2).sorted().toArray();
        for (boolean leavesAndReturns : List.of(false, true)) {
            Writer request = CommitRequests.commit();
            CommitWriter.setImage(request, objects[0]).i64(ObjectLayout.header(0, 0, 0, 0));
            if (leavesAndReturns) CommitWriter.setLong(request, objects[1], 0, 1);
            CommitWriter.setLong(request, objects[0], 0, 1);
            assertRefused(Outcome.BAD_ARGUMENT, request);
        }
    }

    @Test
    void aDecisionThatComesTooLateMakesAndPostsNothing() {
        long blank = rig.leaseUnsized(1)[0];
        assertRefused(Outcome.ABORTED, withPuts(CommitRequests.decide(0, Rig.OTHER_SHARD), blank, Rig.REMOTE));
    }

    @Test
    void aDeliveryThatOutgrowsItsBlankIsPassedOver() {
        long blank = CommitRequests.blanks(Rig.SHARD, rig.results(CommitRequests.lease(SizeClasses.of(16), 1, 1)))[0];
        Writer delivery = CommitRequests.delivery(DeliveryKind.OBJECT).i64(blank);
        deliver(ModelObject.empty(0, 0, 2).write(delivery));
        assertRefused(Outcome.UNDELIVERED, new Writer().code(Op.READ).i64(blank));
    }

    @Test
    void aBlankOutlastsItsProgramsFence() {
        long blank = rig.leaseUnsized(1)[0];
        rig.command(new GcCommand.Open(new ExpiredPrograms(1, new int[0])));
        Writer delivery = CommitRequests.delivery(DeliveryKind.OBJECT).i64(blank);
        deliver(delivery.i64(ObjectLayout.header(0, 1, 0, 0)).i64(Rig.REMOTE));
        assertArrayEquals(new long[] {Rig.REMOTE}, rig.follower.edges(blank));
    }

    @Test
    void pastASixteenthOfItsLimitAShardLeasesOnlyWhatIsNeeded() {
        int sizeClass = SizeClasses.of(56);
        rig.setLimit(16L * 1000 * Heap.leaseBytes(sizeClass));
        assertEquals(1000, leased(sizeClass, 0, 4096));
        assertEquals(0, leased(sizeClass, 0, 4096));
        assertEquals(6, leased(sizeClass, 6, 4096));
    }

    private int leased(int sizeClass, int least, int most) {
        return CommitRequests.blanks(Rig.SHARD, rig.results(CommitRequests.lease(sizeClass, least, most))).length;
    }

    /** A program that knows fewer fields replaces a value unread only if it would drop none. */
    @Test
    void aValueThatAPreparedTransactionWillGrowIsNotSaidToFit() {
        long value = rig.allocate();
        byte[] key = {1};
        var table = new ModelObject(0, List.of(value), List.of(0L), List.of(new byte[] {0}, key, new byte[] {2}));
        Writer fits = new Writer().code(Op.EXPECT_ENTRY_FITS);
        fits.i64(rig.results(table.write(new Writer().code(Op.ALLOCATE))).i64());
        rig.results(fits.bytes(key).i64(ObjectLayout.header(0, 0, 1, 0)));
        rig.results(growing(CommitRequests.prepare(1), value));
        assertRefused(Outcome.LOCKED, fits);
    }

    private void deliver(Writer delivery) {
        rig.fromOtherShard(MessageType.DELIVER, delivery);
        rig.nowNs += 10_000_000;
        rig.settle();
        // These objects are mutable, so the acknowledgement vouches for none of them (X15).
        assertEquals(MessageType.FILLED, MessageType.read(Reader.of(rig.otherShard.frames.removeLast())));
    }

    private static Writer withPuts(Writer request, long... blanks) {
        CommitWriter.beginPuts(request);
        for (long blank : blanks) CommitWriter.put(request, blank).i64(ObjectLayout.header(0, 0, 0, 0));
        return request;
    }

    private void assertRefused(Outcome expected, Writer request) {
        byte[] before = contents();
        assertEquals(expected, Outcome.read(rig.write(request)));
        assertArrayEquals(before, contents());
    }

    private byte[] contents() {
        Writer all = new Writer().longs(rig.leader.pins()).i32(rig.leader.preparedTransactions());
        for (long object : rig.leader.objects()) rig.leader.copyImage(object, all.i64(object));
        return all.toArray();
    }
}
