package io.driftwood.shard.access;

import io.driftwood.wire.Limit;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;

/** Ends a request with no effect. It is an ordinary outcome, so it has no stack trace. */
public final class RequestFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final Outcome outcome;
    public final byte[] detail;

    public RequestFailure(Outcome outcome, long... refs) {
        super(null, null, false, false);
        this.outcome = outcome;
        Writer out = new Writer(8 * refs.length);
        for (long ref : refs) out.i64(ref);
        this.detail = out.toArray();
    }

    public RequestFailure(String badArgument) {
        this(Outcome.BAD_ARGUMENT, badArgument);
    }

    public RequestFailure(Outcome outcome, String why) {
        super(why, null, false, false);
        this.outcome = outcome;
        this.detail = new Writer().string(why).toArray();
    }

    /** For a limit that time may cure, so that the request is worth trying again. */
    public static RequestFailure busy(Limit limit) {
        return new RequestFailure(Outcome.BUSY, limit.reached());
    }
}
