package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.StateMachine;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ReplyHeader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** What is in the log runs on every member, and again at each restart. So no request may cost a member without bound. */
@Isolated("It measures the Java heap")
class LimitsTest {
    private static final int MIB = 1 << 20;

    private final Rig rig = new Rig(1 << 30);

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void aMoveToOrFromNoShardDoesNotBegin() {
        long object = rig.allocate();
        assertEquals(Outcome.BUSY, migrate(object, object, 99));
        assertEquals(Outcome.BUSY, migrate(object, Refs.of(99, 1, 1), Rig.OTHER_SHARD));
        assertEquals(Outcome.BUSY, migrate(object, Refs.NULL, Rig.OTHER_SHARD));
        assertEquals(0, rig.follower.pins().length);
        assertEquals(Outcome.OK, migrate(object, object, Rig.OTHER_SHARD));
    }

    @Test
    void aProgramThatClaimsNoRepliesIsKeptOnlySoMany() {
        Writer read = read(large());
        for (int number = 1; number <= 200; number++) write(2, number, 0, List.of(read));
        rig.settle();
        assertTrue(headBytes() < 17 * MIB);
    }

    @Test
    void aMoveIsNeverBothBegunAndRefusedForWantOfRoom() {
        long object = rig.allocate();
        long large = large();
        for (int number = 1; number <= 8; number++) write(2, number, 0, List.of(read(large)));
        Writer sip = new Writer().code(Op.GET_LONG).i64(object).i32(0);
        for (int number = 9; number <= 20; number++) write(2, number, 0, Collections.nCopies(10_000, sip));
        write(
                2,
                21,
                0,
                List.of(new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD)));
        rig.settle();
        assertEquals(Outcome.OK.code(), rig.program.frames.getLast()[11 + ReplyHeader.BYTES]);
        assertEquals(1, rig.follower.pins().length);
    }

    @Test
    void aProgramHasOnlySoManyFramesWaiting() {
        long object = rig.allocate();
        for (int number = 1; number <= 1000; number++) {
            write(2, number, 0, List.of(read(object)));
            Writer frame = new Writer().i64(number).i64(0).bytes(read(object).toArray());
            rig.leader.fromProgram(MessageType.READ, 3, rig.program, Reader.of(frame.toArray()));
        }
        rig.settle();
        assertEquals(2 * MessageType.MAX_WRITES_IN_FLIGHT, rig.program.frames.size());
    }

    @Test
    void workThatIsUndoneCountsAgainstTheFrame() {
        long large = large();
        long small = rig.allocate();
        List<Writer> failures = List.of(
                read(large).code(Op.READ).i64(large),
                Rig.allocation(new Writer(), Refs.name(65_535)),
                new Writer()
                        .code(Op.GROW)
                        .i64(small)
                        .i32(ObjectLayout.MAX_REFS)
                        .i32(ObjectLayout.MAX_LONGS)
                        .i32(0));
        for (int i = 0; i < failures.size(); i++) {
            write(2, i + 1, i, Collections.nCopies(100, failures.get(i)));
            rig.settle();
            Reader reply = Reader.of(rig.program.frames.remove());
            reply.skip(11 + ReplyHeader.BYTES);
            List<Outcome> outcomes = new ArrayList<>();
            for (; reply.hasMore(); reply.bytes()) outcomes.add(Outcome.read(reply));
            assertTrue(Collections.frequency(outcomes, Outcome.BUSY) >= 98, outcomes::toString);
        }
    }

    @Test
    void oneRequestCannotGrowObjectsWithoutEnd() {
        Writer request = new Writer();
        for (int i = 0; i < 100; i++)
            Rig.allocation(request)
                    .code(Op.GROW)
                    .i64(Refs.name(i))
                    .i32(200_000)
                    .i32(0)
                    .i32(0);
        assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(rig.write(request)));
    }

    @Test
    void aClientRootOutlastsEarlierUpdatesHoweverManyFramesHaveGoneBefore() {
        long number = (1L << 38) + 1;
        Writer frame = new Writer().i64(number).i64(number - 1).i64(0);
        Reader reply = rig.send(
                MessageType.WRITE, frame.bytes(Rig.allocation(new Writer()).toArray()));
        reply.skip(5);
        long object = reply.i64();
        for (long resolved = number - 2; resolved <= number; resolved++) {
            assertTrue(rig.leader.contains(object));
            Writer update =
                    new Writer().i64(resolved).i64(resolved).bool(false).i32(0).i32(0);
            rig.leader.fromProgram(MessageType.ROOT_UPDATE, 1, rig.program, Reader.of(update.toArray()));
            rig.nowNs += 60_000_000_000L;
            rig.settle();
        }
        assertEquals(0, rig.leader.objects().length);
    }

    @Test
    void aCheckpointKeepsWhatIsFreedUnderItOffTheJavaHeap() {
        for (int i = 0; i < 50; i++) large();
        long digest = rig.follower.digest();
        StateMachine.Checkpoint checkpoint = rig.follower.beginCheckpoint();
        long before = javaHeapBytes();
        rig.updateRoots(0, new long[0]);
        assertEquals(0, rig.follower.objects().length);
        assertTrue(javaHeapBytes() - before < 30 * MIB);

        Shard copy = rig.newMember();
        for (boolean more = true; more; ) {
            Writer chunk = new Writer();
            more = checkpoint.writeChunk(chunk, 128 << 10);
            copy.restore(Reader.of(chunk.toArray()));
        }
        assertEquals(digest, copy.digest());
        copy.close();
    }

    private static long javaHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    private Outcome migrate(long object, long home, int destination) {
        return Outcome.read(
                rig.write(new Writer().code(Op.MIGRATE).i64(object).i64(home).u16(destination)));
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

    private void write(int program, long number, long resolved, List<Writer> requests) {
        Writer frame = new Writer().i64(number).i64(resolved).i64(number - 1);
        for (Writer request : requests) frame.bytes(request.toArray());
        rig.leader.fromProgram(MessageType.WRITE, program, rig.program, Reader.of(frame.toArray()));
    }

    @Test
    void anOutboxKeepsNoLargeBufferForEachShardThatItHasHadMuchFor() {
        rig.openShards(400);
        long before = javaHeapBytes();
        for (int shard = 2; shard <= 400; shard++) {
            Writer request = CommitRequests.commit().code(Op.PUTS);
            for (int slot = 0; slot < 600; slot++) {
                request.i64(Refs.of(shard, slot, 1));
                request.i64(ObjectLayout.header(0, 0, 0, 1)).bytes(new byte[500]);
            }
            assertEquals(Outcome.OUTBOX_FULL, Outcome.read(rig.write(request)));
        }
        long kept = javaHeapBytes() - before;
        assertTrue(kept < 30 * MIB, kept + " bytes");
    }

    /** All that a follower keeps but its objects, which a checkpoint's last chunks hold. */
    private long headBytes() {
        StateMachine.Checkpoint checkpoint = rig.follower.beginCheckpoint();
        long bytes = 0;
        Writer chunk = new Writer();
        while (checkpoint.writeChunk(chunk.truncate(0), MIB) && chunk.array()[0] != 2) bytes += chunk.length();
        checkpoint.abandon();
        return bytes;
    }
}
