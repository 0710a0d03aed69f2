package io.driftwood.system.processes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.admin.local.LocalViewServer;
import io.driftwood.bench.planning.HeapContents;
import io.driftwood.bench.planning.PlanningAudit;
import io.driftwood.bench.planning.PlanningData;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapView;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Options;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Retry;
import io.driftwood.freight.service.OrderTerms;
import io.driftwood.freight.service.PlanningService;
import io.driftwood.server.views.ViewServer;
import io.driftwood.system.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The three jobs of views, as the manual and the examples do them, beside planners. */
class ViewJobsTest extends ClusterCase {
    private static final Path EXAMPLES = Path.of("../examples/views").toAbsolutePath();
    private static final int ORDERS = 2000;
    private static final int VOYAGES = 20;
    private static final int BAD_VOYAGE = 0;

    /** Those that the planners choose from. */
    private static final int FIRST_GOOD_VOYAGE = 9;

    private final PlanningData data = new PlanningData(1, ORDERS, VOYAGES, 0, 0);
    private final PlanningAudit audit = new PlanningAudit(data);

    private record Setup(PlanningService service, LocalViewServer server, String address, HeapViews views) {}

    private Setup setUp() {
        start(plan(3)).awaitSettled(PATIENCE);
        var server = new LocalViewServer(directory().resolve("cluster"));
        closing(server::kill);
        String address = server.start(viewsPort(), "--every=never", "--gap=0s");
        Driftwood heap = closing(Driftwood.connect(cluster().options().deadline(PATIENCE)));
        PlanningService.load(heap, "planning", data.voyages(), ORDERS, data::order);
        return new Setup(
                closing(new PlanningService(heap, "planning")),
                server,
                address,
                HeapViews.at(Options.seeds(address).deadline(PATIENCE)));
    }

    private int viewsPort() {
        return Integer.parseInt(cluster().address(4).replaceFirst(".*:", ""));
    }

    /** Empty if it did not commit. */
    private static Stream<OrderTerms> replan(PlanningService service, int order, List<Integer> voyages) {
        try (TypedScope scope = service.scope()) {
            OrderTerms stored = scope.transact(tx -> service.replan(tx, PlanningData.id(order), voyages));
            return Stream.of(stored);
        } catch (OutOfBoundsException | RefusedException declined) {
            return Stream.empty();
        } catch (OutcomeUnknownException unknown) {
            return Retry.outcome(unknown).stream().map(OrderTerms.class::cast);
        }
    }

    private final class Planners implements AutoCloseable {
        private final AtomicBoolean isOver = new AtomicBoolean();
        private final AtomicInteger commits = new AtomicInteger();
        private final List<CompletableFuture<Void>> threads = new ArrayList<>();

        Planners(PlanningService service, int count, IntSupplier order) {
            for (int i = 0; i < count; i++)
                threads.add(CompletableFuture.runAsync(() -> plan(service, order), Thread::startVirtualThread));
        }

        private void plan(PlanningService service, IntSupplier order) {
            while (!isOver.get()) {
                List<Integer> voyages = ThreadLocalRandom.current()
                        .ints(FIRST_GOOD_VOYAGE, VOYAGES)
                        .distinct()
                        .limit(PlanningService.LEGS)
                        .boxed()
                        .toList();
                replan(service, order.getAsInt(), voyages).forEach(stored -> {
                    audit.acknowledged(stored);
                    commits.incrementAndGet();
                });
            }
        }

        void awaitMore() {
            int goal = commits.get() + 50;
            await("replans", () -> commits.get() >= goal);
        }

        @Override
        public void close() {
            isOver.set(true);
            threads.forEach(CompletableFuture::join);
        }
    }

    private static int between(int from, int below) {
        return ThreadLocalRandom.current().nextInt(from, below);
    }

