package io.driftwood.bench.peers;

import io.driftwood.bench.CoreSet;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** One run of a peer, in a process of its own: virtual threads that each make one replan after another. */
final class PeerLoad {
    static final List<String> JVM = List.of("-Xms3g", "-Xmx3g", "-XX:+AlwaysPreTouch", "-XX:+UseZGC");

    private static final int WARM_UP_CALLERS = 128;
    private static final Duration SETTLING = Duration.ofMillis(500);

    /** It tries no more callers once p99 is this many times the limit. */
    private static final double HOPELESS = 1.5;

    private final PeerServers servers;
    private final KeyValueReplans replans;
    private final Recorder latenciesNs = new Recorder(3);
    private final LongAdder wins = new LongAdder();
    private volatile boolean running;

    private PeerLoad(PeerServers servers, KeyValueReplans replans) {
        this.servers = servers;
        this.replans = replans;
    }

    /**
     * The arguments are the peer, the orders, the servers' cores and the directory. It prints a line of JSON for each
     * number of callers.
     */
    public static void main(String[] args) throws IOException, InterruptedException {
        PrintStream parent = System.out;
        System.setOut(System.err);
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> {
            thrown.printStackTrace();
            System.exit(1);
        });
        Peer peer = Peer.valueOf(args[0]);
        PeerServers servers = new PeerServers(CoreSet.parse(args[2]), Path.of(args[3]));
        KeyValueReplans replans = new KeyValueReplans(peer.start(servers), Integer.parseInt(args[1]));
        replans.load();
        PeerLoad load = new PeerLoad(servers, replans);
        load.measure(WARM_UP_CALLERS, peer.warmUpS);
        for (int callers : peer.callers()) {
            Throughput level = load.measure(callers, peer.secondsEach);
            parent.println(level.toJson());
            if (level.p99Ms() > HOPELESS * Throughput.P99_LIMIT_MS) break;
        }
        System.exit(0);
    }

    private Throughput measure(int callers, int seconds) throws InterruptedException {
        running = true;
        List<Thread> threads = new ArrayList<>();
        for (int i = 0; i < callers; i++) threads.add(Thread.startVirtualThread(this::call));
        Thread.sleep(SETTLING);

        latenciesNs.reset();
        wins.reset();
        long startNs = System.nanoTime();
        double serverCpuS = -servers.cpuSeconds();
        double clientCpuS = -PeerServers.cpuSeconds(ProcessHandle.current());
        Thread.sleep(Duration.ofSeconds(seconds));
        Histogram took = latenciesNs.getIntervalHistogram();
        long won = wins.sum();
        double elapsedS = (System.nanoTime() - startNs) / 1e9;
        serverCpuS += servers.cpuSeconds();
        clientCpuS += PeerServers.cpuSeconds(ProcessHandle.current());

        running = false;
        for (Thread thread : threads) thread.join();
        double p99Ms = took.getValueAtPercentile(99) / 1e6;
        return new Throughput(
                callers,
                took.getTotalCount() / elapsedS,
                won / elapsedS,
                took.getValueAtPercentile(50) / 1e6,
                p99Ms,
                serverCpuS / elapsedS,
                clientCpuS / elapsedS,
                p99Ms <= Throughput.P99_LIMIT_MS);
    }

    private void call() {
        while (running) {
            long startNs = System.nanoTime();
            if (replans.replan()) wins.increment();
            latenciesNs.recordValue(System.nanoTime() - startNs);
        }
    }
}
