package io.driftwood.raft;

import io.driftwood.platform.Loop;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.function.Consumer;

/**
 * Committed entries, or a checkpoint's chunks, that a follower's state machine takes in aside, on the node's second core. Two thirds of all applying
 * is followers', and nobody waits for it. The machine has one owner at a time: the errand, from {@link #start} until
 * the loop hears that it is over.
 */
final class AsyncApplier {
    private final Loop loop;
    private final StateMachine machine;
    private final Reader all = new Reader();
    private final Reader entry = new Reader();
    private Writer entries = new Writer();
    private boolean isAway;
    private boolean closeWhenBack;

    /** Set as the work ends, which the loop may hear of much later, or never if the node is stopping. */
    private volatile boolean isApplied;

    AsyncApplier(Loop loop, StateMachine machine) {
        this.loop = loop;
        this.machine = machine;
    }

    boolean isAway() {
        return isAway;
    }

    void add(Reader bytes) {
        entries.i32(bytes.remaining()).raw(bytes.array(), bytes.position(), bytes.remaining());
    }

    int bytes() {
        return entries.length();
    }

    /** Gives the machine what has been added, one piece at a time. */
    void start(Consumer<Reader> taker, Runnable applied) {
        isAway = true;
        isApplied = false;
        loop.offload(() -> giveAll(taker), () -> {
            isAway = false;
            entries = entries.length() > 1 << 20 ? new Writer() : entries.truncate(0);
            if (closeWhenBack) machine.close();
            else applied.run();
        });
    }

    private void giveAll(Consumer<Reader> taker) {
        all.wrap(entries.array(), 0, entries.length());
        while (all.hasMore()) taker.accept(entry.slice(all, all.i32()));
        isApplied = true;
    }

    /** Freeing the machine's memory under a running errand would crash the process. */
    void closeMachine() {
        if (isAway && !isApplied) closeWhenBack = true;
        else machine.close();
    }
}