    private static Map<String, OrderTerms> ordersIn(HeapView view) {
        Map<String, OrderTerms> all = new HashMap<>();
        try (var service = new PlanningService(view.heap(), "planning")) {
            service.orders().forEach(entry -> all.put(entry.key(), entry.value().terms()));
            long[] booked = new long[VOYAGES];
            all.values().forEach(order -> order.voyages().forEach(voyage -> booked[voyage] += order.slots()));
            var contents = new HeapContents(service);
            for (int voyage = 0; voyage < VOYAGES; voyage++) {
                assertEquals(booked[voyage], contents.voyage(voyage).booked());
                assertEquals(
                        booked[voyage],
                        contents.onVoyage(voyage).stream()
                                .mapToLong(OrderTerms::slots)
                                .sum());
            }
        }
        assertEquals(ORDERS, all.size());
        return all;
    }

    @Test
    void reportsAddUpThroughANodesDeathAndAnExportsChangesLeadToTheLaterExport() throws IOException {
        Setup setup = setUp();
        try (var planners = new Planners(setup.service, 8, () -> between(0, ORDERS));
                HeapView then = setup.views.take()) {
            planners.awaitMore();
            var taken = CompletableFuture.supplyAsync(() -> Retry.get(setup.views::take), Thread::startVirtualThread);
            cluster().kill(2);
            try (HeapView now = taken.join()) {
                planners.awaitMore();
                Map<String, OrderTerms> before = ordersIn(then);
                Set<String> changed = ordersIn(now).values().stream()
                        .filter(order -> !order.equals(before.get(order.id())))
                        .map(OrderTerms::id)
                        .collect(Collectors.toSet());
                assertFalse(changed.isEmpty());
                planners.close();
                Set<String> told = new HashSet<>();
                setup.service.orders().changes(then, now, change -> told.add(change.key()));
                assertEquals(changed, told);
                Path earlier = ViewServer.directoryOf(
                        setup.server.data(), then.instant().toEpochMilli());
                Path later = ViewServer.directoryOf(
                        setup.server.data(), now.instant().toEpochMilli());
                checkExportsChanges("", earlier, later);
                assertEquals(
                        changed,
                        checkExportsChanges(" --map planning/orders", earlier, later).values().stream()
                                .map(line -> line.get("key").asText())
                                .collect(Collectors.toSet()));
                new Commands(directory()).fails("export --map order --from " + later, "no root 'order'");
            }
        }
    }

    private Map<String, JsonNode> checkExportsChanges(String options, Path earlier, Path later) throws IOException {
        Map<String, JsonNode> applied = export("--from " + earlier + options);
        Map<String, JsonNode> changes = export("--from " + later + " --since " + earlier + options);
        changes.forEach((subject, line) -> {
            JsonNode old = line.has("gone") ? requireNonNull(applied.remove(subject)) : applied.put(subject, line);
            assertFalse(line.equals(old));
        });
        assertEquals(export("--from " + later + options), applied);
        return changes;
    }

    private Map<String, JsonNode> export(String options) throws IOException {
        Map<String, JsonNode> bySubject = new HashMap<>();
        var json = new ObjectMapper();
        for (String text :
                new Commands(directory()).prints("export " + options).lines().toList()) {
            JsonNode line = json.readTree(text);
            bySubject.put(line.properties().iterator().next().toString(), line);
        }
        return bySubject;
    }

