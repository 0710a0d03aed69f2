package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.CommitWriter;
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
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** X2, X4: a home that posts many objects keeps them moving, and shows them to readers meanwhile. */
class BusyOutboxTest {
    private final Rig rig = new Rig(1 << 30);
    private int posted;

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void aReaderFindsEachOfThousandsOfPosts() {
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
    void aDeliveredObjectIsShownForAMomentMoreWhileOthersAreOnTheirWay() {
        post(1);
        post(1);
        acknowledgeAFrame();
        assertTrue(isShown(blank(0)));
        rig.nowNs += 20_000_000;
        assertFalse(isShown(blank(0)));
        acknowledgeAFrame();
        rig.nowNs += 20_000_000;
        assertFalse(isShown(blank(1)));
        assertEquals(0, rig.follower.undeliveredBytes());
    }

    private static long blank(int number) {
        return Refs.of(Rig.OTHER_SHARD, 3 * number, 1);
    }

    private void post(int count) {
        Writer request = CommitRequests.commit();
        CommitWriter.beginPuts(request);
        for (int i = 0; i < count; i++, posted++)
            CommitWriter.put(request, blank(posted))
                    .i64(ObjectLayout.header(0, 0, 1, 0) | ObjectLayout.IMMUTABLE)
                    .i64(blank(posted));
        rig.results(request);
    }

    private void acknowledgeAFrame() {
        Reader frame = Reader.of(rig.otherShard.frames.remove());
        assertEquals(MessageType.DELIVER, MessageType.read(frame));
        frame.u16();
        DeliverMessage head = DeliverMessage.read(frame);
        Writer ack = new Writer();
        new DeliverAckMessage(Rig.OTHER_SHARD, head.term(), head.position(), frame.remaining(), false).write(ack);
        rig.fromOtherShard(MessageType.DELIVER_ACK, ack);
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
