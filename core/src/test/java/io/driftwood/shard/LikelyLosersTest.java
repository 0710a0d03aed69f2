package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.CommitWriter;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RequestList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader logs only the guards of a commit that it expects to lose, and no answer rests on that guess. */
class LikelyLosersTest {
    private static final int IMAGE_BYTES = 4000;

    private final Rig rig = new Rig(1 << 30);
    private final long counter = rig.allocate();
    private int loggedBytes;

    @BeforeEach
    void countTheLog() {
        rig.leaderObserver = new ShardObserver() {
            @Override
            public void applying(int shard, long count, byte[] entry, int offset, int length) {
                loggedBytes += length;
            }
        };
    }

    @AfterEach
    void close() {
        assertEquals(rig.leader.digest(), rig.follower.digest());
        rig.close();
    }

    @Test
    void whileConflictsAreRareEveryCommitIsLoggedWhole() {
        assertEquals(List.of(Outcome.OK, Outcome.CONFLICT), run(List.of(swap(0, 1), swap(0, 2))));
        assertTrue(loggedBytes > 2 * IMAGE_BYTES);
    }

    @Test
    void onlyTheWinnersEffectsAreLogged() {
        loseOften();
        assertEquals(
                List.of(Outcome.OK, Outcome.CONFLICT, Outcome.OK, Outcome.CONFLICT, Outcome.CONFLICT),
                run(List.of(swap(0, 1), swap(0, 2), swap(1, 3), swap(1, 4), swap(0, 5))));
        assertEquals(2, loggedBytes / IMAGE_BYTES);
        assertEquals(3, value());
    }

    @Test
    void aCommitWhoseValueHasComeBackIsNoConflictAndWinsWhenItIsSentAgain() {
        loseOften();
        byte[] last = swap(0, 2);
        assertEquals(List.of(Outcome.OK, Outcome.OK, Outcome.BUSY), run(List.of(swap(0, 1), swap(1, 0), last)));
        assertEquals(0, value());
        assertEquals(List.of(Outcome.OK), run(List.of(last)));
        assertEquals(2, value());
    }

    @Test
    void aLeaderThatKeepsGuessingWrongStopsGuessing() {
        loseOften();
        int wrong = 0;
        for (int i = 0; i < 50; i++) wrong += Collections.frequency(run(List.of(swap(0, 0))), Outcome.BUSY);
        assertTrue(wrong > 0 && wrong <= 4, wrong + " were wrong");
    }

    @Test
    void aCommitThatIsCutShortIsRefusedAsEver() {
        loseOften();
        assertEquals(
                Outcome.BAD_ARGUMENT,
                Outcome.read(rig.write(CommitRequests.commit().code(Op.EXPECT_LONG))));
    }

    private void loseOften() {
        Writer loser = CommitRequests.commit();
        CommitWriter.expectLong(loser, counter, 0, -1);
        for (int i = 0; i < 10; i++) run(Collections.nCopies(100, loser.toArray()));
    }

    private byte[] swap(long expected, long next) {
        Writer request = CommitRequests.commit();
        CommitWriter.expectLong(request, counter, 0, expected);
        CommitWriter.setLong(request, counter, 0, next);
        CommitWriter.beginPuts(request);
        CommitWriter.put(request, rig.leaseUnsized(1)[0]).i64(ObjectLayout.header(0, 0, IMAGE_BYTES / Long.BYTES, 0));
        return request.raw(new byte[IMAGE_BYTES], 0, IMAGE_BYTES).toArray();
    }

    private List<Outcome> run(List<byte[]> requests) {
        loggedBytes = 0;
        rig.submit(MessageType.WRITE, requests);
        rig.settle();
        List<Outcome> outcomes = new ArrayList<>();
        for (Reader reply = rig.nextReply(); reply.hasMore(); )
            outcomes.add(RequestList.nextOutcome(reply, new Reader()));
        return outcomes;
    }

    private long value() {
        return rig.results(new Writer().code(Op.GET_LONG).i64(counter).i32(0)).i64();
    }
}
