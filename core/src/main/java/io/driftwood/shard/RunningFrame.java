package io.driftwood.shard;

import io.driftwood.gc.local.ClientRootSet;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.shard.access.Results;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * How far the {@link Interpreter} has got with a frame. All that lasts from one request to the next is here, so that it can serve
 * reads in between, and the reply is the same wherever a member has stopped (M4). A flyweight.
 */
final class RunningFrame {
    /** Once a frame has read, rewritten or undone this much, its other requests get BUSY, and others get a turn. */
    private static final int BUDGET_BYTES = 1 << 20;

    int program;
    FrameKind kind = FrameKind.READ;
    Writer reply = new Writer(0);
    long number;
    private int replyAt;
    private int roomBytes;
    private @Nullable RequestFailure ifNoRoom;

    /** The requests that have an outcome, and how many of the last found no room in the reply at all. */
    int count;

    int unrun;

    /** What those cost besides their results. */
    int workBytes;

    private boolean refusesRest;

    /** The outcomes will be appended to the reply. */
    RunningFrame begin(int program, FrameKind kind, long number, Writer reply) {
        this.program = program;
        this.kind = kind;
        this.number = number;
        this.reply = reply;
        replyAt = reply.length();
        count = unrun = workBytes = 0;
        refusesRest = false;
        return within(Integer.MAX_VALUE, null);
    }

    /**
     * @param roomBytes a request whose results would take the reply past this is refused
     * @param ifNoRoom what it is told, unless earlier requests of the frame have taken some of that room. Null is a bare BUSY
     */
    RunningFrame within(int roomBytes, @Nullable RequestFailure ifNoRoom) {
        this.roomBytes = roomBytes;
        this.ifNoRoom = ifNoRoom;
        return this;
    }

    void direct(Results results, @Nullable ClientRootSet clientRoots) {
        results.beginRequests(reply, replyAt, number, clientRoots, roomBytes, ifNoRoom);
    }

    /** The requests that have yet to run will all be BUSY. */
    void refuseRest() {
        refusesRest = true;
    }

    boolean isSpent() {
        return refusesRest || workBytes + resultBytes() > BUDGET_BYTES;
    }

    int resultBytes() {
        return reply.length() - replyAt;
    }
}
