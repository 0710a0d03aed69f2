package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.rpc.Request.Use;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * X9: the claim of one write that keeps finding its objects locked. Transactions that come later then queue behind it, so
 * the locks run out. It never waits for its own turn: it writes as soon as it can.
 */
final class WaitingWrite {
    static final long LIFE_NS = 250 * MS;

    /** Negative, so that it is never a transaction's. */
    private final long number;

    private final int shard;
    private long timestamp;

    WaitingWrite(long number, int shard) {
        this.number = number;
        this.shard = shard;
    }

    boolean isAt(int other) {
        return shard == other;
    }

    Request claim(Request write) {
        Map<Long, Boolean> objects = new LinkedHashMap<>();
        for (int i = 0; i < write.refCount() && objects.size() < Limit.CLAIMED_OBJECTS.max(); i++)
            if (write.use(i) == Use.TARGET) objects.put(write.aim(i), true);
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
