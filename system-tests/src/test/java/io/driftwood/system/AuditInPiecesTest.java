package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.bench.PlannerProcesses;
import io.driftwood.bench.audit.Audit;
import io.driftwood.bench.audit.AuditFindings;
import io.driftwood.bench.load.LoadDriver;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.AckedWrites;
import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.Loader;
import io.driftwood.freight.Order;
import io.driftwood.freight.OrderBook;
import io.driftwood.wire.Refs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class AuditInPiecesTest extends SmallCluster {
    private static final int ORDERS = 3000;

    private final List<String> troubles = new CopyOnWriteArrayList<>();

    private final LoadDriver.Observer observer = new LoadDriver.Observer() {
        @Override
        public void waiting() {}

        @Override
        public void trouble(String what) {
            troubles.add(what);
        }
    };

    @Test
    void aDeadPlannersPiecesAreAuditedOnceByAnother() throws Exception {
        Process victim = planner("pieces");
        Process survivor = planner("pieces");
        try (OrderBook book = OrderBook.create(heap, "pieces", FreightWorkload.of(1, ORDERS));
                LoadDriver driver = new LoadDriver(heap, observer);
                TypedScope scope = book.scope()) {
            driver.muster("pieces", 2);
            driver.load(book, _ -> {});
            // The first two pieces go to different planners, and each has one of these.
            for (int order : new int[] {0, ORDERS / 10})
                scope.set(book.read(scope, order).order().handle(), Field.of(Order::shipment), null);

            AuditFindings findings = driver.audit(book, new int[Refs.MAX_SHARD + 1], _ -> victim.destroyForcibly());

            assertEquals(ORDERS - 2, findings.plans());
            assertEquals(2, findings.wrong());
            assertEquals(
                    2,
                    troubles.stream().filter(what -> what.startsWith("WRONG")).count());
        } finally {
            victim.destroyForcibly();
            survivor.destroyForcibly();
        }
    }

    @Test
    void aPartThatHasMigratedIsFoundThoughItsNeighboursAreReadInABatch() {
        try (OrderBook book = OrderBook.create(heap, "migrated", FreightWorkload.of(1, ORDERS));
                TypedScope scope = book.scope()) {
            Loader.load(book);
            for (int order = 0; order < ORDERS; order += 100) {
                Ref hold = book.read(scope, order).hold().handle().ref();
                int away = heap.nodes().stream()
                        .flatMap(node -> node.shards().stream())
                        .filter(shard -> shard != hold.homeShard())
                        .findFirst()
                        .orElseThrow();
                scope.raw().migrate(hold, Place.onShard(away));
            }
            try (OrderBook fresh = OrderBook.open(other, "migrated")) {
                AuditFindings findings = Audit.run(fresh, new AckedWrites());
                assertEquals("", findings.firstWrong());
                assertEquals((long) FreightWorkload.OBJECTS_PER_ORDER * ORDERS + ORDERS / 100, findings.objects());
            }
        }
    }

    private Process planner(String job) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx500m",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        PlannerProcesses.class.getName(),
                        cluster.address(1),
                        "",
                        job,
                        "one-clock",
                        "-1",
                        "1")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }
}
