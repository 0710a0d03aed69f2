package io.driftwood.torture;

import io.driftwood.torture.check.GarbageCheck;
import io.driftwood.torture.check.Promise;
import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.Map;
import java.util.Optional;

/** Compares what every member stores with what is reachable, once the cluster is at rest. Nobody asks for a cycle. */
record ObjectCountAudit(StatusPoller poller, Recorder recorder, long patienceMs) {
    /** For followers to apply the last sweep, and for their heartbeats to tell of it. */
    private static final int LAG_MS = 2_000;

    /** It ends as soon as the counts match, and otherwise three complete cycles from now. */
    void check(Map<Integer, Long> reachable) {
        long before =
                poller.await(_ -> true, patienceMs).orElseGet(poller::last).fullCycles();
        Optional<ClusterStatus> status = poller.await(
                seen -> StatusPoller.isWhole(seen)
                        && (matches(seen, reachable) || seen.fullCycles() >= before + GarbageCheck.CYCLES),
                patienceMs);
        if (status.isEmpty()) {
            ClusterStatus last = poller.last();
            recorder.begin(LoadNames.WATCH, "broken", Promise.PROMPT.name())
                    .note("at rest, %d cycles were completed in %d s; phase %s; problems %s"
                            .formatted(
                                    last.fullCycles() - before,
                                    patienceMs / 1000,
                                    last.cycle().phase(),
                                    last.problems()))
                    .done(0);
            return;
        }
        ClusterStatus settled = poller.await(seen -> StatusPoller.isWhole(seen) && matches(seen, reachable), LAG_MS)
                .orElseGet(poller::last);
        if (!matches(settled, reachable) && !StatusPoller.isWhole(settled)) {
            check(reachable); // somebody else's fault has struck meanwhile, so these figures are old
            return;
        }
        for (ClusterStatus.Group shard : settled.shards()) {
            for (ClusterStatus.Member member : shard.members()) {
                recorder.begin(LoadNames.WATCH, "count", "shard " + shard.id() + " on node " + member.node())
                        .value(settled.fullCycles() - before)
                        .expect(reachable.getOrDefault(shard.id(), 0L))
                        .done(member.stats().objects());
            }
        }
    }

    private static boolean matches(ClusterStatus status, Map<Integer, Long> reachable) {
        return status.shards().stream()
                .allMatch(shard -> shard.members().stream()
                        .allMatch(member -> member.stats().objects() == reachable.getOrDefault(shard.id(), 0L)));
    }
}
