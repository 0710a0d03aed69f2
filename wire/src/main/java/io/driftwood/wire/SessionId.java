package io.driftwood.wire;

/**
 * Names one loop of one program, in a {@code long}. A program's own id names its loop 0.
 *
 * <p>Each loop has its own session with a shard: frame numbers and recorded replies (R5), lent objects (L2), waits and
 * credit. The lease is the program's, so a fence takes all of its sessions at once.
 */
public final class SessionId {
    public static final int MAX_LOOPS = 16;

    private SessionId() {}

    public static long of(int program, int loop) {
        return ((long) loop << 32) | Integer.toUnsignedLong(program);
    }

    public static int program(long session) {
        return (int) session;
    }

    public static int loop(long session) {
        return (int) (session >>> 32);
    }
}
