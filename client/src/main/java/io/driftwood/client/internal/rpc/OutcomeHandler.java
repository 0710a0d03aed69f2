package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import java.util.Map;

/**
 * Takes back each request that a {@link ShardSession} has done with.
 */
interface OutcomeHandler {
    /** The shard has answered it. */
    void settle(Request request, int shard, Outcome outcome, Reader result);

    /** Others filled the reply before its turn came. */
    void crowdedOut(Request request, int shard);

    /** It has not been sent, and should find a shard. */
    void dispatch(Request request);

    /** T8: the same, for one whose objects have left the shard, according to these forwarders. */
    void hinted(Request request, Map<Long, Long> forwarders);

    /** Takes on a new one. */
    void submit(Request request, long deadlineNs);

    void fail(Request request, CallFailure failure);
}
