package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.wire.Reader;
import org.junit.jupiter.api.Test;

/** A2: how long a queue that keeps growing is borne, by calls with a deadline of 5 s. */
class LoadShedderTest {
    @Test
    void untilItHasDoubledWhereMuchOfTheWorkGoes() {
        assertEquals(800, firstRefusalMs(0.25, 0));
    }

    @Test
    void forTwoFifthsOfTheDeadlineAtOneShardOfMany() {
        assertEquals(2100, firstRefusalMs(0.01, 0));
    }

    /** As when a mark begins. That one shard would otherwise have work refused at all of them. */
    @Test
    void andSoItIsWhileManyOthersHaveShortQueues() {
        assertEquals(2100, firstRefusalMs(0.01, 0.5));
    }

    /** Among hundreds of shards there is always one, so the backlog as that first began says nothing. */
    @Test
    void aBurstIsStillABurstAfterOneShardHasLongHadAQueue() {
        var shedder = new LoadShedder(0);
        var lane = new Lane(false, 0);
        lane.holdBack(request(10_000 * MS));
        for (int ms = 100; ms < 11_000; ms += 100) {
            var census = new QueueCensus();
            census.add(100, 50 * MS, 0, 0.01);
            if (ms > 10_000) census.add(ms / 10, (ms - 10_000) * MS, 0, 0.99);
            shedder.resolved(1000);
            shedder.review(census, ms * MS);
            assertFalse(shedder.refuses(request(ms * MS), lane, ms * MS), "at " + ms + " ms");
        }
    }

    @Test
    void atTheUsualRateASlowSpellIsBorneForTwoFifthsOfTheDeadlineEverywhere() {
        assertEquals(2100, firstRefusalAfterCalmMs(1, 0.7));
    }

    @Test
    void butNotIfMoreIsAsked() {
        assertEquals(1100, firstRefusalAfterCalmMs(2, 0.7));
    }

    @Test
    void norIfSoLittleGetsDoneThatCallsWouldReachTheirDeadlines() {
        assertEquals(1100, firstRefusalAfterCalmMs(1, 0.2));
    }

    /** After 5 s at 100 calls in every 100 ms, so many times that are offered and done, and the oldest stays where it is. */
    private static long firstRefusalAfterCalmMs(int offered, double done) {
        var shedder = new LoadShedder(-5000 * MS);
        var lane = new Lane(false, 0);
        int requests = 0;
        for (int ms = -4900; ms < 5000; ms += 100) {
            if (ms == 0) lane.holdBack(request(0));
            int resolved = ms <= 0 ? 100 : (int) (100 * done);
            int calls = ms <= 0 ? 100 : 100 * offered;
            requests += calls - resolved;
            var census = new QueueCensus();
            census.add(requests, Math.max(0, ms) * MS, 0, 1);
            shedder.resolved(resolved);
            shedder.review(census, ms * MS);
            for (int i = 0; i < calls; i++) if (shedder.refuses(request(ms * MS), lane, ms * MS)) return ms;
        }
        throw new AssertionError("nothing was refused");
    }

    /** One slow round trip, with little credit, would make it seem that the queue could never empty. */
    @Test
    void aShortWaitAtOneShardIsNotRefusedOnAnEstimate() {
        var shedder = new LoadShedder(0);
        var lane = new Lane(true, 0);
        lane.add(request(0));
        lane.pack(lane.ready, 1, 0, 1, 0);
        lane.takesAtLeast(200 * MS);
        for (int i = 0; i < 100; i++) lane.holdBack(request(0));
        var census = new QueueCensus();
        census.add(101, 500 * MS, 0, 0.05);
        shedder.review(census, 500 * MS);
        assertFalse(shedder.refuses(request(500 * MS), lane, 500 * MS));
    }

    /** @param othersShare of the shards where work waits for 30 ms */
    private static long firstRefusalMs(double share, double othersShare) {
        var shedder = new LoadShedder(0);
        var lane = new Lane(false, 0);
        lane.holdBack(request(0));
        for (int ms = 100; ms < 5000; ms += 100) {
            var census = new QueueCensus();
            census.add(ms * ms / 1000, ms * MS, 0, share);
            if (othersShare > 0) census.add(0, 30 * MS, 0, othersShare);
            shedder.resolved(1000);
            shedder.review(census, ms * MS);
            if (shedder.refuses(request(ms * MS), lane, ms * MS)) return ms;
        }
        throw new AssertionError("nothing was refused");
    }

    private static Request request(long nowNs) {
        Request request = new Request(0) {
            @Override
            protected void onReply(Reader in) {}

            @Override
            protected void onFailure(CallFailure failure) {}
        };
        request.queuedNs = nowNs;
        request.deadlineNs = nowNs + 5000 * MS;
        return request;
    }
}
