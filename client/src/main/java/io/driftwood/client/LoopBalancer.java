package io.driftwood.client;

import io.driftwood.client.internal.threads.LoopDemand;
import io.driftwood.platform.PacketPrice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;

/** Has as many of a program's loops take new scopes as its load needs, and evens out their shares. It runs on the first. */
final class LoopBalancer {
    /** By how much of their time two loops may differ in being busy, before scopes are moved from one to the other. */
    private static final double UNEVEN = 0.1;

    private final Engine first;
    private final Options options;
    private final IntConsumer startUpTo;
    private final IntToLongFunction busyNs;
    private final LoopDemand demand;
    private final long[] busyNsAtReview;
    private long reviewedNs;

    /**
     * @param startUpTo starts loops until the program has so many, if it can
     * @param busyNs how long all the turns of the loop with this index have taken
     */
    LoopBalancer(Engine first, Options options, IntConsumer startUpTo, IntToLongFunction busyNs) {
        this.first = first;
        this.options = options;
        this.startUpTo = startUpTo;
        this.busyNs = busyNs;
        demand = new LoopDemand(options.leastLoops, options.mostLoops);
        busyNsAtReview = new long[Options.MAX_LOOPS];
    }

    /** Once the program has joined. */
    void start() {
        use(options.leastLoops);
        if (options.mostLoops > 1) reviewLater();
    }

    private void reviewLater() {
        reviewedNs = first.loop.nanoTime();
        first.loop.schedule(LoopDemand.PERIOD_NS, this::review);
    }

    private void review() {
        if (!first.program.isRunning()) return;
        double periodNs = (double) (first.loop.nanoTime() - reviewedNs);
        List<Double> busy = new ArrayList<>();
        for (int loop = 0; loop < first.all.members().size(); loop++) {
            long before = busyNsAtReview[loop];
            busyNsAtReview[loop] = busyNs.applyAsLong(loop);
            if (loop < first.all.onDuty()) busy.add((busyNsAtReview[loop] - before) / periodNs);
        }
        // Equal shares are not equal loads. The first has the channels too, and a long-lived scope stays where it is.
        double most = Collections.max(busy);
        double least = Collections.min(busy);
        if (most - least > UNEVEN) first.all.moveShift(busy.indexOf(most), busy.indexOf(least));
        boolean areScarce = first.program.router.packetPrice() == PacketPrice.SCARCE;
        use(demand.review(busy.size(), busy.stream().mapToDouble(share -> share).sum(), areScarce));
        reviewLater();
    }

    private void use(int count) {
        if (!first.program.isRunning()) return;
        startUpTo.accept(count);
        first.all.putOnDuty(count);
    }
}
