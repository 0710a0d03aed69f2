package io.driftwood.gc;

import io.driftwood.platform.Loop;
import java.util.function.BooleanSupplier;

/** G15: a {@link Wavefront} on the loop's second thread, which follows its edges, takes its shades and picks its next batch. */
final class Loan implements BooleanSupplier, Runnable {
    /** What the wavefront took before it was lent. */
    final long residentBytes;

    private final Wavefront front;
    private final Loop loop;
    private final int stepWork;
    private final int batchObjects;
    private final boolean isInWide;

    /** The other thread's time. */
    long spentNs;

    /** Only the loop uses this. */
    private boolean isBack;

    Loan(Wavefront front, Loop loop, int stepWork, int batchObjects, boolean isInWide) {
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

    @Override
    public boolean getAsBoolean() {
        long startNs = loop.nanoTime();
        boolean more = step();
        spentNs += loop.nanoTime() - startNs;
        return more;
    }

    private boolean step() {
        if (front.edgeCount > 0) {
            front.follow(stepWork, null);
            return true;
        }
        if (front.takeShades(stepWork) > 0) return true;
        front.endFollowing(isInWide);
        if (front.followed == front.picked) front.pick(batchObjects);
        return false;
    }

    /** It only takes note, so a loan that outlasts its term or cycle comes back to nobody. */
    @Override
    public void run() {
        isBack = true;
    }
}
