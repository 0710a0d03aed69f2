package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.gc.GcCommand;
import io.driftwood.raft.StateMachine;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Promise 15: what one token's tickets leave for another's. */
class TicketSharesTest {
    private static final int SHARE = Limit.TICKETS.max();
    private static final long LIFE_MS = 3_600_000;

    private final Rig rig = new Rig(1 << 20);
    private final long object = rig.allocate();
    private long tickets;

    @AfterEach
    void close() {
        rig.close();
    }

    private Writer issuing(int count, long ref) {
        Writer request = new Writer();
        for (int i = 0; i < count; i++)
            request.code(Op.ISSUE_TICKET).i64(ref).i64(++tickets).i64(LIFE_MS);
        return request;
    }

    private Outcome as(String token, Writer request) {
        rig.program.token = token;
        return Outcome.read(rig.write(request));
    }

    private Outcome issue(String token, int count) {
        return as(token, issuing(count, object));
    }

    @Test
    void oneTokenLeavesAnotherItsWholeShare() {
        assertEquals(Outcome.OK, issue("greedy", SHARE));
        assertEquals(Outcome.BUSY, issue("greedy", 1));
        assertEquals(Outcome.OK, issue("other", SHARE));
        assertEquals(Outcome.BUSY, issue("other", 1));
    }

    @Test
    void allTokensTogetherHaveABound() {
        for (int token = 0; token < Limit.TICKETS_OF_ALL.max() / SHARE; token++)
            assertEquals(Outcome.OK, issue("token " + token, SHARE));
        assertEquals(Outcome.BUSY, issue("last", 1));
    }

    @Test
    void aPlaceGoesBackToItsIssuerWhoeverRedeemsIt() {
        assertEquals(Outcome.OK, issue("greedy", SHARE));
        Writer failing = new Writer().code(Op.REDEEM_TICKET).i64(1);
        assertEquals(
                Outcome.NO_TICKET, as("other", failing.code(Op.REDEEM_TICKET).i64(1)));
        assertEquals(Outcome.BUSY, issue("greedy", 1));
        assertEquals(Outcome.OK, as("other", new Writer().code(Op.REDEEM_TICKET).i64(1)));
        assertEquals(Outcome.BUSY, issue("greedy", 2));
        assertEquals(Outcome.OK, issue("greedy", 1));
    }

    @Test
    void andWhenItsLifeEnds() {
        assertEquals(Outcome.OK, issue("greedy", SHARE));
        rig.nowNs += 2 * LIFE_MS * 1_000_000;
        assertEquals(Outcome.OK, issue("greedy", 1));
    }

    @Test
    void aMemberThatStartsFromACheckpointKnowsWhoseTheyAre() {
        assertEquals(Outcome.OK, issue("other", 1));
        assertEquals(Outcome.OK, issue("greedy", SHARE));
        assertEquals(Outcome.OK, issue("", 1));
        StateMachine.Checkpoint checkpoint = rig.leader.beginCheckpoint();
        rig.follower.close();
        rig.follower = rig.newMember();
        for (boolean more = true; more; ) {
            Writer chunk = new Writer();
            more = checkpoint.writeChunk(chunk, 128 << 10);
            rig.follower.restore(Reader.of(chunk.toArray()));
        }
        rig.failOver();
        assertEquals(Outcome.BUSY, issue("greedy", 1));
        assertEquals(Outcome.OK, issue("other", SHARE - 1));
        assertEquals(Outcome.BUSY, issue("other", 1));
    }

    private static Writer cell(long next) {
        Writer request = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 1, 0, 1));
        return request.i64(next).bytes(new byte[4000]);
    }

    @Test
    @KnownBug("left-behind")
    void oneTicketLeavesAnotherTokenRoomForAnObject() {
        rig.program.token = "greedy";
        long list = object;
        for (Reader reply = rig.write(cell(list)); Outcome.read(reply) == Outcome.OK; reply = rig.write(cell(list))) {
            reply.skip(Integer.BYTES);
            list = reply.i64();
        }
        rig.results(issuing(1, list));
        rig.updateRoots(0, new long[0]);
        rig.barrierOn(1);
        rig.trace(1);
        rig.command(new GcCommand.Sweep(1));
        assertEquals(Outcome.OK, as("other", cell(Refs.NULL)));
    }
}
