package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A request that harms a member harms all three, and again at every restart, because it is in their log. */
class PoisonedLogTest extends ClusterCase {
    private static final int SHARD = 1;
    private static final int LONGS = 100_000;

    @Test
    void aCommitThatFillsABlankTwiceEndsNoNode() throws IOException {
        LocalCluster cluster = start(plan(3));
        cluster.awaitSettled(PATIENCE);
        try (var rogue = new RawProgram(cluster)) {
            Writer lease = new Writer();
            CommitWriter.leaseRefs(lease, SizeClasses.of(ObjectLayout.HEADER_BYTES), 1, 1);
            Reader leased = rogue.write(SHARD, lease);
            assertEquals(Outcome.OK, Outcome.read(leased));
            RefWord word = RefWord.read(Reader.of(leased.bytes()));

            Reader reply = rogue.write(SHARD, poison(word.ref(SHARD, Long.numberOfTrailingZeros(word.mask()))));
            assertEquals(Outcome.BAD_ARGUMENT, Outcome.read(reply));
            String why = Reader.of(reply.bytes()).string();
            assertTrue(why.contains("ascending order"), why);
        }
        AckedObjects acked = closing(new AckedObjects(connect())).start();
        acked.stop();
        cluster.checkAlive();
        cluster.killAll();
        for (int number = 1; number <= 3; number++) cluster.start(number);
        acked.verify(connect());
        awaitMembersAgree();
    }

    /** Its first image is 800 KB, for the smallest cell. The second would find no blank if the first had been made. */
    private static Writer poison(long blank) {
        Writer request = new Writer();
        CommitWriter.commit(request, false);
        CommitWriter.beginPuts(request);
        CommitWriter.put(request, blank).i64(ObjectLayout.header(0, 0, LONGS, 0));
        for (int field = 0; field < LONGS; field++) request.i64(0x4141414141414141L);
        return CommitWriter.put(request, blank).i64(ObjectLayout.header(0, 0, 0, 0));
    }
}
