package io.driftwood.raft;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.platform.Loop;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.storage.Packed;
import io.driftwood.storage.Packer;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Gives committed entries, or a checkpoint's chunks, to a follower's state machine on the node's second core. Two thirds
 * of all applying is followers', and nobody waits for it. The machine has one owner at a time: the other thread, from
 * {@link #start} until the loop hears that it is done.
 */
final class AsyncApplier {
    private enum State {
        IDLE,
        APPLYING,
        /** Between two slices, with the machine back on the loop, until {@link #resume}. */
        WAITING,
        /** Applying, and the machine is to be closed afterwards. */
        CLOSING,
        CLOSED
    }

    /** As {@link StateMachine#applyUntil}. */
    interface Taker {
        boolean take(Reader piece, long deadlineNs);
    }

    /** M4. The thread is shared with the leaders' marks, and another group's follower can't take over until it has had its turn. */
    private static final long STEP_NS = 1_000_000;

    /** The machine then goes back to the loop. Were that after each step, a loop with long turns would starve its followers. */
    private static final long SLICE_NS = 20 * STEP_NS;

    private static final int MAX_IDLE_BYTES = 1 << 20;

    private final Loop loop;
    private final StateMachine machine;
    private final BooleanSupplier mustWait;
    private final EntryCache cache;

    /** The other thread reads recent entries where they lie, in the cache. */
    private final EntryCache.Loan loan;

    /** The first {@link #count} are in use. */
    private final List<Packed> pieces = new ArrayList<>();

    private final Packer packer = new Packer();
    private final BooleanSupplier giveStep = this::giveStep;
    private final Runnable sliceEnded = this::sliceEnded;
    private Taker taker = (_, _) -> true;
    private Runnable afterwards = () -> {};
    private Runnable applied = () -> {};
    private Writer copies = new Writer();
    private int count;
    private int taken;
    private long sliceEndsNs;
    private long tookNs;
    private State state = State.IDLE;

    /** Set as a slice ends, which the loop may hear of much later, or never if the node is stopping. */
    private volatile boolean isSliceOver;

    /** The other thread takes no more steps, since the machine may have a successor by then. */
    private volatile boolean isAbandoned;

    AsyncApplier(Loop loop, EntryCache cache, StateMachine machine, BooleanSupplier mustWait) {
        this.cache = cache;
        loan = cache.newLoan();
        this.mustWait = mustWait;
        this.loop = loop;
        this.machine = machine;
    }

    boolean isApplying() {
        return state != State.IDLE;
    }

    boolean isWaiting() {
        return state == State.WAITING;
    }

    void resume() {
        if (!isWaiting() || mustWait.getAsBoolean()) return;
        state = State.APPLYING;
        offloadSlice();
    }

    /** @param position where in the cache the piece is, if that is where it is from */
    void add(Packed piece, long position) {
        if (count == pieces.size()) pieces.add(new Packed());
        Packed added = pieces.get(count++).wrap(piece);
        if (cache.isRecent(position)) loan.keep(position);
        else copy(added);
    }

    /** If the buffer grows, earlier copies stay good in the array that they have. */
    private void copy(Packed piece) {
        int at = copies.length();
        copies.raw(piece.array(), piece.offset(), piece.storedBytes());
        piece.wrap(copies.array(), at, piece.storedBytes(), piece.unpackedBytes());
    }

    int copiedBytes() {
        return copies.length();
    }

    /**
     * Gives the machine what has been added, one piece at a time.
     *
     * @param afterwards runs on the other thread, after the last piece
     * @param applied runs on the loop, after that
     */
    void start(Taker taker, Runnable afterwards, Runnable applied) {
        check(state == State.IDLE, "a state machine is on one thread at a time");
        state = State.APPLYING;
        taken = 0;
        tookNs = 0;
        this.taker = taker;
        this.afterwards = afterwards;
        this.applied = applied;
        offloadSlice();
    }

    /** How long the machine took over the latest pieces, not counting its waits for the thread. */
    long tookNs() {
        return tookNs;
    }

    private void offloadSlice() {
        isSliceOver = false;
        sliceEndsNs = loop.nanoTime() + SLICE_NS;
        loop.offloadSteps(giveStep, sliceEnded);
    }

    private void sliceEnded() {
        if (state == State.CLOSING) {
            loan.end();
            machine.close();
        } else if (state == State.APPLYING && taken < count) {
            // The rest may take long, and the node's other groups need the cache.
            for (Packed rest : pieces.subList(taken, count)) if (rest.array() == cache.array()) copy(rest);
            loan.end();
            state = State.WAITING;
            resume();
        } else if (state == State.APPLYING) {
            state = State.IDLE;
            loan.end();
            while (count > 0) pieces.get(--count).plain(cache.array(), 0, 0);
            copies.reset(MAX_IDLE_BYTES);
            applied.run();
        }
    }

    private boolean giveStep() {
        if (isAbandoned) return false;
        long startNs = loop.nanoTime();
        long deadlineNs = startNs + STEP_NS;
        while (taken < count && taker.take(packer.unpack(pieces.get(taken)), deadlineNs)) taken++;
        tookNs += loop.nanoTime() - startNs;
        if (taken == count) afterwards.run();
        else if (loop.nanoTime() - sliceEndsNs < 0) return true;
        isSliceOver = true;
        return false;
    }

    /** Freeing the machine's memory under the other thread would crash the process. */
    void closeMachine() {
        isAbandoned = true;
        state = isApplying() && !isSliceOver ? State.CLOSING : State.CLOSED;
        if (state == State.CLOSING) return;
        loan.end();
        machine.close();
    }
}
