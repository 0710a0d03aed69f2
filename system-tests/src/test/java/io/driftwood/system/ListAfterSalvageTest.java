package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Driftwood;
import io.driftwood.client.LostException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.ClusterStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A list whose pages go round six real nodes loses those on three of them, and its program mends it. */
@Timeout(600)
class ListAfterSalvageTest {
    record Scan(long number) {}

    private static final int PAGE_SIZE = 4;
    private static final long SIZE = 202;

    @Test
    void itIsNoLongerThanItWasAndEveryLostElementCanBeSet(@TempDir Path directory) {
        var driftwood = new Commands(directory);
        try (LocalCluster cluster =
                LocalCluster.start(PortRange.planOnOwnPorts(directory.resolve(".driftwood/cluster"), 6))) {
            cluster.awaitSettled(Duration.ofMinutes(2));
            ClusterStatus.Group doomed;
            try (Driftwood heap = Driftwood.connect(cluster.options())) {
                doomed = LossReportTest.apartFrom(heap.rootShard(), cluster.status());
                fill(Schema.declare(heap, Scan.class));
            }
            driftwood.succeeds(LossReportTest.killAndPlanSalvage(driftwood, cluster, doomed), "scans");
            try (Driftwood heap = Driftwood.connect(cluster.options())) {
                mend(Schema.declare(heap, Scan.class));
            }
        }
    }

    /** A transaction that is called off leaves empty pages past the end. */
    private static void fill(Schema schema) {
        TypedScope scope = schema.scope();
        HeapList<Scan> list = Stream.generate(() -> HeapList.create(schema, Scan.class, 0, PAGE_SIZE))
                .filter(each -> each.ref().homeShard() == schema.heap().rootShard())
                .findFirst()
                .orElseThrow();
        scope.raw().setRoot("scans", list.ref());
        LongStream.range(0, SIZE).forEach(number -> list.add(scope, new Scan(number)));
        assertThrows(
                CancellationException.class,
                () -> patient(schema).update(tx -> {
                    LongStream.range(0, SIZE).forEach(number -> list.append(tx, new Scan(-1)));
                    throw new CancellationException();
                }));
    }

    /** For a transaction that makes fifty pages, one after another. How long that takes is up to the machine. */
    private static TypedScope patient(Schema schema) {
        return schema.in(schema.heap().scope(Duration.ofMinutes(1)));
    }

    private static void mend(Schema schema) {
        TypedScope scope = schema.scope();
        HeapList<Scan> list = HeapList.open(schema, requireNonNull(scope.raw().getRoot("scans")), Scan.class);
        long size = list.size(scope);
        assertTrue(size <= SIZE, "its size is " + size);
        int lost = 0;
        for (long index = 0; index < size; index++) {
            try {
                assertEquals(new Scan(index), list.get(scope, index));
            } catch (LostException gone) {
                list.set(scope, index, scope.allocate(Scan.class, new Scan(index)));
                lost++;
            }
        }
        assertTrue(lost > 0);
        patient(schema)
                .update(tx -> LongStream.range(size, 2 * SIZE).forEach(number -> list.append(tx, new Scan(number))));
        List<Scan> all = list.stream(scope).map(entry -> entry.value()).toList();
        assertEquals(LongStream.range(0, 2 * SIZE).mapToObj(Scan::new).toList(), all);
    }
}
