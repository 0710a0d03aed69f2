package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.GcCommand;
import io.driftwood.gc.Phase;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** G9, with the default settings: writes that replace a wide object's references faster than another shard takes the marks. */
class FloodedSatbQueueTest {
    private static final int WIDTH = 200_000;
    private static final long STEP_NS = 50_000_000;

    /** So the other shard takes a million marks a second, and a writer that is not held back cuts four million. */
    private static final int BATCHES_PER_STEP = 50;

    /** They fill the queue to within a hundredth of what a flood may take. */
    private static final int WRITES_WITH_ROOM = 9;

    private final Rig rig = new Rig(1 << 30);
    private final BitSet acknowledged = new BitSet();
    private int programs = 1;
    private int images;

    FloodedSatbQueueTest() {
        rig.switchTo(11);
    }

    @AfterEach
    void close() {
        rig.close();
    }

    /** A program with a wide object of its own. It sends a write again in each step until that is answered. */
    private final class Client {
        final int program = ++programs;
        final Rig.Wire link = new Rig.Wire();
        final long object = rig.results(image(new Writer().code(Op.ALLOCATE))).i64();
        Writer request = image(new Writer().code(Op.SET_IMAGE).i64(object));
        long written;

        boolean send(Writer request) {
            Writer frame = new Writer().i64(written + 1).i64(written).i64(written);
            rig.leader.fromProgram(
                    MessageType.WRITE,
                    program,
                    link,
                    Reader.of(frame.bytes(request.toArray()).toArray()));
            rig.settle();
            if (link.frames.poll() == null) return false;
            written++;
            return true;
        }

        boolean replaceAll() {
            if (!send(request)) return false;
            request = image(new Writer().code(Op.SET_IMAGE).i64(object));
            return true;
        }

        boolean replaceOne() {
            return send(
                    new Writer().code(Op.SET_REF).i64(object).i32(0).i64(Refs.of(Rig.OTHER_SHARD, 0, programs + 1)));
        }
    }

    private List<Client> clients(int count) {
        return IntStream.range(0, count).mapToObj(_ -> new Client()).toList();
    }

    /** No two have a reference in common. */
    private Writer image(Writer request) {
        request.i64(ObjectLayout.header(0, WIDTH, 0, 0));
        images++;
        for (int field = 0; field < WIDTH; field++) request.i64(Refs.of(Rig.OTHER_SHARD, field, images));
        return request;
    }

    private void step(int batches) {
        rig.nowNs += STEP_NS;
        rig.settle();
        while (batches > 0 && !rig.otherShard.frames.isEmpty()) {
            if (rig.acknowledgeIfMarks(
                    rig.otherShard.frames.remove(),
                    ref -> acknowledged.set((Refs.generation(ref) - 1) * WIDTH + Refs.slot(ref)))) batches--;
        }
    }

    @Test
    void theWriterWaitsAndNeitherTheCycleNorAMarkIsLost() {
        Client writer = new Client();
        rig.barrierOn(1);
        for (int steps = 0; writer.written < 30; steps++) {
            assertTrue(steps < 150, "the writer goes at about the pace of the marks");
            writer.replaceAll();
            step(BATCHES_PER_STEP);
        }
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
        step(Integer.MAX_VALUE);
        assertEquals(30 * WIDTH, acknowledged.nextClearBit(0));
    }

    @Test
    void aBurstThatTheQueueHasRoomForDoesNotWait() {
        Client writer = new Client();
        rig.barrierOn(1);
        for (int writes = 0; writes < WRITES_WITH_ROOM; writes++)
            assertTrue(writer.replaceAll(), "held back after " + writes);
    }

    @Test
    void onceTracingHasBegunAnObjectMayBeRewrittenForEver() {
        Client writer = new Client();
        rig.setRoot(writer.object);
        rig.barrierOn(1);
        rig.collects = false;
        rig.trace(1);
        for (int writes = 0; writes < 30; writes++) assertTrue(writer.replaceAll(), "held back after " + writes);
        rig.collects = true;
        while (!rig.poll().passive()) step(Integer.MAX_VALUE);
        assertEquals(WIDTH, acknowledged.nextClearBit(0), "what it had at TRACE is marked");
        assertEquals(WIDTH, acknowledged.length(), "and nothing that it had later");
    }

    @Test
    void writesThatAreStillOnTheirWayThroughTheLogTakeRoomToo() {
        List<Client> writers = clients(12);
        rig.barrierOn(1);
        for (Client writer : writers.subList(0, WRITES_WITH_ROOM - 1)) assertTrue(writer.replaceAll());
        rig.isLogStuck = true;
        writers.subList(WRITES_WITH_ROOM - 1, writers.size()).forEach(Client::replaceAll);
        rig.isLogStuck = false;
        rig.settle();
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
        assertEquals(
                1,
                writers.stream().filter(writer -> !writer.link.frames.isEmpty()).count());
    }

