import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.admin.local.LocalViewServer;
import io.driftwood.bench.planning.PlanningData;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.HeapView;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Options;
import io.driftwood.client.collections.Restoration;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.Retry;
import io.driftwood.freight.service.CustomerOrder;
import io.driftwood.freight.service.PlanningService;
import io.driftwood.freight.service.Reservation;
import io.driftwood.freight.service.Voyage;
import io.driftwood.server.disk.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times views beside the plain bench, on four nodes. The view server and the readers have the cores that this program is started on.
 *
 * <pre>
 * taskset -c 16-23 ./driftwood run bench/ViewsBench.java NODE_CORES PLANNER_CORES RATE SECONDS JOB DIRECTORY VIEWS_DIRECTORY
 * </pre>
 *
 * <ul>
 *   <li>{@code none}: the bench alone, with an idle view server.
 *   <li>{@code one}: one view is taken, and all of the bench's orders are scanned in it.
 *   <li>{@code jobs}: the planning service runs too. Views are taken and added up until the bench ends, and a node is killed during
 *       the second. The first and the last are compared, and keys are then restored from the first.
 * </ul>
 */
public class ViewsBench {
    static final int NODES = 4;
    static final int WARM_UP_S = 15;
    static final int ORDERS = 200_000;
    static final int VOYAGES = 2000;

    /** What is left of the bench for the comparison and the restore, and for a view that has just been begun. */
    static final long RESTORE_NS = 20_000_000_000L;

    /** Where the server writes a view until it is whole. */
    static Path copy;

