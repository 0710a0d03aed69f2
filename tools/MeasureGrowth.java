import io.driftwood.admin.StatusText;
import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.wire.ClusterStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Fills three nodes to 82%, adds three, and prints the latency of 2,000 writes a second to the old shards: before, while the
 * new processes start, while members move, and afterwards. Run it with {@code ./driftwood run tools/MeasureGrowth.java}.
 */
class MeasureGrowth {
    private static final long MEMORY = 160 << 20;
    private static final long GAP_NS = 500_000;
    private static final long STEADY_MS = 8000;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final AtomicInteger failures = new AtomicInteger();
    private static volatile ConcurrentLinkedQueue<Long> latenciesNs = new ConcurrentLinkedQueue<>();
    private static volatile boolean running = true;

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createTempDirectory("growth");
        try (LocalCluster cluster = LocalCluster.start(
                        new ClusterPlan(directory, 3).freePorts(19_000, 19_999).memory(MEMORY));
                Driftwood heap = Driftwood.connect(cluster.options());
                Scope scope = heap.scope()) {
            Draft ballast = Draft.of().bytes(new byte[64_000]);
            List<Ref> counters = new ArrayList<>();
            for (int shard = 1; shard <= 3; shard++)
                counters.add(scope.allocate(Place.onShard(shard), Draft.of().longs(0)));
            for (int i = 0; i < 0.82 * MEMORY / 65_536; i++) scope.allocate(Place.onShard(1 + i % 3), ballast);
            Thread load = Thread.ofPlatform().start(() -> write(scope, counters));
            phase("warming up", () -> sleep(STEADY_MS));
            phase("before", () -> sleep(STEADY_MS));
            phase("starting", () -> {
                for (int i = 0; i < 3; i++) cluster.addNode();
                cluster.await("grow", PATIENCE, status -> status.shards().size() >= 6);
            });
            phase("moving", () -> cluster.await("spread", PATIENCE, MeasureGrowth::hasSpread));
            phase("after", () -> sleep(STEADY_MS));
            running = false;
            load.join();
            System.out.print(StatusText.of(cluster.status()));
        } finally {
            LocalCluster.delete(directory);
        }
    }

    private static boolean hasSpread(ClusterStatus status) {
        StatusText.summary(status).lines().filter(line -> line.startsWith("Rebalancing")).forEach(System.out::println);
        return status.settled();
    }

    /** Each write is timed from when it was due, so a stall counts for all that it holds up. */
    private static void write(Scope scope, List<Ref> counters) {
        long startNs = System.nanoTime();
        for (int i = 0; running; i++) {
            long dueNs = startNs + i * GAP_NS;
            LockSupport.parkNanos(dueNs - System.nanoTime());
            scope.async().getAndAdd(counters.get(i % 3), 0, 1).whenComplete((_, failure) -> {
                if (failure != null) failures.incrementAndGet();
                latenciesNs.add(System.nanoTime() - dueNs);
            });
        }
    }

    private static void phase(String name, Runnable work) {
        latenciesNs = new ConcurrentLinkedQueue<>();
        work.run();
        long[] ns = latenciesNs.stream().mapToLong(Long::longValue).sorted().toArray();
        System.out.printf(
                "%s: %d writes, %d failed, p50 %.1f ms, p99 %.1f ms, longest %.1f ms%n",
                name,
                ns.length,
                failures.getAndSet(0),
                ns[ns.length / 2] / 1e6,
                ns[ns.length * 99 / 100] / 1e6,
                ns[ns.length - 1] / 1e6);
    }

    private static void sleep(long ms) {
        for (long endNs = System.nanoTime() + ms * 1_000_000; System.nanoTime() < endNs; )
            LockSupport.parkNanos(endNs - System.nanoTime());
    }
}
