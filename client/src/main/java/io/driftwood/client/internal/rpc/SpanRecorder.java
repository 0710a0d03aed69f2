package io.driftwood.client.internal.rpc;

import io.driftwood.wire.Outcome;

/** Is told, on the loop, where the time of a traced scope's work goes. */
public interface SpanRecorder {
    /** One try of a request has been answered, in this frame. */
    void answered(int shard, long queuedNs, RequestFrame frame, Outcome outcome, long nowNs);

    void waitedForBlanks(long fromNs, long nowNs);
}
