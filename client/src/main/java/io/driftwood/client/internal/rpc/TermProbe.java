package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.wire.Reader;

/**
 * R2, after the event: an empty read, which is confirmed as usual, and says whether the same term answered it. If so, that leader
 * had not been deposed when it gave its earlier answers.
 */
public final class TermProbe extends Request {
    private final long term;
    private final Caller<Boolean> caller;

    public TermProbe(ShardTerm unconfirmed, Caller<Boolean> caller) {
        super(0);
        this.term = unconfirmed.term();
        this.caller = caller;
        onlyAt(unconfirmed.shard());
    }

    @Override
    protected void onReply(Reader in) {
        caller.done(answeredBy().term() == term);
    }

    @Override
    protected void onFailure(CallFailure failure) {
        caller.failed(failure);
    }
}
