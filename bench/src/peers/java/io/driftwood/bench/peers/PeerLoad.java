package io.driftwood.bench.peers;

import io.driftwood.bench.CoreSet;
import io.driftwood.bench.RateSearch;
import io.driftwood.bench.load.ProcessTime;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** One run of a peer, in a process of its own: callers that each make one replan after another. A wrong answer ends it. */
final class PeerLoad {
    /** Next to nothing survives, so a young collection takes about a millisecond. */
    static final List<String> JVM = List.of(
            "-Xms4g", "-Xmx4g", "-Xmn3g", "-XX:+AlwaysPreTouch", "-XX:+UseParallelGC", "-XX:MaxTenuringThreshold=1");

    private static final int WARM_UP_CALLERS = 256;
    private static final int FEWEST_CALLERS = 4;
    private static final Duration SETTLING = Duration.ofMillis(300);
    private static final Duration STEP = Duration.ofSeconds(4);

    private final PeerServers servers;
    private final BatchingClient client;
    private final KeyValueReplans replans;
    private final Recorder latenciesNs = new Recorder(3);
    private final LongAdder wins = new LongAdder();
    private final Semaphore stopped = new Semaphore(0);
    private volatile boolean running;

    private PeerLoad(PeerServers servers, BatchingClient client, KeyValueReplans replans) {
        this.servers = servers;
        this.client = client;
        this.replans = replans;
    }

    /**
     * The arguments are the peer, the orders, Zipf's exponent, the servers' cores and the directory. It prints a line of
     * JSON for each number of callers that it tries.
     */
    public static void main(String[] args) throws IOException, InterruptedException {
        PrintStream parent = System.out;
        System.setOut(System.err);
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> fail(thrown));
        Peer peer = Peer.valueOf(args[0]);
        PeerServers servers = new PeerServers(CoreSet.parse(args[3]), Path.of(args[4]));
        KeyValueStore store = peer.start(servers);
        BatchingClient client = new BatchingClient(store, peer.readers, peer.writers);
        KeyValueReplans replans = new KeyValueReplans(client, Integer.parseInt(args[1]), Double.parseDouble(args[2]));
        replans.load();
        PeerLoad load = new PeerLoad(servers, client, replans);
        load.measure(WARM_UP_CALLERS, peer.warmUp);
        RateSearch.highest(WARM_UP_CALLERS, FEWEST_CALLERS, callers -> {
            Throughput level = load.measure((int) Math.round(callers), STEP);
            parent.println(level.toJson());
            return level.qualifies();
        });
        if (store.size() != replans.keysAtRest())
            throw new IllegalStateException("it has " + store.size() + " keys, and not " + replans.keysAtRest());
        System.exit(0);
    }

    static void fail(Throwable thrown) {
        thrown.printStackTrace();
        System.exit(1);
    }

    private Throughput measure(int callers, Duration time) throws InterruptedException {
        running = true;
        for (int i = 0; i < callers; i++) call();
        client.flush();
        Thread.sleep(SETTLING);

        latenciesNs.reset();
        wins.reset();
        long startNs = System.nanoTime();
        double serverCpuS = -servers.cpuSeconds();
        double clientCpuS = -ProcessTime.cpuS(ProcessHandle.current());
        Thread.sleep(time);
        Histogram took = latenciesNs.getIntervalHistogram();
        long won = wins.sum();
        double elapsedS = (System.nanoTime() - startNs) / 1e9;
        serverCpuS += servers.cpuSeconds();
        clientCpuS += ProcessTime.cpuS(ProcessHandle.current());

        running = false;
        stopped.acquire(callers);
        while (replans.isDeleting()) Thread.sleep(1);
        double p99Ms = took.getValueAtPercentile(99) / 1e6;
        return new Throughput(
                callers,
                took.getTotalCount() / elapsedS,
                won / elapsedS,
                took.getValueAtPercentile(50) / 1e6,
                p99Ms,
                serverCpuS / elapsedS,
                clientCpuS / elapsedS,
                took.getTotalCount() > 0 && p99Ms <= Throughput.P99_LIMIT_MS);
    }

    private void call() {
        long startNs = System.nanoTime();
        var _ = replans.replan().whenComplete((won, thrown) -> {
            if (thrown != null) fail(thrown);
            if (won) wins.increment();
            latenciesNs.recordValue(System.nanoTime() - startNs);
            if (running) call();
            else stopped.release();
        });
    }
}
