package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.Phase;
import io.driftwood.raft.StateMachine;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverAckMessage;
import io.driftwood.wire.message.DeliverMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A shard's part in transactions, where it meets the collector or a program that means harm. */
class TransactionRacesTest {
    private static final int MAX_REMOTE_SATB = 64;

    private final Rig rig = new Rig(
            1 << 30,
            new CollectorSettings(
                    8192, 200_000_000, 1L << 40, 1L << 40, 42, 2000, MAX_REMOTE_SATB, 64, 24, 64, 1L << 30));

    @AfterEach
    void close() {
        rig.close();
    }

    private Outcome prepare(long number, int patienceMs, long object) {
        Writer request = CommitRequests.prepare(number, patienceMs);
        CommitWriter.grow(request, object, 1, 0, 0);
        return Outcome.read(rig.write(request));
    }

    private Shard restored(Shard original) {
        StateMachine.Checkpoint checkpoint = original.beginCheckpoint();
        Shard copy = rig.newMember();
        for (boolean more = true; more; ) {
            Writer chunk = new Writer();
            more = checkpoint.writeChunk(chunk, 128 << 10);
            copy.restore(Reader.of(chunk.toArray()));
        }
        return copy;
    }

    private long allocate(int bytes) {
        Writer request = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 0, 1));
        return rig.results(request.bytes(new byte[bytes])).i64();
    }

    @Test
    void g7AnOutboxThatOutweighsTheRemoteSatbQueueEndsNeitherTheShardNorTheCycle() {
        for (int slot = 0; slot <= MAX_REMOTE_SATB; slot++) {
            long blank = Refs.of(Rig.OTHER_SHARD, slot, 1);
            rig.results(CommitRequests.put(blank).i64(ObjectLayout.header(0, 0, 0, 0)));
        }
        rig.barrierOn(1);
        rig.trace(1);
        assertEquals(Phase.TRACING, rig.poll().phase());
    }

    @Test
    void g7AnOutboxThatOverflowsTheRemoteSatbQueueAtTraceEndsOnlyTheCycle() {
        int refs = 60;
        // The room that a cycle has for the outbox is used up by what is delivered before TRACE.
        int delivered = Limit.OUTBOX_BYTES.max() / Long.BYTES / (1 + refs);
        rig.barrierOn(1);
        for (int slot = 0; slot < delivered + 10; slot++) {
            Writer post = CommitRequests.put(Refs.of(Rig.OTHER_SHARD, slot, 1));
            post.i64(ObjectLayout.header(0, refs, 0, 0));
            for (int field = 0; field < refs; field++) post.i64(Rig.REMOTE);
            rig.results(post);
            if (slot < delivered) acknowledgeDeliveries();
        }
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
        rig.trace(1);
        assertEquals(Phase.GAVE_UP, rig.poll().phase());
    }

    private void acknowledgeDeliveries() {
        while (rig.leader.undeliveredBytes() > 0) {
            rig.nowNs += 10_000_000;
            rig.settle();
            while (!rig.otherShard.frames.isEmpty()) {
                Reader frame = Reader.of(rig.otherShard.frames.remove());
                if (MessageType.read(frame) != MessageType.DELIVER) continue;
                int destination = frame.u16();
                DeliverMessage head = DeliverMessage.read(frame);
                Writer ack = new Writer();
                new DeliverAckMessage(destination, head.term(), head.position(), frame.remaining(), false).write(ack);
                rig.fromOtherShard(MessageType.DELIVER_ACK, ack);
            }
        }
    }

    @Test
    void x7AParticipantAsksWithinTheLimitWhateverPatienceItIsGiven() {
        assertEquals(Outcome.OK, prepare(1, 0xFFFF, rig.allocate()));
        rig.nowNs += 30_000_000;
        rig.settle();
        rig.nowNs += Limit.PATIENCE_MS.max() * 1_000_000L;
        rig.settle();
        assertTrue(rig.otherShard.frames.stream()
                .anyMatch(frame -> MessageType.read(Reader.of(frame)) == MessageType.INQUIRE));
    }

    /** One frame can bring the decisions of all that is prepared, and is applied in one turn. */
    @Test
    void x5TheImagesThatOneFrameOfDecisionsCanWriteAreBounded() {
        // Later versions keep each home to a share of the limit, and this test has only one.
        rig.onFirstProtocol();
        int bytes = 1 << 20;
        int fitting = Limit.LOCKED_BYTES.max() / (bytes + 12);
        for (int number = 1; number <= fitting; number++)
            assertEquals(Outcome.OK, prepare(number, 250, allocate(bytes)));
        long last = allocate(bytes);
        assertEquals(Outcome.BUSY, prepare(100, 250, last));
        assertEquals(Outcome.OK, prepare(99, 250, allocate(100)));
        rig.follower.close();
        rig.follower = restored(rig.leader);
        rig.failOver();
        assertEquals(Outcome.BUSY, prepare(100, 250, last));
        rig.results(CommitRequests.abort(1));
        assertEquals(Outcome.OK, prepare(101, 250, last));
    }
}
