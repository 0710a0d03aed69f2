package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.Locale;

/** What the heap alone costs under {@link Churn}. It is a measurement, not a test: journal/runs.md says how to run it. */
final class HeapCost {
    private static final int ORDERS = 750_000;
    private static final int REPLANS_IN_A_TURN = 10;
    private static final int WARM_UP_CYCLES = 6;
    private static final int CYCLES = 12;

    private enum Work {
        FILL,
        READ,
        SWEEP,
        SWEEP_IN_CHECKPOINT,
        CHECKPOINT
    }

    private final Churn churn = new Churn(ORDERS, 64);
    private final Heap heap = churn.heap;
    private final long[] spentNs = new long[Work.values().length];
    private final long[] objects = new long[spentNs.length];
    private final int[] orders = new int[REPLANS_IN_A_TURN];
    private final long[] refs = new long[Churn.PARTS * REPLANS_IN_A_TURN];
    private final FetchBatch batch = new FetchBatch(heap);
    private final Writer out = new Writer();
    private long sinceNs;

    public static void main(String[] arguments) {
        new HeapCost().run();
    }

    private void run() {
        for (int cycle = 0; cycle < WARM_UP_CYCLES; cycle++) cycle(cycle % 2 == 0);
        Arrays.fill(spentNs, 0);
        Arrays.fill(objects, 0);
        for (int cycle = 0; cycle < CYCLES; cycle++) cycle(cycle % 2 == 0);
        churn.audit();
        for (Work work : Work.values()) {
            double ns = (double) spentNs[work.ordinal()] / (double) objects[work.ordinal()];
            System.out.printf(Locale.ROOT, "%s %.2f ns an object%n", work, ns);
        }
        System.out.printf(Locale.ROOT, "%.1f bytes an object%n", (double) heap.residentBytes() / heap.objects());
    }

    private void cycle(boolean hasCheckpoint) {
        churn.mark();
        int before = heap.objects();
        HeapSnapshot snapshot = heap.beginSnapshot();
        if (!hasCheckpoint) snapshot.abandon();
        sinceNs = System.nanoTime();
        churn.sweep();
        count(hasCheckpoint ? Work.SWEEP_IN_CHECKPOINT : Work.SWEEP, before - heap.objects());
        if (hasCheckpoint) {
            for (boolean more = true; more; ) more = snapshot.write(out.truncate(0), 64 << 10);
            count(Work.CHECKPOINT, before);
        }
        while (!churn.isCycleDue()) turn();
    }

    private void turn() {
        for (int i = 0; i < orders.length; i++) {
            orders[i] = churn.nextOrder();
            System.arraycopy(churn.parts, Churn.PARTS * orders[i], refs, Churn.PARTS * i, Churn.PARTS);
        }

        sinceNs = System.nanoTime();
        for (long ref : refs) batch.add(ref, 0);
        batch.fetch();
        for (long ref : refs) {
            check(heap.contains(ref), "plans are whole");
            heap.copyImage(Refs.slot(ref), out.truncate(0));
        }
        count(Work.READ, refs.length);
        for (int order : orders) churn.replan(order);
        if (heap.wantsCompaction()) heap.compact();
        count(Work.FILL, refs.length);
    }

    private void count(Work work, int count) {
        long nowNs = System.nanoTime();
        spentNs[work.ordinal()] += nowNs - sinceNs;
        objects[work.ordinal()] += count;
        sinceNs = nowNs;
    }
}
