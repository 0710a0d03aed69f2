package io.driftwood.shard.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Writer;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;

/** Ends a request with no effect. It is an ordinary outcome, so it has no stack trace. */
public final class RequestFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    private static final int BUSY_TEXT_BYTES = 128;

    /** Enough for a sentence that quotes the longest name of a root. */
    private static final int BAD_ARGUMENT_TEXT_BYTES = 512;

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

    private RequestFailure(Outcome outcome, byte[] detail) {
        super(null, null, false, false);
        this.outcome = outcome;
        this.detail = detail;
    }

    /**
     * U3. The length of a recorded reply decides which later requests find room, and two releases may word an error differently. So the
     * words are followed by zeros, or cut short, to a length that depends only on the outcome.
     */
    public RequestFailure withTextOfFixedLength() {
        String why = getMessage();
        if (why == null || (outcome != Outcome.BUSY && outcome != Outcome.BAD_ARGUMENT)) return this;
        ByteBuffer fixed = ByteBuffer.allocate(outcome == Outcome.BUSY ? BUSY_TEXT_BYTES : BAD_ARGUMENT_TEXT_BYTES);
        UTF_8.newEncoder().encode(CharBuffer.wrap(why), fixed.position(Integer.BYTES), true);
        Bytes.putI32(fixed.array(), 0, fixed.position() - Integer.BYTES);
        return new RequestFailure(outcome, fixed.array());
    }

    /** For a limit that time may cure, so that the request is worth trying again. */
    public static RequestFailure busy(Limit limit) {
        return new RequestFailure(Outcome.BUSY, limit.reached());
    }
}