    /** Each prepare is small, and cuts nothing. The decisions come together, and can't be held back. */
    @Test
    void soDoThoseThatArePrepared() {
        List<Client> owners = clients(WRITES_WITH_ROOM + 2);
        Client emptier = owners.getLast();
        rig.barrierOn(1);
        for (Client writer : owners.subList(0, WRITES_WITH_ROOM - 1)) assertTrue(writer.replaceAll());
        int prepared = 0;
        for (Client owner : owners.subList(WRITES_WITH_ROOM - 1, owners.size())) {
            Writer prepare = CommitRequests.prepare(1 + prepared).code(Op.SET_IMAGE);
            if (emptier.send(prepare.i64(owner.object).i64(ObjectLayout.header(0, 0, 0, 0)))) prepared++;
        }
        assertEquals(prepared, rig.leader.preparedTransactions());
        for (int number = 1; number <= prepared; number++) {
            Writer decision = CommitRequests.delivery(DeliveryKind.COMMIT);
            new TransactionId(emptier.program, number).write(decision);
            rig.fromOtherShard(MessageType.DELIVER, decision);
        }
        assertEquals(0, rig.leader.preparedTransactions());
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
        assertEquals(1, prepared);
    }

    @Test
    void aSilentHomeHoldsNoWriteForLong() {
        List<Client> owners = clients(WRITES_WITH_ROOM);
        Client writer = new Client();
        rig.barrierOn(1);
        for (Client owner : owners) {
            Writer prepare = CommitRequests.prepare(1).code(Op.SET_IMAGE).i64(owner.object);
            assertTrue(owner.send(prepare.i64(ObjectLayout.header(0, 0, 0, 0))));
        }
        assertFalse(writer.replaceAll());
        rig.nowNs += 1_000_000_000;
        assertTrue(writer.replaceAll());
    }

    @Test
    void otherProgramsDoNotWait() {
        Client writer = new Client();
        Client other = new Client();
        rig.barrierOn(1);
        for (int writes = 0; writer.replaceAll(); writes++) assertTrue(writes < WRITES_WITH_ROOM);
        for (int writes = 0; writes < 5; writes++) assertTrue(other.replaceOne());
    }

    @Test
    void nobodyWaitsOnceTheMarkIsOver() {
        Client writer = new Client();
        List<Client> others = clients(WRITES_WITH_ROOM);
        rig.setRoot(writer.object);
        rig.barrierOn(1);
        rig.trace(1);
        while (!rig.poll().passive()) step(Integer.MAX_VALUE);
        for (Client other : others) assertTrue(other.replaceAll());
        assertFalse(writer.replaceAll());
        rig.command(new GcCommand.Sweep(1));
        rig.failOver();
        assertEquals(Phase.SWEEPING, rig.poll().phase());
        assertTrue(writer.replaceAll());
    }

    @Test
    void aSilentShardHoldsNoWriteForLong() {
        Client writer = new Client();
        rig.barrierOn(1);
        for (long sinceNs = rig.nowNs; writer.written < 13; step(0)) {
            assertTrue(rig.nowNs - sinceNs <= 1_500_000_000L);
            if (writer.replaceAll()) sinceNs = rig.nowNs;
        }
        assertEquals(Phase.GAVE_UP, rig.poll().phase());
    }

    @Test
    void theCycleSurvivesADozenSuchWritersAtOnce() {
        List<Client> writers = clients(12);
        rig.barrierOn(1);
        for (int steps = 0; steps < 100; steps++) {
            writers.forEach(Client::replaceAll);
            step(BATCHES_PER_STEP);
        }
        assertEquals(Phase.BARRIER_ON, rig.poll().phase());
        assertTrue(
                writers.stream().mapToLong(writer -> writer.written).sum() >= 18,
                "they go at about the pace of the marks");
    }

    @Test
    void aProgramThatHasEmptiedItsArraysBetweenCyclesGoesOnWriting() {
        assertTrue(emptyArrays(false).send(Rig.allocation(new Writer())));
    }

    @Test
    void soItDoesDuringAMark() {
        assertTrue(emptyArrays(true).send(Rig.allocation(new Writer())), "a write of one long is held back");
    }

    @Test
    void butItsSmallWriteThatEmptiesAnotherArrayWaits() {
        long array = new Client().object;
        Writer request = new Writer().code(Op.EXPECT_TYPE).i64(array).u16(0);
        assertFalse(emptyArrays(true).send(request.code(Op.SET_IMAGE).i64(array).i64(ObjectLayout.header(0, 0, 0, 0))));
    }

    @Test
    void aBystanderWritesAFewLongsAfterThat() {
        assertTrue(bystanderWrites(100));
    }

    @Test
    void orMany() {
        assertTrue(bystanderWrites(17_500), "a write of 140 KB with no reference is held back");
    }

    private boolean bystanderWrites(int longs) {
        Client bystander = new Client();
        emptyArrays(true);
        Writer request = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, longs, 0));
        for (int field = 0; field < longs; field++) request.i64(field);
        return bystander.send(request);
    }

    /** One burst, which is all answered. Returns the program that made it. */
    private Client emptyArrays(boolean duringMark) {
        List<Client> owners = clients(WRITES_WITH_ROOM);
        if (duringMark) rig.barrierOn(1);
        Client writer = owners.getFirst();
        for (Client owner : owners)
            assertTrue(writer.send(
                    new Writer().code(Op.SET_IMAGE).i64(owner.object).i64(ObjectLayout.header(0, 0, 0, 0))));
        return writer;
    }
}
