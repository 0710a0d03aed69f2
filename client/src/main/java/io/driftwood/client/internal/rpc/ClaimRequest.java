package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import java.util.Map;

/** X9: makes or renews a claim at one shard, or with no objects withdraws it. Unless it is extended, nobody waits for the answer. */
public class ClaimRequest extends Request {
    /**
     * @param timestamp 0 for the back of the queue
     * @param objects they are only named, so nothing need hold them
     */
    public ClaimRequest(int shard, long number, long timestamp, long lifeMs, Map<Long, ClaimedUse> objects) {
        super(24 + 9 * objects.size());
        onlyAt(shard);
        op(Op.CLAIM);
        ops.i64(number).i64(timestamp).u16((int) lifeMs).i32(objects.size());
        objects.forEach((object, use) -> use.encode(ops.i64(object)));
    }

    public static ClaimRequest withdrawal(int shard, long number) {
        return new ClaimRequest(shard, number, 0, 0, Map.of());
    }

    @Override
    protected void onReply(Reader in) {}

    @Override
    protected void onFailure(CallFailure failure) {}
}
