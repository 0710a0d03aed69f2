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
