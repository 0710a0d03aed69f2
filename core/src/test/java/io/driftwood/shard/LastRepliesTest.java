package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.raft.StateMachine;
import io.driftwood.wire.Fate;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** T2: a successor can learn what became of the writes that its expired program had no answer to. The rig's own program asks. */
class LastRepliesTest {
    private final Rig rig = new Rig(64 << 20);
    private final long channel =
            rig.results(new Writer().code(Op.OPEN_CHANNEL).i32(4)).i64();

    @AfterEach
    void close() {
        rig.close();
    }

    private void send(long number, int bytes) {
        Writer request = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 1, 1));
        request.i64(number).bytes(new byte[bytes]);
        rig.results(request.code(Op.SEND).i64(channel).i64(Refs.name(0)));
    }

    /** The program's first frame: a take that is turned down, and one from the channel. */
    private void take(int program) {
        Writer frame = new Writer().i64(1).i64(0).i64(0);
        frame.bytes(new Writer().code(Op.TAKE).i64(Refs.NULL).toArray());
        frame.bytes(new Writer().code(Op.TAKE).i64(channel).toArray());
        rig.leader.fromProgram(MessageType.WRITE, program, new Rig.Wire(), Reader.of(frame.toArray()));
        rig.settle();
    }

    private void fenceUpTo(int program) {
        rig.command(new GcCommand.Open(new ExpiredPrograms(program, new int[] {1})), 0);
    }

    private static Writer question(int program, long frame, int index) {
        return new Writer().code(Op.GET_FATE).i32(program).i64(frame).i32(index);
    }

    private Fate fate(int program, long frame, int index) {
        return Fate.read(rig.results(question(program, frame, index)));
    }

    private long takenBy(int program) {
        Reader results = rig.results(question(program, 1, 1));
        assertEquals(Fate.DONE, Fate.read(results));
        results.skip(8 + 1 + 8);
        return results.i64();
    }

    @Test
    void theAnswerComesOnlyAfterTheFenceAndIsThenFinal() {
        send(7, 0);
        send(8, 0);
        take(2);
        assertEquals(Fate.FORGOTTEN, fate(2, 1, 1));
        fenceUpTo(3);
        take(3);
        assertEquals(7, takenBy(2));
        assertEquals(Fate.NO_EFFECT, fate(2, 1, 0));
        assertEquals(Fate.NO_EFFECT, fate(2, 1, 2));
        assertEquals(Fate.NO_EFFECT, fate(2, 2, 0));
        assertEquals(Fate.NO_EFFECT, fate(3, 1, 1));
        take(4);
        fenceUpTo(4);
        assertEquals(8, takenBy(4));
    }

    @Test
    void itOutlastsACheckpointAndAFailover() {
        send(7, 0);
        take(2);
        fenceUpTo(2);
        Shard restored = rig.newMember();
        StateMachine.Checkpoint checkpoint = rig.leader.beginCheckpoint();
        for (boolean more = true; more; ) {
            Writer chunk = new Writer();
            more = checkpoint.writeChunk(chunk, 1 << 16);
            restored.restore(Reader.of(chunk.toArray()));
        }
        rig.follower.close();
        rig.follower = restored;
        rig.failOver();
        assertEquals(7, takenBy(2));
    }

    @Test
    void theOldestMakeWayAndAreNotTakenForOnesThatDidNothing() {
        for (int program = 2; program <= 6; program++) {
            send(program, LastReplies.MAX_BYTES / 4);
            take(program);
            fenceUpTo(program);
        }
        assertEquals(Fate.FORGOTTEN, fate(3, 1, 1));
        assertEquals(4, takenBy(4));

        int last = 4 + LastReplies.MAX_PROGRAMS;
        for (int program = 7; program <= last; program++) take(program);
        fenceUpTo(last);
        assertEquals(Fate.FORGOTTEN, fate(4, 1, 1));
        assertEquals(5, takenBy(5));
    }
}
