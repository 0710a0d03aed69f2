package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.bench.audit.Audit;
import io.driftwood.bench.audit.AuditFindings;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.AckedWrites;
import io.driftwood.freight.FreightPlan;
import io.driftwood.freight.FreightPlanner;
import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.Leg;
import io.driftwood.freight.Loader;
import io.driftwood.freight.Order;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Share;
import io.driftwood.freight.Shipment;
import io.driftwood.freight.WrongAnswerException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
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
            scope.getAndAdd(book.read(scope, 1).legs().getLast().handle(), Field.of(Leg::arrives), 1);
            scope.set(
                    book.read(scope, 2).legs().getFirst().handle(),
                    Field.of(Leg::route),
                    book.read(scope, 3).route().handle());
            scope.set(
                    book.read(scope, 4).order().handle(),
                    SHIPMENT,
                    book.read(scope, 5).shipment().handle());
            scope.set(book.read(scope, 6).order().handle(), SHIPMENT, null);
            assertEquals(4, audit(book, new AckedWrites()).wrong());
        }
    }

    /** As a reader would: straight from its source. */
    @Test
    void theProgramInTheReadmeRuns(@TempDir Path directory) throws Exception {
        String readme = Files.readString(Path.of("../README.md"));
        int from = readme.indexOf("```java\n") + "```java\n".length();
        String program = readme.substring(from, readme.indexOf("```", from));
        assertTrue(program.lines().count() <= 20);
        Path source = Files.writeString(directory.resolve("Voyage.java"), program);
        String launcher =
                Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        launcher, "-cp", System.getProperty("java.class.path"), source.toString(), cluster.address(1))
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertEquals(0, process.waitFor(), output);
        assertTrue(output.contains("Larch is bound for Rotterdam"), output);
    }
}
