package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * X9: the claim of one request that keeps finding objects locked. Transactions that come later then queue behind it, so
 * the locks run out. It never waits for its own turn: it runs as soon as it can.
 */
final class WaitingCall {
    static final long LIFE_NS = 250 * MS;

    /** Negative, so that it is never a transaction's. */
    private final long number;

    private final int shard;

    /** When each was last found locked. To claim any other would hold up its users for as long as some lock is stuck. */
    private final Map<Long, Long> metAtNs = new LinkedHashMap<>();

    private long timestamp;

    WaitingCall(long number, int shard) {
        this.number = number;
        this.shard = shard;
    }

    boolean isAt(int other) {
        return shard == other;
    }

    Request claim(long locked, ClaimedUse use, long nowNs) {
        metAtNs.values().removeIf(thenNs -> nowNs - thenNs > Limit.CLAIM_MS.max() * MS);
        if (metAtNs.size() < Limit.CLAIMED_OBJECTS.max() || metAtNs.containsKey(locked)) metAtNs.put(locked, nowNs);
        Map<Long, ClaimedUse> objects = new LinkedHashMap<>();
        for (long object : metAtNs.keySet()) objects.put(object, use);
        return new ClaimRequest(shard, number, timestamp, LIFE_NS / MS, objects) {
            @Override
            protected void onReply(Reader in) {
                timestamp = in.i64();
            }
        };
    }

    Request withdrawal() {
        return ClaimRequest.withdrawal(shard, number);
    }
}
