package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.CallListener;
import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@WithDriftwood
@Timeout(120)
class ManyAppendsTest {
    record Event(long number) {}

    @Test
    void aTransactionDoesNotAskForTheEndAtEachAppend(EmbeddedCluster cluster) {
        AtomicInteger reads = new AtomicInteger();
        try (Driftwood heap = Driftwood.connect(
                cluster.options().deadline(Duration.ofSeconds(60)).listener((kind, _, _) -> {
                    if (kind == CallListener.Kind.READ) reads.incrementAndGet();
                }))) {
            Schema schema = Schema.declare(heap, Event.class);
            TypedScope scope = schema.scope();
            HeapList<Event> list = HeapList.create(schema, Event.class);
            int count = 5000;
            scope.update(tx -> {
                for (long number = 0; number < count; number++) {
                    if (number % 1500 == 1499) assertEquals(number, list.add(tx, new Event(number)));
                    else list.append(tx, new Event(number));
                }
            });
            assertTrue(reads.get() < 100, reads + " reads");
            assertEquals(
                    LongStream.range(0, count).mapToObj(Event::new).toList(),
                    list.stream(scope).map(HeapEntry::value).toList());
        }
    }
}
