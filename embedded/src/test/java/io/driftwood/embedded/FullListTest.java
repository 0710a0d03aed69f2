package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.ConflictException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A transaction reads a list on a full heap, where it cannot make the pages that are missing. */
@WithDriftwood(megabytes = 24)
@Timeout(300)
class FullListTest {
    record Crate(long weight) {}

    @Test
    void aMissingPageIsReadAsEmptyAndItsAbsenceIsValidated(EmbeddedCluster cluster, Driftwood heap) {
        cluster.awaitSettled();
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(Duration.ofSeconds(60)));
                Scope ballast = heap.scope();
                var sized = HeapList.create(schema, Crate.class, 4096, 1024);
                var list = HeapList.create(schema, Crate.class, 1023, 1024)) {
            list.add(scope, new Crate(1));
            cluster.awaitCollection();
            for (int bytes : new int[] {100_000, 4000})
                for (var node : heap.nodes()) for (int shard : node.shards()) FullRootTest.fill(ballast, shard, bytes);

            scope.update(tx -> {
                assertEquals(1024, list.size(tx));
                assertEquals(1, list.stream(tx).count());
                assertEquals(0, sized.stream(tx).count());
                assertNull(sized.get(tx, 2000));
            });

            assertThrows(
                    ConflictException.class,
                    () -> scope.transactOnce(tx -> {
                        long size = list.size(tx);
                        ballast.close();
                        cluster.awaitCollection();
                        list.add(scope, new Crate(2));
                        return size + sized.size(tx);
                    }));
        }
    }
}
