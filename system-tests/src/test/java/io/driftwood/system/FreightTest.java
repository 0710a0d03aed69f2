package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.bench.audit.Audit;
import io.driftwood.bench.audit.AuditFindings;
import io.driftwood.client.ConflictException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.AckedWrites;
import io.driftwood.freight.FreightPlan;
import io.driftwood.freight.FreightPlanner;
import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.Hold;
import io.driftwood.freight.Leg;
import io.driftwood.freight.Loader;
import io.driftwood.freight.Order;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Route;
import io.driftwood.freight.Share;
import io.driftwood.freight.Shipment;
import io.driftwood.freight.WrongAnswerException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** The planner is right, and its checks notice when the heap is not. */
class FreightTest extends SmallCluster {
    private static final Field<Order, Handle<Shipment>> SHIPMENT = Field.of(Order::shipment);

    private OrderBook load(String name) {
        OrderBook book = OrderBook.create(heap, name, FreightWorkload.of(1, 500));
        Loader.load(book);
        return book;
    }

    private AuditFindings audit(OrderBook book, AckedWrites ledger) {
        try (OrderBook fresh = OrderBook.open(other, book.name())) {
            return Audit.run(fresh, ledger);
        }
    }

    @Test
    void racingPlannersBalance() throws Exception {
        try (OrderBook book = load("racing")) {
            List<FreightPlanner> planners =
                    List.of(new FreightPlanner(book, new Share(0, 2)), new FreightPlanner(book, new Share(1, 2)));
            AtomicInteger won = new AtomicInteger();
            inParallel(16, thread -> {
                FreightPlanner planner = planners.get(thread % 2);
                for (int i = 0; i < 40; i++)
                    if (planner.replan(i % 5, planner.nextPlan(), i % 10 == 0).won()) won.incrementAndGet();
            });
            AckedWrites both = new AckedWrites();
            planners.forEach(planner -> both.merge(planner.ackedWrites()));
            assertEquals(won.get(), both.wins());
            AuditFindings findings = audit(book, both);
            assertEquals("", findings.firstWrong());
            assertEquals(500, findings.plans());
        }
    }

    @Test
    void aLostWriteIsNoticedByThePlannerAndByTheAudit() {
        try (OrderBook book = load("rolled-back");
                TypedScope scope = book.scope()) {
            FreightPlanner planner = new FreightPlanner(book, Share.ALL);
            FreightPlan before = book.read(scope, 3);
            assertTrue(planner.replan(3).won());
            assertEquals(1, audit(book, new AckedWrites()).wrong(), "a write that nobody was told of");
            scope.set(before.order().handle(), SHIPMENT, before.shipment().handle());
            assertThrows(WrongAnswerException.class, () -> planner.replan(3));
            assertEquals(1, audit(book, planner.ackedWrites()).wrong());
        }
    }

    @Test
    void damageAndStrayLinksAreNoticed() {
        try (OrderBook book = load("damaged");
                TypedScope scope = book.scope()) {
            Handle<Route> stray = book.read(scope, 3).route().handle();
            copyPlan(scope, book.read(scope, 1), (leg, route) -> copy(leg, route, leg.arrives() + leg.stage() / 2));
            copyPlan(
                    scope,
                    book.read(scope, 2),
                    (leg, route) -> copy(leg, leg.stage() == 0 ? stray : route, leg.arrives()));
            copyPlan(scope, book.read(scope, 7), (leg, route) -> copy(leg, route, leg.arrives())); // a sound copy
            scope.set(
                    book.read(scope, 4).order().handle(),
                    SHIPMENT,
                    book.read(scope, 5).shipment().handle());
            scope.set(book.read(scope, 6).order().handle(), SHIPMENT, null);
            assertEquals(4, audit(book, new AckedWrites()).wrong());
        }
    }

    private static Leg copy(Leg leg, Handle<Route> route, long arrives) {
        return new Leg(
                route,
                leg.terminal(),
                leg.plan(),
                leg.stage(),
                leg.terminalNumber(),
                leg.departs(),
                arrives,
                leg.checksum());
    }

