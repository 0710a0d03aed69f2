package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.system.Commands;
import io.driftwood.wire.Refs;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** An operator undoes the removal of a named map, as the manual says. */
class ProtectedRootsTest extends ClusterCase {
    private static final int ORDERS = 200;

    record Order(long number) {}

    private Commands driftwood() {
        return new Commands(directory());
    }

    private static Driftwood program(Options options) {
        return Driftwood.connect(options.name("night job").deadline(PATIENCE).connectTimeout(PATIENCE));
    }

    private static HeapMap<Long, Order> open(Schema schema) {
        return HeapMap.open(schema, "orders", Long.class, Order.class);
    }

    private static HeapMap<Long, Order> fill(Schema schema, TypedScope scope) {
        HeapMap<Long, Order> orders = open(schema);
        for (long number = 0; number < ORDERS; number++) orders.put(scope, number, new Order(number));
        return orders;
    }

    private static void collect(Driftwood heap) {
        long before = heap.operator().status().fullCycles();
        await("cycles", () -> {
            heap.operator().collect();
            return heap.operator().status().fullCycles() >= before + 3;
        });
    }

    private static void assertWhole(HeapMap<Long, Order> orders, TypedScope scope) {
        orders.put(scope, -1L, new Order(-1));
        for (long number = -1; number < ORDERS; number++) assertEquals(new Order(number), orders.get(scope, number));
        assertEquals(ORDERS + 1, orders.size(scope));
    }

    @Test
    void aMapThatIsPutBackWorksEvenForAProgramThatHadItOpen() throws IOException {
        start(plan(3).tls(true)).awaitSettled(PATIENCE);
        Driftwood heap = closing(program(cluster().options()));
        Schema schema = Schema.declare(heap, Order.class);
        try (TypedScope scope = schema.scope()) {
            HeapMap<Long, Order> orders = fill(schema, scope);
            String header = Refs.format(orders.ref().id());
            driftwood().fails("protect odrers --keep 1h --dir cluster", "there is no root named 'odrers'");
            driftwood().fails("put-back orders --dir cluster", "nothing is kept");
            driftwood()
                    .fails(
                            "protect orders --keep 1h --dir cluster --credentials "
                                    + cluster().programCredentials(),
                            "not an operator's");
            driftwood().succeeds("protect orders --keep 1h --dir cluster");

            scope.raw().removeRoot("orders");
            assertThrows(ClosedException.class, () -> orders.get(scope, 1L));
            long usurper;
            try (HeapMap<Long, Order> empty = open(schema)) {
                usurper = empty.ref().id();
            }
            String who = "rogram " + heap.programId();
            driftwood().succeeds("roots --dir cluster", header, "removed", who + " (night job)");
            var logs = new StringBuilder();
            for (int node = 1; node <= 3; node++)
                logs.append(Files.readString(cluster().log(node)));
            assertTrue(
                    logs.indexOf(who + " has removed the root 'orders', which pointed to " + header) >= 0,
                    logs::toString);
            assertTrue(logs.indexOf(who + " (night job) has joined") >= 0, logs::toString);

            driftwood().succeeds("put-back orders --dir cluster", header, Refs.format(usurper) + ", is kept");
            assertWhole(orders, scope);
            driftwood().succeeds("why " + Refs.format(usurper) + " --dir cluster", "as a former target");
            driftwood().fails("discard orders --dir cluster", "--all");
            driftwood().succeeds("discard orders --all --dir cluster", "1 former target");
            driftwood().succeeds("unprotect orders --dir cluster");
            driftwood().succeeds("roots --dir cluster", "No root is protected", "No former target is kept");
        }
    }

    @Test
    void whatIsKeptOutlastsCyclesAPowerCutAndARestore() {
        start(plan(3)).awaitSettled(PATIENCE);
        try (Driftwood heap = program(cluster().options())) {
            Schema schema = Schema.declare(heap, Order.class);
            try (TypedScope scope = schema.scope()) {
                fill(schema, scope).close();
                driftwood().succeeds("protect orders --keep 1h --dir cluster");
                scope.raw().removeRoot("orders");
            }
        }
        cluster().killAll();
        for (int node = 1; node <= 3; node++) cluster().start(node);
        cluster().awaitSettled(PATIENCE);
        driftwood().succeeds("backup --dir cluster --to monday");
        cluster().killAll();

        driftwood().succeeds("restore --from monday --cluster again --to again --local 3 --port " + lowestPort());
        closing(() -> LocalCluster.stopAll(directory().resolve("again")));
        driftwood().succeeds("cluster up --dir again --memory 1g");
        try (Driftwood heap = program(Options.seeds("127.0.0.1:" + lowestPort()))) {
            collect(heap);
            driftwood().succeeds("put-back orders --dir again");
            driftwood().succeeds("roots --dir again", "PROTECTED ROOT", "No former target is kept");
            collect(heap);
            Schema schema = Schema.declare(heap, Order.class);
            try (TypedScope scope = schema.scope()) {
                assertWhole(open(schema), scope);
            }
        }
    }
}
