package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.SessionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RequestList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each of a program's loops has a session of its own. The rig speaks for loop 0. */
class LoopSessionsTest {
    private static final long SECOND_LOOP = SessionId.of(1, 1);

    @AutoClose
    private final Rig rig = new Rig(1 << 20);

    @Test
    void eachLoopNumbersItsOwnFramesAndHasThemRunOnce() {
        long counter = rig.allocate();
        Writer add = new Writer().code(Op.ADD).i64(counter).i32(0).i64(5);
        assertEquals(0, firstWriteOfSecondLoop(add).i64());
        assertEquals(5, rig.results(add).i64());
        assertEquals(0, firstWriteOfSecondLoop(add).i64());
        assertEquals(10, rig.results(add).i64());
    }

    @Test
    void oneLoopDoesNotLetGoOfWhatAnotherWasLent() {
        long kept = firstWriteOfSecondLoop(Rig.allocation(new Writer())).i64();
        rig.allocate();
        rig.updateRoots(0, new long[0]);
        assertArrayEquals(new long[] {kept}, rig.leader.objects());
    }

    private Reader firstWriteOfSecondLoop(Writer request) {
        Writer frame = new Writer().i64(1).i64(0).i64(0).bytes(request.toArray());
        rig.leader.fromProgram(MessageType.WRITE, SECOND_LOOP, rig.program, Reader.of(frame.toArray()));
        rig.settle();
        Reader results = new Reader();
        assertEquals(Outcome.OK, RequestList.nextOutcome(rig.nextReply(), results));
        return results;
    }
}
