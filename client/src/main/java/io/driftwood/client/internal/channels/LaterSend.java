package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;

/** A commit that sends messages, and waits to begin until it has its turn at each of those channels (T2). */
final class LaterSend {
    private final Caller<?> caller;
    private final Runnable commit;
    private int channelsAwaited;
    private boolean isOver;

    LaterSend(Caller<?> caller, Runnable commit) {
        this.caller = caller;
        this.commit = commit;
    }

    void awaitOneMore() {
        channelsAwaited++;
    }

    void oneFewer() {
        channelsAwaited--;
        start();
    }

    /** Returns whether it has yet to wait. */
    boolean start() {
        if (channelsAwaited > 0) return true;
        if (!isOver) commit.run();
        isOver = true;
        return false;
    }

    void fail(CallFailure why) {
        if (!isOver) caller.failed(why);
        isOver = true;
    }
}
