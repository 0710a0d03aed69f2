package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A request that harms a member harms all three, and again at every restart, because it is in their log. */
class PoisonedLogTest extends ClusterCase {
    private static final int SHARD = 1;
    private static final int LONGS = 100_000;

    @Test
    void aRollbackOverAnObjectThatWasFilledTwiceEndsNoNode() throws IOException {
        LocalCluster cluster = start(plan(3));
        cluster.awaitSettled(PATIENCE);
        try (var rogue = new RawProgram(cluster)) {
            // It keeps these, so the slots that follow have never been used, and their references are known.
            Reader reserved = rogue.write(SHARD, new Writer().code(Op.RESERVE).u16(4096));
            assertEquals(Outcome.OK, Outcome.read(reserved));
            reserved.skip(4 + 8 * 4095);
            long guessed = Refs.of(SHARD, Refs.slot(reserved.i64()) + 2, 1);

            Reader reply = rogue.write(SHARD, poison(guessed));
            assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(reply));
            String why = Reader.of(reply.bytes()).string();
            assertTrue(why.contains("filled already"), why);
        }
        AckedObjects acked = closing(new AckedObjects(connect())).start();
        acked.stop();
        cluster.checkAlive();
        cluster.killAll();
        for (int number = 1; number <= 3; number++) cluster.start(number);
        acked.verify(connect());
        awaitMembersAgree();
    }

    /** Undoing its SET_LONGs used to write 800 KB of the sender's bytes after the one shared image of a blank object. */
    private static Writer poison(long guessed) {
        Writer request = new Writer()
                .code(Op.ALLOCATE)
                .i64(ObjectLayout.header(0, 1, 0, 0))
                .i64(Refs.name(1));
        request.code(Op.FILL).i64(guessed).i64(ObjectLayout.header(0, 0, LONGS, 0));
        for (int field = 0; field < LONGS; field++) request.i64(0x4141414141414141L);
        for (int field = 0; field < LONGS; field++)
            request.code(Op.SET_LONG).i64(guessed).i32(field).i64(0);
        request.code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 0, 0));
        return request.code(Op.EXPECT_LONG).i64(guessed).i32(0).i64(1);
    }
}
