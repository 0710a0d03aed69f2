package io.driftwood.wire;

/**
 * Names one try of a request, among its session's WRITE frames.
 *
 * @param frame its number, or {@link #SAME_FRAME}
 */
public record RequestPlace(long frame, int index) {
    /** The first version of the protocol that has {@link RequestKind#BEHIND}. */
    public static final int SINCE_PROTOCOL = 10;

    /** U3: how a shard refuses that until its own log has switched, just as the releases do that lack it. */
    public static final String UNKNOWN_YET = "malformed request: unknown code 76 for RequestKind";

    public static final long SAME_FRAME = 0;

    /** No request has run there. */
    public static final RequestPlace NOWHERE = new RequestPlace(SAME_FRAME, MessageType.MAX_REQUESTS);

    public static RequestPlace read(Reader in) {
        return new RequestPlace(in.i64(), in.u16());
    }

    public void write(Writer out) {
        out.i64(frame).u16(index);
    }
}
