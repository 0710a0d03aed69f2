package io.driftwood.client.internal.roots;

import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.wire.Refs;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * T6: how a loop lets go of a scope whose handles have been used on the program's other loops. Nothing is done for each reference
 * that crosses, so a handle that every thread shares costs no more than one of a scope's own.
 *
 * <ol>
 *   <li>Before a thread posts work with a handle to another loop, it marks the handle's root set as lent to that loop.
 *   <li>When the scope closes, its own loop posts to each borrower. That comes after all the work that was posted while the scope was
 *       open, so by then the borrower holds what it needs. It refuses any later work with those handles.
 *   <li>The last borrower posts the set back.
 *   <li>If any loop has been asked for a report, this one takes its own instant first (G2). A borrower may have taken a reference after
 *       its instant, and then only this set can tell the mark of it.
 *   <li>It exports every reference in the set (L2). A shard lends to one loop's session, and would not know that another has it.
 *   <li>It releases the set.
 * </ol>
 */
final class LentSets {
    private static final int SLICE = 2048;
    /** A slice grows with what the turn has brought, so that a busy loop keeps up. */
    private static final int WORK_PER_SET = 64;

    private final ProgramLoop loop;
    private final IntFunction<ProgramLoop> loops;
    private final Consumer<RootSet> release;
    private final RootUpdates updates;
    private final ArrayDeque<RootSet> returned = new ArrayDeque<>();
    /** How many references of the first of those have been exported. */
    private int exported;

    LentSets(ProgramLoop loop, IntFunction<ProgramLoop> loops, Consumer<RootSet> release, RootUpdates updates) {
        this.loop = loop;
        this.loops = loops;
        this.release = release;
        this.updates = updates;
    }

    /** Steps 2 and 3. A set that was never lent is released at once. */
    void close(RootSet rootSet) {
        if (rootSet.isClosing()) return;
        int borrowers = rootSet.beginClosing();
        if (borrowers == 0) release.accept(rootSet);
        for (int rest = borrowers; rest != 0; rest &= rest - 1) {
            int borrower = Integer.numberOfTrailingZeros(rest);
            loops.apply(borrower).post(() -> {
                if (rootSet.giveBack(borrower)) loop.post(() -> returned.add(rootSet));
            });
        }
    }

    /** A slice of steps 5 and 6. The caller has just done step 4. True if more remains. */
    boolean releaseSome() {
        long left = SLICE + (long) WORK_PER_SET * returned.size();
        for (RootSet rootSet = returned.peek(); rootSet != null; rootSet = returned.peek()) {
            for (; exported < rootSet.size(); exported++) {
                if (--left < 0) return true;
                long ref = rootSet.get(exported);
                if (ref != Refs.NULL) updates.export(ref);
            }
            exported = 0;
            release.accept(returned.remove());
        }
        return false;
    }
}
