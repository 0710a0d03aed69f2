package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import java.util.Set;

/** A commit that sends messages, and waits to begin until it has its turn at each of those channels (T2). */
final class LaterSend {
    private final Caller<?> caller;
    private final Runnable commit;
    private int channelsAwaited;
    private final Set<LaterSend> waiting;

    /** @param waiting it is in this until it has begun or failed */
    LaterSend(Caller<?> caller, Set<LaterSend> waiting, Runnable commit) {
        this.caller = caller;
        this.commit = commit;
        this.waiting = waiting;
        waiting.add(this);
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
        if (waiting.remove(this)) commit.run();
        return false;
    }

    void fail(CallFailure why) {
        if (waiting.remove(this)) caller.failed(why);
    }
}
