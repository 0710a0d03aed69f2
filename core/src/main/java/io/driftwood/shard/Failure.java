package io.driftwood.shard;

import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;

/** Ends a request with no effect. It is an ordinary outcome, so it has no stack trace. */
final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    final Outcome outcome;
    final byte[] detail;

    Failure(Outcome outcome, long... refs) {
        super(null, null, false, false);
        this.outcome = outcome;
        Writer out = new Writer(8 * refs.length);
        for (long ref : refs) out.i64(ref);
        this.detail = out.toArray();
    }

    Failure(String badArgument) {
        super(badArgument, null, false, false);
        this.outcome = Outcome.BAD_ARGUMENT;
        this.detail = new Writer().string(badArgument).toArray();
    }
}
