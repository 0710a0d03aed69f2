package io.driftwood.raft;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.platform.Loop;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.function.Consumer;

/**
 * Gives committed entries, or a checkpoint's chunks, to a follower's state machine on the node's second core. Two thirds
 * of all applying is followers', and nobody waits for it. The machine has one owner at a time: the other thread, from
 * {@link #start} until the loop hears that it is done.
 */
final class AsyncApplier {
    private enum State {
        IDLE,
        APPLYING,
        /** Applying, and the machine is to be closed afterwards. */
        CLOSING
    }

    private final Loop loop;
    private final StateMachine machine;
    private final Reader all = new Reader();
    private final Reader entry = new Reader();
    private Writer entries = new Writer();
    private State state = State.IDLE;

    /** Set as the work ends, which the loop may hear of much later, or never if the node is stopping. */
    private volatile boolean isApplied;

    AsyncApplier(Loop loop, StateMachine machine) {
        this.loop = loop;
        this.machine = machine;
    }

    boolean isApplying() {
        return state != State.IDLE;
    }

    void add(Reader bytes) {
        entries.i32(bytes.remaining()).raw(bytes.array(), bytes.position(), bytes.remaining());
    }

    int bytes() {
        return entries.length();
    }

    /** Gives the machine what has been added, one piece at a time. */
    void start(Consumer<Reader> taker, Runnable applied) {
        check(state == State.IDLE, "a state machine is on one thread at a time");
        state = State.APPLYING;
        isApplied = false;
        loop.offload(() -> giveAll(taker), () -> {
            boolean isClosing = state == State.CLOSING;
            state = State.IDLE;
            entries = entries.length() > 1 << 20 ? new Writer() : entries.truncate(0);
            if (isClosing) machine.close();
            else applied.run();
        });
    }

    private void giveAll(Consumer<Reader> taker) {
        all.wrap(entries.array(), 0, entries.length());
        while (all.hasMore()) taker.accept(entry.slice(all, all.i32()));
        isApplied = true;
    }

    /** Freeing the machine's memory under the other thread would crash the process. */
    void closeMachine() {
        if (isApplying() && !isApplied) state = State.CLOSING;
        else machine.close();
    }
}
