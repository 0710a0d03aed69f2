package io.driftwood.torture.fault;

import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.Flood;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.concurrent.CompletableFuture;

/**
 * Beside the usual loads, one program offers twice what the nodes can do. It is not written down as a fault, so it excuses
 * nothing: no late call, and no expiry.
 */
public record OverloadScenario(StatusPoller poller, Recorder recorder, ClusterAccess access) {
    private static final int LIMIT_MS = 3_000;
    private static final int USUAL_MS = 5_000;

    /** Longer than the programs' leases. */
    private static final int SURGE_S = 20;

    private static final int RECOVERY_MS = 5_000;
    private static final double USUAL_PART = 0.5;

    public void perform() {
        try (Flood flood = new Flood(access, recorder)) {
            flood.findLimit(LIMIT_MS); // while the JVMs compile
            double limitPerS = flood.findLimit(LIMIT_MS);
            offerUsual(flood, limitPerS, "before-overload");
            surge(flood, limitPerS);
            flood.offer(USUAL_PART * limitPerS, RECOVERY_MS);
            offerUsual(flood, limitPerS, "after-overload");
            flood.audit();
        }
    }

    private void offerUsual(Flood flood, double limitPerS, String name) {
        Recorder.Entry spell = recorder.begin(LoadNames.WATCH, name, "");
        flood.offer(USUAL_PART * limitPerS, USUAL_MS);
        spell.done(0);
    }

    private void surge(Flood flood, double limitPerS) {
        long termsBefore = terms();
        Recorder.Entry surge = recorder.begin(LoadNames.WATCH, "overload", "").expect((long) limitPerS);
        var watch = new CycleWatch(poller, recorder.clock());
        var offering = CompletableFuture.runAsync(
                () -> offerTwice(flood, limitPerS),
                task -> Thread.ofPlatform().daemon().start(task));
        for (; !offering.isDone(); Clock.sleepMs(40)) watch.look();
        offering.join();
        surge.value(terms() - termsBefore).note(watch.cycles() + " cycles").done(watch.longestGapUs());
    }

    /** A shared machine's speed changes, so it keeps to twice what is being done, if that is more than the limit was. */
    private static void offerTwice(Flood flood, double limitPerS) {
        double donePerS = 0;
        for (int second = 0; second < SURGE_S; second++)
            donePerS = flood.offer(2 * Math.max(limitPerS, donePerS), 1000);
    }

    private long terms() {
        return StatusPoller.groups(poller.last())
                .mapToLong(ClusterStatus.Group::term)
                .sum();
    }
}