    /** A plan is immutable, so the way to damage one is to put a bad copy in its place. */
    private static void copyPlan(TypedScope scope, FreightPlan plan, BiFunction<Leg, Handle<Route>, Leg> copyLeg) {
        Shipment s = plan.shipment().value();
        Route r = plan.route().value();
        Hold h = plan.hold().value();
        scope.update(tx -> {
            Handle<Shipment> shipment = tx.declare(Shipment.class);
            Handle<Route> route = tx.declare(Route.class);
            List<Handle<Leg>> legs = plan.legs().stream()
                    .map(leg -> tx.create(copyLeg.apply(leg.value(), route)))
                    .toList();
            Handle<Hold> hold = tx.create(
                    new Hold(shipment, h.plan(), h.vessel(), h.bay(), h.grams(), h.cents(), h.expires(), h.checksum()));
            tx.define(
                    route,
                    new Route(
                            shipment,
                            legs.get(0),
                            legs.get(1),
                            legs.get(2),
                            r.plan(),
                            r.metres(),
                            r.minutes(),
                            r.checksum()));
            tx.define(
                    shipment,
                    new Shipment(s.order(), route, hold, s.plan(), s.version(), s.history(), s.cents(), s.checksum()));
            tx.set(s.order(), SHIPMENT, shipment);
        });
    }

    @Test
    void aTransactionDependsOnTheElementThatItReadAndNotOnItsPage() {
        try (OrderBook book = load("looked-up");
                TypedScope scope = book.scope()) {
            HeapList<Order> list = book.orders();
            Handle<Order> first = requireNonNull(list.handle(scope, 0));
            for (int changed : new int[] {1, 0}) {
                Executable attempt = () -> scope.transactOnce(tx -> {
                    assertEquals(
                            first,
                            requireNonNull(list.read(tx, 0, Fetch.alone())).handle());
                    list.set(scope, changed, null);
                    list.set(tx, 2, changed == 0 ? null : first);
                    return first;
                });
                if (changed == 0) assertThrows(ConflictException.class, attempt);
                else assertDoesNotThrow(attempt);
            }
            assertEquals(first, list.handle(scope, 2));
        }
    }

    @Test
    void theReplanInTheManualIsThePlanners() throws Exception {
        String page = Files.readString(Path.of("../docs/coding/transactions.md"));
        int from = page.indexOf("```java\n", page.indexOf("## An example: the replan")) + "```java\n".length();
        String quoted = page.substring(from, page.indexOf("```", from));
        String source =
                Files.readString(Path.of("../freight/src/main/java/io/driftwood/freight/ReplanTransaction.java"));
        assertTrue(source.replaceAll("\\s", "").contains(quoted.replaceAll("\\s", "")));
    }

    /** As a reader would: straight from its source. */
    @Test
    void theProgramInTheReadmeRuns(@TempDir Path directory) throws Exception {
        String readme = Files.readString(Path.of("../README.md"));
        int from = readme.indexOf("```java\n") + "```java\n".length();
        String program = readme.substring(from, readme.indexOf("```", from));
        assertTrue(program.lines().count() <= 20);
        assertPrints("Larch is bound for Rotterdam", Files.writeString(directory.resolve("Voyage.java"), program));
    }

    @Test
    void theProgramInTheManualRuns(@TempDir Path directory) throws Exception {
        String page = Files.readString(Path.of("../docs/start.md"));
        int from = page.indexOf("```java\n") + "```java\n".length();
        String program = page.substring(from, page.indexOf("```", from));
        assertPrints("Bob has 10", Files.writeString(directory.resolve("Bank.java"), program));
    }

    private void assertPrints(String expected, Path source) throws Exception {
        String launcher =
                Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        launcher, "-cp", System.getProperty("java.class.path"), source.toString(), cluster.address(1))
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertEquals(0, process.waitFor(), output);
        assertTrue(output.contains(expected), output);
    }
}