    public static void main(String[] arguments) throws Exception {
        String[] cores = arguments[0].split("-");
        int first = Integer.parseInt(cores[0]);
        int each = (Integer.parseInt(cores[1]) + 1 - first) / NODES;
        Path home = Files.createTempDirectory(Files.createDirectories(Path.of(arguments[5])), "views-");
        ClusterPlan plan = new ClusterPlan(home, NODES).freePorts(17_000, 17_999).memory(4L << 30).cores(
                node -> IntStream.range(0, each).mapToObj(i -> "" + (first + (node - 1) * each + i)).collect(Collectors.joining(",")),
                true);
        LocalViewServer server = new LocalViewServer(home);
        Path data = Files.createTempDirectory(Files.createDirectories(Path.of(arguments[6])), "views-");
        copy = data.resolve("next-view");
        Runtime.getRuntime().addShutdownHook(new Thread(server::kill));
        Process bench = null;
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            Files.createDirectories(server.data().getParent());
            Files.createSymbolicLink(server.data(), data);
            String address = server.start(plan.basePort() + 2 * NODES, "--every=never", "--gap=0s", "--keep=30s");
            HeapViews views = HeapViews.at(Options.seeds(address).deadline(Duration.ofSeconds(30)));
            Driftwood heap = arguments[4].equals("jobs") ? Driftwood.connect(cluster.options()) : null;
            PlanningService service = heap == null ? null : load(heap);
            bench = new ProcessBuilder(
                            "./driftwood", "bench", "--plain", "--seeds", String.join(",", cluster.seeds()),
                            "--planner-cores", arguments[1], "--rate", arguments[2], "--seconds", arguments[3],
                            "--warm-up", "" + WARM_UP_S, "--dir", home.resolve("bench").toString())
                    .redirectErrorStream(true)
                    .start();
            List<String> said = new ArrayList<>();
            CountDownLatch running = new CountDownLatch(1);
            Process reading = bench;
            Thread reader = Thread.startVirtualThread(() -> {
                reading.inputReader().lines().forEach(line -> {
                    said.add(line);
                    if (line.startsWith("Running at")) running.countDown();
                });
                running.countDown();
            });
            running.await();
            long endNs = System.nanoTime() + (WARM_UP_S + Long.parseLong(arguments[3])) * 1_000_000_000;
            if (service != null) {
                jobs(cluster, views, service, endNs);
                // The bench's audit counts every object, so nothing may be held or changed by then.
                service.close();
                heap.close();
                System.out.printf("That was over %.0f s before the bench's end.%n", -secondsSince(endNs));
            }
            if (arguments[4].equals("one")) {
                Thread.sleep((WARM_UP_S + 5) * 1000);
                try (HeapView view = take(views)) {
                    scanBook(view);
                }
            }
            reader.join();
            if (bench.waitFor() != 0) said.stream().filter(line -> !line.matches("\\s.*|.*=.*")).forEach(System.out::println);
            JsonNode figures = new ObjectMapper().readTree(home.resolve("bench/bench.json").toFile());
            for (String name : List.of("replans_per_s", "missed", "wrong", "disk_stalled_percent", "p50_ms", "p99_ms", "p999_ms"))
                System.out.print(name + " " + figures.get(name) + "; ");
            System.out.print("\nEach second's p99:");
            for (JsonNode second : figures.get("timeline"))
                if (!second.get("warm_up").asBoolean()) System.out.printf(" %.1f", second.get("p99_ms").asDouble());
            System.out.println();
        } finally {
            if (bench != null) bench.destroy();
            server.kill();
            Files.deleteIfExists(server.data());
            LocalCluster.delete(home);
            FileTrees.delete(data);
        }
        System.exit(bench.waitFor());
    }

    static HeapView take(HeapViews views) {
        long beganNs = System.nanoTime();
        CompletableFuture<HeapView> taken = CompletableFuture.supplyAsync(() -> Retry.get(views::take), Thread::startVirtualThread);
        while (!taken.isDone() && !Files.exists(copy.resolve("shard-1"))) LockSupport.parkNanos(20_000_000);
        double checkpointS = secondsSince(beganNs);
        while (!taken.isDone() && Files.exists(copy)) LockSupport.parkNanos(20_000_000);
        double copyS = secondsSince(beganNs);
        HeapView view = taken.join();
        System.out.printf("A view of %,d bytes was ready in %.1f s. Its copy went from %.1f to %.1f s.%n",
                views.status().views().getLast().bytes(), secondsSince(beganNs), checkpointS, copyS);
        return view;
    }

    static double secondsSince(long beganNs) {
        return (System.nanoTime() - beganNs) / 1e9;
    }

    static void timed(String what, long count, Runnable work) {
        long beganNs = System.nanoTime();
        work.run();
        System.out.printf("%s: %,d at %,.0f a second.%n", what, count, count / secondsSince(beganNs));
    }

    static void check(boolean holds, String what) {
        if (!holds) throw new AssertionError(what);
    }

    static void scanBook(HeapView view) {
        try (OrderBook book = OrderBook.open(view.heap(), "freight-bench")) {
            long size = book.workload().orders();
            LongAdder seen = new LongAdder();
            timed("A scan of the bench's orders", size, () -> book.orders().forEach(order -> {
                check(order.value().number() == seen.sum(), "an order is out of place");
                seen.increment();
            }));
            check(seen.sum() == size, "orders are missing");
        }
    }

    static PlanningService load(Driftwood heap) {
        PlanningData data = new PlanningData(ThreadLocalRandom.current().nextLong(), ORDERS, VOYAGES, 0, 0);
        PlanningService.load(heap, "planning", data.voyages(), ORDERS, data::order);
        return new PlanningService(heap, "planning");
    }

    static void jobs(LocalCluster cluster, HeapViews views, PlanningService service, long endNs) throws InterruptedException {
        AtomicBoolean isOver = new AtomicBoolean();
        List<Thread> planners = IntStream.range(0, 8).mapToObj(i -> Thread.startVirtualThread(() -> plan(service, isOver))).toList();
        HeapView first = take(views);
        addUp(first);
        int reports = 1;
        for (; System.nanoTime() - endNs < -RESTORE_NS; reports++) {
            if (reports == 1) Thread.startVirtualThread(() -> killSoon(cluster));
            try (HeapView view = take(views)) {
                timed("A report that adds up", ORDERS, () -> addUp(view));
            }
        }
        System.out.println(reports + " of " + reports + " reports added up.");
        isOver.set(true);
        for (Thread planner : planners) planner.join();
        restore(service, first, views.latest());
    }

    static void killSoon(LocalCluster cluster) {
        LockSupport.parkNanos(500_000_000);
        cluster.kill(NODES);
        System.out.println("A node has been killed.");
    }

    static void plan(PlanningService service, AtomicBoolean isOver) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        while (!isOver.get()) {
            String order = PlanningData.id(random.nextInt(ORDERS));
            List<Integer> voyages = random.ints(0, VOYAGES).distinct().limit(PlanningService.LEGS).boxed().toList();
            try (TypedScope scope = service.scope()) {
                scope.update(tx -> service.replan(tx, order, voyages));
            } catch (DriftwoodException fullOrFailingOver) {
                // Whichever way it went, every view must add up.
            }
        }
    }

    static void addUp(HeapView view) {
        try (PlanningService then = new PlanningService(view.heap(), "planning");
                TypedScope scope = then.scope()) {
            long[] booked = new long[VOYAGES];
            then.orders().forEach(order -> order.value().voyages().forEach(voyage -> booked[voyage] += order.value().slots()));
            for (Voyage voyage : scope.getAll(IntStream.range(0, VOYAGES).mapToObj(then::voyage).toList()))
                check(voyage.booked() == booked[voyage.number()], voyage + " has orders for " + booked[voyage.number()]);
        }
    }

    static Map<String, Long> compare(PlanningService service, HeapView then, HeapView now) {
        Map<String, Long> oldVersions = new HashMap<>();
        timed("Keys compared", ORDERS, () -> service.orders().changes(then, now, change -> {
            check(change.before().version() < change.after().version(), "a change goes backwards");
            oldVersions.put(change.key(), change.before().version());
        }));
        System.out.printf("%,d of them differed.%n", oldVersions.size());
        return oldVersions;
    }

    static void restore(PlanningService service, HeapView then, HeapView now) {
        var changed = compare(service, then, now).entrySet().stream().limit(10_000).toList();
        Restoration how = Restoration.DEFAULT.owning(Reservation.class).sharing(Voyage.class, (tx, old) -> service.voyage(old.number()));
        timed("Keys restored by 32 threads", changed.size(), () -> Parallel.forEach(changed.size(), 32, turn -> Retry.run(() -> {
            var old = changed.get((int) turn);
            try (TypedScope scope = service.scope()) {
                CustomerOrder restored = scope.transact(tx -> tx.get(service.orders().restore(tx, then, old.getKey(), how)));
                check(restored.version() == old.getValue(), "another version was restored");
            }
        })));
    }
}
