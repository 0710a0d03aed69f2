package io.driftwood.bench.planning;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.bench.load.ProcessTime;
import io.driftwood.bench.load.Tally;
import io.driftwood.bench.planning.PlanningStore.Ending;
import io.driftwood.bench.planning.PlanningStore.Verdict;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** How some calls ended, and what the store and this process used from the tally's making until its figures are taken. */
final class CallTally {
    private final PlanningStore store;
    private final AtomicLongArray verdicts = new AtomicLongArray(Verdict.values().length);
    private final LongAdder attempts = new LongAdder();
    private final Histogram timesUs = new ConcurrentHistogram(3);
    private final long beganNs = System.nanoTime();
    private final double clientCpuS = ProcessTime.cpuS(ProcessHandle.current());
    private final double serverCpuS;
    private final long requests;

    CallTally(PlanningStore store) {
        this.store = store;
        serverCpuS = store.serverCpuS();
        requests = store.requests();
    }

    void add(Ending ending, long tookNs) {
        verdicts.incrementAndGet(ending.verdict().ordinal());
        attempts.add(ending.attempts());
        timesUs.recordValue(ending.verdict() == Verdict.MISSED ? (long) (Tally.MISS_MS * 1000) : tookNs / 1000);
    }

    long count(Verdict verdict) {
        return verdicts.get(verdict.ordinal());
    }

    long calls() {
        return count(Verdict.COMMITTED) + count(Verdict.DECLINED) + count(Verdict.MISSED);
    }

    long attempts() {
        return attempts.sum();
    }

    /** Requests and attempts include those of the calls that did not commit. */
    ObjectNode figures() {
        double seconds = (System.nanoTime() - beganNs) / 1e9;
        long commits = count(Verdict.COMMITTED);
        Histogram times = timesUs.copy();
        return JsonNodeFactory.instance
                .objectNode()
                .put("commits_per_s", Math.round(commits / seconds))
                .put("requests_per_commit", ratio(store.requests() - requests, commits))
                .put("attempts_per_commit", ratio(attempts(), commits))
                .put("p50_ms", ratio(times.getValueAtPercentile(50), 1000))
                .put("p99_ms", ratio(times.getValueAtPercentile(99), 1000))
                .put("declined", count(Verdict.DECLINED))
                .put("missed", count(Verdict.MISSED))
                .put("server_cores_busy", rounded((store.serverCpuS() - serverCpuS) / seconds))
                .put("client_cores_busy", rounded((ProcessTime.cpuS(ProcessHandle.current()) - clientCpuS) / seconds));
    }

    /** It is not a number if there is nothing to divide by. */
    static double ratio(long amount, long by) {
        return by == 0 ? Double.NaN : rounded((double) amount / by);
    }

    private static double rounded(double number) {
        return Math.round(number * 100) / 100.0;
    }
}
