package io.driftwood.bench.peers;

import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.bench.CoreSet;
import io.driftwood.client.Driftwood;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.WorkloadException;
import site.ycsb.measurements.Measurements;
import site.ycsb.workloads.CoreWorkload;

/**
 * Starts one system, and runs YCSB's workloads on it. They share a JVM, which YCSB's own client would start afresh for each,
 * so that what is measured has been compiled.
 */
final class YcsbLoad {
    static final String DRIFTWOOD = "driftwood";

    private static final Duration SETTLING = Duration.ofSeconds(1);

    /** As in YCSB's own files, in which keys are chosen by Zipf's law. */
    enum Mix {
        A(0.5, 0.5, 0),
        B(0.95, 0.05, 0),
        C(1, 0, 0),
        F(0.5, 0, 0.5);

        private final double reads;
        private final double updates;
        private final double readModifyWrites;

        Mix(double reads, double updates, double readModifyWrites) {
            this.reads = reads;
            this.updates = updates;
            this.readModifyWrites = readModifyWrites;
        }
    }

    private final Properties properties = new Properties();
    private final List<DB> bindings = new ArrayList<>();
    private final Recorder latenciesNs = new Recorder(3);
    private volatile boolean running;

    /**
     * The arguments are the system, the servers' cores, the directory, the rows, the threads, the seconds of warm-up
     * and of each workload, and the most loops of Driftwood's client. It prints a line for each workload.
     */
    public static void main(String[] args) throws Exception {
        PrintStream parent = System.out;
        System.setOut(System.err);
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> {
            thrown.printStackTrace();
            System.exit(1);
        });
        YcsbLoad load = new YcsbLoad();
        load.properties.setProperty(DriftwoodBinding.LOOPS, args[7]);
        load.start(args[0], CoreSet.parse(args[1]), Path.of(args[2]), Integer.parseInt(args[4]));
        load.insert(Integer.parseInt(args[3]));
        load.measure(Mix.F, Integer.parseInt(args[5]));
        for (Mix mix : Mix.values()) parent.println(load.measure(mix, Integer.parseInt(args[6])));
        if (args[0].equals(DRIFTWOOD))
            parent.println(CollectionScans.measure(
                    Driftwood.connect(DriftwoodBinding.options(load.properties)), Integer.parseInt(args[3])));
        System.exit(0);
    }

    private void start(String system, CoreSet cores, Path directory, int threads)
            throws IOException, InterruptedException, DBException {
        if (system.equals(DRIFTWOOD)) startDriftwood(cores, directory.resolve("cluster"));
        else if (system.equals("hazelcast")) HazelcastStore.start(new PeerServers(cores, directory), List.of());
        else Peer.REDIS.start(new PeerServers(cores, directory));
        Measurements.setProperties(properties);
        while (bindings.size() < threads) {
            DB binding = switch (system) {
                case DRIFTWOOD -> new DriftwoodBinding();
                case "redis" -> new RedisBinding();
                default -> new HazelcastBinding();
            };
            binding.setProperties(properties);
            binding.init();
            bindings.add(binding);
        }
    }

    private void startDriftwood(CoreSet cores, Path directory) {
        LocalCluster.wipe(directory);
        LocalCluster cluster = LocalCluster.start(new ClusterPlan(directory, PeerServers.COUNT)
                .freePorts(17000, 17999)
                .cores(number -> cores.share(number - 1, PeerServers.COUNT), cores.size() % PeerServers.COUNT == 0));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            cluster.close();
            LocalCluster.wipe(directory);
        }));
        cluster.awaitSettled(Duration.ofMinutes(1));
        properties.setProperty(DriftwoodBinding.SEEDS, cluster.namedSeeds());
    }

    private void insert(int rows) throws WorkloadException, InterruptedException {
        properties.setProperty("recordcount", Integer.toString(rows));
        CoreWorkload workload = workload(Mix.C);
        AtomicInteger left = new AtomicInteger(rows);
        long startNs = System.nanoTime();
        List<Thread> threads = inThreads(binding -> {
            while (left.getAndDecrement() > 0)
                if (!workload.doInsert(binding, null)) throw new IllegalStateException("an insertion has failed");
        });
        for (Thread thread : threads) thread.join();
        System.err.printf("Loaded %d rows in %.1f s.%n", rows, (System.nanoTime() - startNs) / 1e9);
    }

    private String measure(Mix mix, int seconds) throws WorkloadException, InterruptedException {
        CoreWorkload workload = workload(mix);
        running = true;
        List<Thread> threads = inThreads(binding -> {
            while (running) {
                long startNs = System.nanoTime();
                workload.doTransaction(binding, null);
                latenciesNs.recordValue(System.nanoTime() - startNs);
            }
        });
        Thread.sleep(SETTLING);
        latenciesNs.reset();
        long startNs = System.nanoTime();
        Thread.sleep(Duration.ofSeconds(seconds));
        Histogram latencies = latenciesNs.getIntervalHistogram();
        double perS = latencies.getTotalCount() * 1e9 / (System.nanoTime() - startNs);
        running = false;
        for (Thread thread : threads) thread.join();
        return String.format(
                Locale.ROOT,
                "%s ops_per_s=%.0f p50_ms=%.3f p99_ms=%.3f failures=%d",
                mix,
                perS,
                latencies.getValueAtPercentile(50) / 1e6,
                latencies.getValueAtPercentile(99) / 1e6,
                YcsbBinding.FAILURES.sumThenReset());
    }

    private CoreWorkload workload(Mix mix) throws WorkloadException {
        properties.setProperty("readproportion", Double.toString(mix.reads));
        properties.setProperty("updateproportion", Double.toString(mix.updates));
        properties.setProperty("readmodifywriteproportion", Double.toString(mix.readModifyWrites));
        properties.setProperty("requestdistribution", "zipfian");
        properties.setProperty("operationcount", "0");
        CoreWorkload workload = new CoreWorkload();
        workload.init(properties);
        return workload;
    }

    private List<Thread> inThreads(Consumer<DB> work) {
        return bindings.stream()
                .map(binding -> Thread.ofPlatform().start(() -> work.accept(binding)))
                .toList();
    }
}
