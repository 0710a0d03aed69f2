package io.driftwood.gc;

import io.driftwood.heap.HeapGate;
import io.driftwood.heap.ScanBatch;
import io.driftwood.platform.Loop;
import java.util.function.BooleanSupplier;

/** G15: a {@link Wavefront} on the loop's second thread, which copies and follows its edges, takes its shades and picks its next batch. */
final class Loan implements BooleanSupplier, Runnable {
    /** It waits so many steps in a row for the heap, which is some hundreds of microseconds if the thread has nothing else to do. */
    private static final int MAX_WAITS = 8192;

    /** However large its batch, a loan holds no more edges than this, since the next waits until the loop has handed on the remote ones. */
    private static final int MAX_EDGES = 5 << 15;

    /** What the wavefront took before it was lent. */
    final long residentBytes;

    private final Wavefront front;
    private final Loop loop;
    private final int stepWork;
    private final int batchObjects;
    private final boolean isInWide;
    private final HeapGate gate;
    /** How many more objects and edges it may copy. */
    private int workLeft;

    private int waits;

    /** The other thread's time. */
    long spentNs;

    /** Only the loop uses this. */
    private boolean isBack;

    Loan(Wavefront front, HeapGate gate, Loop loop, int stepWork, int batchObjects, int work, boolean isInWide) {
        this.gate = gate;
        this.workLeft = work;
        this.residentBytes = front.sizeBytes();
        this.front = front;
        this.loop = loop;
        this.stepWork = stepWork;
        this.batchObjects = batchObjects;
        this.isInWide = isInWide;
    }

    void start() {
        loop.offloadSteps(this, this);
    }

    boolean isBack() {
        return isBack;
    }

    /** Whether it has given up waiting for the heap. Only once it is back. */
    boolean wasShutOut() {
        return waits == MAX_WAITS;
    }

    @Override
    public boolean getAsBoolean() {
        long startNs = loop.nanoTime();
        boolean more = step();
        spentNs += loop.nanoTime() - startNs;
        return more;
    }

    private boolean step() {
        // Copying comes first, so that there is something else to do while the loop changes the heap.
        boolean hasRoom = workLeft > 0 && front.edgeCount + front.remoteCount < MAX_EDGES;
        boolean copies = hasRoom && front.copied < front.narrow && !wasShutOut();
        if (copies && copy()) return true;
        if (front.edgeCount > 0) {
            front.follow(stepWork, null);
            return true;
        }
        if (front.takeShades(stepWork) > 0) return true;
        if (copies) {
            waits++;
            return true;
        }
        front.endFollowing(isInWide);
        if (front.followed == front.picked) front.pick(batchObjects);
        return false;
    }

    private boolean copy() {
        int work = gate.seemsOpen() ? front.copy(Math.min(Tracer.FETCH, stepWork)) : ScanBatch.SHUT_OUT;
        if (work == ScanBatch.SHUT_OUT) return false;
        workLeft -= work;
        waits = 0;
        return true;
    }

    /** It only takes note, so a loan that outlasts its term or cycle comes back to nobody. */
    @Override
    public void run() {
        isBack = true;
    }
}
