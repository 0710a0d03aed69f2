package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Calls on objects that another program has moved. */
@WithDriftwood
class MigratedObjectsTest {
    private static final Duration LONG = Duration.ofMinutes(1);

    private static Place shard(Driftwood heap, int index) {
        return Place.onShard(heap.nodes().stream()
                .flatMap(node -> node.shards().stream())
                .toList()
                .get(index));
    }

    @Test
    void aMigrationGoesToWhereItsNeighbourIs(Driftwood heap, Driftwood other) {
        try (Scope scope = heap.scope();
                Scope mover = other.scope()) {
            Ref neighbour = scope.allocate(shard(heap, 0), Draft.of());
            Ref object = scope.allocate(shard(heap, 1), Draft.of());
            mover.migrate(mover.redeem(scope.issueTicket(neighbour, LONG)), shard(heap, 2));
            scope.migrate(object, Place.near(neighbour));
            assertEquals(scope.locate(neighbour).shard(), scope.locate(object).shard());
        }
    }

    @Test
    void aTransactionMakesNoPlanForEachObjectThatHasMoved(Driftwood heap, Driftwood other) {
        try (Scope scope = heap.scope(LONG);
                Scope mover = other.scope(LONG)) {
            List<Ref> objects = Stream.generate(
                            () -> mover.allocate(shard(heap, 0), Draft.of().longs(0)))
                    .limit(50)
                    .toList();
            objects.stream()
                    .map(object -> mover.async().migrate(object, shard(heap, 1)))
                    .toList()
                    .forEach(CompletableFuture::join);
            Ref table = mover.allocate(Draft.of().refs(objects.toArray(Ref[]::new)));
            View same = scope.read(scope.redeem(mover.issueTicket(table, LONG)));
            AtomicInteger movedAnswers = new AtomicInteger();
            scope.trace(span -> {
                if ("MOVED".equals(span.refusal())) movedAnswers.incrementAndGet();
            });

            scope.transact(tx -> {
                for (int i = 0; i < objects.size(); i++) tx.setLong(requireNonNull(same.getRef(i)), 0, 1);
                return true;
            });

            for (Ref object : objects) assertEquals(1, mover.getLong(object, 0));
            assertEquals(2, movedAnswers.get());
        }
    }
}
