package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.bench.audit.LongChain;
import io.driftwood.client.Operator;
import io.driftwood.client.Scope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DeepGraphsTest extends SmallCluster {
    /** Hop by hop, a mark can go round this ring no quicker than in 75 s, and the test waits for five. */
    @Test
    @Timeout(240)
    void cyclesGoOnBesideARingThatIsAllHopsAndThenFreeIt() throws InterruptedException {
        LongChain.add(heap, "ring", LongChain.Shape.RING, 300_000, 1);
        long head;
        try (Scope scope = heap.scope()) {
            head = requireNonNull(scope.getRoot("ring")).id();
        }
        try (Scope scope = heap.scope()) {
            awaitCycles(5);
            assertTrue(scope.exists(head));
            scope.removeRoot("ring");
            awaitCycles(3);
            assertFalse(scope.exists(head));
        }
    }

    private void awaitCycles(int count) throws InterruptedException {
        Operator operator = heap.operator();
        for (long goal = operator.status().fullCycles() + count;
                operator.status().fullCycles() < goal;
                Thread.sleep(200)) operator.collect();
    }
}
