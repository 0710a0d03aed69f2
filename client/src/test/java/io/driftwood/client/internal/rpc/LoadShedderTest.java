package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.wire.Reader;
import org.junit.jupiter.api.Test;

/** A2: how long a queue that keeps growing is borne, by calls with a deadline of 5 s. */
class LoadShedderTest {
    @Test
    void untilItHasDoubledWhereMuchOfTheWorkGoes() {
        assertEquals(800, firstRefusalMs(0.25));
    }

    @Test
    void forAQuarterOfTheDeadlineAtOneShardOfMany() {
        assertEquals(1300, firstRefusalMs(0.01));
    }

    private static long firstRefusalMs(double share) {
        var shedder = new LoadShedder(0);
        var lane = new Lane(false, 0);
        lane.holdBack(request(0));
        for (int ms = 100; ms < 5000; ms += 100) {
            var census = new QueueCensus();
            census.add(ms * ms / 1000, ms * MS, 0, share);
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
