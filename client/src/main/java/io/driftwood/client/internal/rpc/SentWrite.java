package io.driftwood.client.internal.rpc;

/** What a shard knows a write by, once that has left: its program, its frame's number, and its place in that frame (R5). */
public record SentWrite(int program, long frame, int index) {
    /** One that nobody can say any more about. */
    public static final SentWrite FORGOTTEN = new SentWrite(0, 0, 0);

    /** For a write that has left, and is not resolved. */
    public static SentWrite of(int program, ShardSession session, Request write) {
        for (RequestFrame frame : session.frames()) {
            int index = frame.requests.indexOf(write);
            if (index >= 0) return new SentWrite(program, frame.number, index);
        }
        return FORGOTTEN;
    }
}