    private Process startExample(String file, String... arguments) throws IOException {
        List<String> command = javaCommand(Idler.class, "");
        command.removeLast();
        command.set(command.size() - 1, EXAMPLES.resolve(file).toString());
        command.addAll(1, List.of("--enable-native-access=ALL-UNNAMED", "-XX:TieredStopAtLevel=1"));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(
                        directory().resolve(file + ".log").toFile()))
                .start();
        closing(process::destroyForcibly);
        return process;
    }

    @Test
    void aSqlTableFollowsTheMapThroughKillsAndAViewThatHasEnded() throws IOException, SQLException {
        Setup setup = setUp();
        String url = "jdbc:sqlite:" + directory().resolve("orders.db") + "?journal_mode=WAL&busy_timeout=60000";
        try (var planners = new Planners(setup.service, 2, () -> between(0, ORDERS));
                Connection db = DriverManager.getConnection(url)) {
            for (int round = 0; round < 4; round++) {
                planners.awaitMore();
                Instant latest = setup.views.takeForOperator();
                Process warehouse = startExample("Warehouse.java", setup.address, "planning/orders", url);
                // Its first slices are then of this view, and the rest of earlier ones, unless it is very quick.
                await("a slice", () -> !warehouse.isAlive() || slicesOf(latest, db) > 0);
                assertTrue(warehouse.isAlive());
                warehouse.destroyForcibly().onExit().join();
                if (round == 2) setup.views.drop(latest);
            }
            Process warehouse = startExample("Warehouse.java", setup.address, "planning/orders", url);
            setup.server.kill();
            setup.server.start(viewsPort(), "--every=never", "--gap=0s");
            planners.awaitMore();
            try (HeapView last = setup.views.take()) {
                assertTrue(warehouse.inputReader(UTF_8).lines().anyMatch(("as of " + last.instant())::equals));
                Set<String> rows = new HashSet<>();
                try (Statement sql = db.createStatement();
                        ResultSet found =
                                sql.executeQuery("SELECT id || ' ' || version || ' ' || voyages FROM orders")) {
                    while (found.next()) rows.add(found.getString(1));
                }
                assertEquals(
                        ordersIn(last).values().stream()
                                .map(order -> order.id() + " " + order.version() + " " + order.voyages())
                                .collect(Collectors.toSet()),
                        rows);
            }
        }
    }

    private static int slicesOf(Instant view, Connection db) {
        try (Statement sql = db.createStatement();
                ResultSet found = sql.executeQuery("SELECT count(*) FROM progress WHERE as_of = '" + view + "'")) {
            return found.next() ? found.getInt(1) : 0;
        } catch (SQLException noTableYet) {
            return 0;
        }
    }

    @Test
    void aBadDeployIsUndoneBesideGoodPlannersAndPassesTheAudit() throws IOException {
        Setup setup = setUp();
        int exposed = 200;
        Map<String, OrderTerms> bad = new HashMap<>();
        Map<String, String> outcomes;
        try (var others = new Planners(setup.service, 2, () -> between(exposed, ORDERS))) {
            others.awaitMore();
            setup.views.take().close();
            Instant deployed = Instant.now();
            IntStream.range(0, exposed)
                    .filter(order -> !data.order(order).voyages().contains(BAD_VOYAGE))
                    .boxed()
                    .flatMap(order -> replan(setup.service, order, List.of(BAD_VOYAGE, 1 + order % 3, 4 + order % 3)))
                    .forEach(stored -> bad.put(stored.id(), stored));
            Instant rolledBack = setup.views.takeForOperator();
            // Some of those orders are replanned rightly before the undo, and some during it.
            try (var rivals = new Planners(setup.service, 1, () -> between(0, exposed / 4))) {
                rivals.awaitMore();
                String[] arguments = {
                    cluster().namedSeeds(), setup.address, "planning", "" + deployed, "" + rolledBack, "" + BAD_VOYAGE
                };
                outcomes = undo(arguments);
                assertEquals(Set.of("skipped"), Set.copyOf(undo(arguments).values()));
            }
        }
        assertEquals(bad.keySet(), outcomes.keySet());
        assertEquals(Set.of("restored", "skipped"), Set.copyOf(outcomes.values()));
        outcomes.forEach((order, outcome) -> {
            if (outcome.equals("skipped")) audit.acknowledged(requireNonNull(bad.get(order)));
        });
        var contents = new HeapContents(setup.service);
        assertEquals(List.of(), audit.check(contents));
        assertTrue(contents.onVoyage(BAD_VOYAGE).stream().noneMatch(order -> bad.containsKey(order.id())));
    }

    private Map<String, String> undo(String... arguments) throws IOException {
        Process undo = startExample("UndoDeploy.java", arguments);
        Map<String, String> outcomes = undo.inputReader(UTF_8)
                .lines()
                .map(line -> line.split(" ", 2))
                .collect(Collectors.toMap(words -> words[1], words -> words[0]));
        assertEquals(0, undo.onExit().join().exitValue());
        return outcomes;
    }
}
