package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Demand;
import io.driftwood.wire.message.ProgramHeader;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A1, with 120 sessions that each ask for one reply at a time, so that none is ever short of credit. */
class CreditPoolTest {
    private static final long MS = 1_000_000;
    private static final int REPLY_BYTES = 5000;

    private final CreditPool pool = new CreditPool(0);
    private final List<CreditPool.Share> sessions =
            Stream.generate(CreditPool.Share::new).limit(120).toList();
    private long nowNs;

    @Test
    void aQueueThatCameWithAHigherRateEarnsNoMoreCredit() {
        serve(400, 1);
        serve(1000, 150);
        long creditBytes = totalCreditBytes();
        assertTrue(creditBytes < 150 * REPLY_BYTES, "the link has 150 replies waiting, and there is " + creditBytes);
    }

    @Test
    void aWayThatHasBecomeSlowAtTheSameRateDoes() {
        serve(1000, 1);
        serve(1000, 150);
        long creditBytes = totalCreditBytes();
        assertTrue(creditBytes > 150 * REPLY_BYTES, "150 replies are on their way, and there is " + creditBytes);
    }

    /** For five seconds. */
    private void serve(int perSecond, int roundTripMs) {
        var demand = new Demand((int) Demand.cost(REPLY_BYTES, 1), 1000 * roundTripMs);
        for (int i = 0; i < 5 * perSecond; i++) {
            nowNs += 1000 * MS / perSecond;
            CreditPool.Share session = sessions.get(i % sessions.size());
            pool.asked(session, new ProgramHeader().wanting(demand), nowNs);
            pool.answered(session, REPLY_BYTES, 1, nowNs);
            pool.worked(10_000);
        }
    }

    /** Once a session has wanted more for a round, which has the pool size its window anew. */
    private long totalCreditBytes() {
        CreditPool.Share greedy = sessions.getFirst();
        for (int i = 0; i < 2; i++) {
            nowNs += 150 * MS;
            pool.answered(sessions.getLast(), 150 * REPLY_BYTES, 150, nowNs);
            pool.asked(greedy, new ProgramHeader().wanting(new Demand(1 << 30, 150_000)), nowNs);
        }
        return pool.grant(greedy);
    }
}
