package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverAckMessage;
import io.driftwood.wire.message.DeliverMessage;
import io.driftwood.wire.message.DeliveryKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** X2, X15: a home that posts many objects keeps them moving, and shows its copies of them to readers. */
class HomeCopiesTest {
    private static final long HEADER = ObjectLayout.header(0, 0, 1, 0) | ObjectLayout.IMMUTABLE;

    /** It has a megabyte for copies. */
    private final MemoryBudget budget = new MemoryBudget(MemoryBudget.DEFAULT_BYTES / 64);

    private Rig rig = new Rig(1 << 30, CollectorSettings.DEFAULT, budget);
    private int posted;

    @AfterEach
    void close() {
        rig.close();
        assertEquals(0, usage().bytes());
    }

    @Test
    void aReaderFindsEachOfThousandsOfPosts() {
        rig.close();
        rig = new Rig(1 << 30);
        for (int i = 0; i < 10; i++) post(200);
        assertEquals(
                posted,
                IntStream.range(0, posted).filter(i -> isShown(blank(i))).count());
    }

    @Test
    void aPostIsNotTakenForAnotherObjectOfItsSlot() {
        post(1);
        assertFalse(isShown(blank(0) + 1));
    }

    @Test
    void aFewObjectsWaitForTheLastFrameAndManyDoNot() {
        post(1);
        post(1);
        assertEquals(1, rig.otherShard.frames.size());
        post(400);
        assertEquals(2, rig.otherShard.frames.size());
    }

    @Test
    void aCopyOutlivesTheOutboxOnceItsObjectIsKnownToExist() {
        post(1);
        acknowledgeAFrame(MessageType.FILLED);
        rig.nowNs += 60_000_000_000L;
        assertTrue(isShown(blank(0)));
        assertFalse(isShown(blank(1)));
        assertEquals(0, rig.follower.undeliveredBytes());
        assertEquals(1, rig.leader.times().copies().hits());
        assertEquals(1, rig.leader.times().copies().misses());
    }

    @Test
    void aPostThatMayBeFalseIsShownNoMoreOnceItIsAcknowledged() {
        post(1);
        post(1);
        acknowledgeAFrame(MessageType.DELIVER_ACK);
        assertFalse(isShown(blank(0)));
        assertTrue(isShown(blank(1)));
        acknowledgeAFrame(MessageType.FILLED);
        assertFalse(isShown(blank(0)));
        assertTrue(isShown(blank(1)));
    }

    @Test
    void aDestinationVouchesForARepeatAndNotForAnotherImage() {
        rig.switchTo(11);
        long blank = rig.leaseUnsized(1)[0];
        assertEquals(MessageType.FILLED, deliver(blank, 7));
        assertEquals(MessageType.FILLED, deliver(blank, 7));
        assertEquals(MessageType.DELIVER_ACK, deliver(blank, 8));
        assertEquals(MessageType.DELIVER_ACK, deliver(blank + 1, 7), "a reference that is yet to be given out");
    }

    @Test
    void aMutableObjectHasNoCopy() {
        post(1, ObjectLayout.header(0, 0, 1, 0));
        assertFalse(isShown(blank(0)));
    }

    @Test
    void aLeaderThatReturnsHasForgottenItsCopies() {
        post(1);
        rig.failOver();
        rig.failOver();
        assertFalse(isShown(blank(0)));
    }

    @Test
    void aStepOfAFoundingForgetsTheCopies() {
        postAndDeliver(200);
        Writer step = new Writer().i64(2).i32(1).code(FoundingPhase.SURVEY);
        for (Shard member : List.of(rig.leader, rig.follower))
            member.state().founding.enter(Reader.of(step.toArray()), member.state());
        assertFalse(isShown(blank(199)));
        post(1);
        assertTrue(isShown(blank(200)));
    }

    @Test
    void theOldestCopiesMakeRoomWithinTheBudget() {
        postAndDeliver(60_000);
        assertTrue(usage().bytes() <= usage().limitBytes());
        assertEquals(0, usage().refusals());
        assertTrue(IntStream.range(0, 1000).noneMatch(i -> isShown(blank(i))));
        assertTrue(IntStream.range(posted - 500, posted).allMatch(i -> isShown(blank(i))));
    }

    @Test
    void aNewLeaderOnTheNodeGetsItsHalfOfTheRoom() {
        postAndDeliver(30_000);
        long allBytes = usage().bytes();
        try (Rig first = rig) {
            rig = new Rig(1 << 30, CollectorSettings.DEFAULT, budget);
            post(1);
            assertTrue(isShown(blank(posted - 1)));
            for (int turn = 0; turn < 500; turn++) first.settle();
            assertEquals(allBytes / 2.0, (double) usage().bytes(), allBytes / 50.0);
        }
    }

    private static long blank(int number) {
        return Refs.of(Rig.OTHER_SHARD, 3 * number, 1);
    }

    private MemoryBudget.Usage usage() {
        return budget.usage().get(MemoryBudget.Use.COPIES.ordinal());
    }

    private void postAndDeliver(int count) {
        for (int left = count; left > 0; left -= 200) {
            post(200);
            acknowledgeAFrame(MessageType.FILLED);
            rig.nowNs += 20_000_000;
            rig.settle();
        }
    }

    /** Gives the shard an immutable object from the other, and returns the type of its answer. */
    private MessageType deliver(long blank, long value) {
        Writer body = new Writer();
        new DeliverMessage(Rig.OTHER_SHARD, 1, 0).write(body);
        body.code(DeliveryKind.OBJECT).i64(blank).i64(HEADER).i64(value);
        rig.fromOtherShard(MessageType.DELIVER, body);
        rig.nowNs += 20_000_000;
        rig.settle();
        return MessageType.read(Reader.of(rig.otherShard.frames.removeLast()));
    }

    private void post(int count) {
        post(count, HEADER);
    }

    private void post(int count, long header) {
        Writer request = CommitRequests.commit();
        CommitWriter.beginPuts(request);
        for (int i = 0; i < count; i++, posted++)
            CommitWriter.put(request, blank(posted)).i64(header).i64(blank(posted));
        rig.results(request);
    }

    private void acknowledgeAFrame(MessageType type) {
        Reader frame = Reader.of(rig.otherShard.frames.remove());
        assertEquals(MessageType.DELIVER, MessageType.read(frame));
        frame.u16();
        DeliverMessage head = DeliverMessage.read(frame);
        Writer ack = new Writer();
        new DeliverAckMessage(Rig.OTHER_SHARD, head.term(), head.position(), frame.remaining(), false).write(ack);
        rig.fromOtherShard(type, ack);
    }

    private boolean isShown(long ref) {
        Writer path = new Writer().code(Op.FOLLOW).i64(rig.allocate(ref)).u8(0).u16(1);
        PathLayout.writeEdge(path, 0, 1, 0);
        rig.submit(MessageType.READ, List.of(path.toArray()));
        rig.settle();
        Reader reply = rig.nextReply();
        assertEquals(Outcome.OK, Outcome.read(reply));
        reply.skip(Integer.BYTES + Long.BYTES);
        if (!reply.bool()) return false;
        reply.skip(ObjectLayout.HEADER_BYTES);
        assertEquals(ref, reply.i64());
        return true;
    }
}
