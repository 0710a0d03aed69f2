package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"4, size", "9, size", "4, add", "9, add", "4, stream"})
    void aTransactionSeesItsAppendThoughOthersFillThePageMeanwhile(int others, String call, Driftwood heap) {
        Schema schema = Schema.declare(heap, Event.class);
        TypedScope scope = schema.in(heap.scope(Duration.ofSeconds(60)));
        HeapList<Event> list = HeapList.create(schema, Event.class, 0, 4);
        Event own = new Event(-1);
        AtomicInteger runs = new AtomicInteger();
        // It throws what it has seen, since then only its reads are validated, and not its append.
        var seen = assertThrows(
                IllegalStateException.class,
                () -> scope.update(tx -> {
                    list.append(tx, own);
                    if (runs.getAndIncrement() == 0) for (int i = 0; i < others; i++) list.add(scope, new Event(i));
                    throw new IllegalStateException(String.valueOf(
                            switch (call) {
                                case "size" -> list.get(tx, list.size(tx) - 1);
                                case "add" -> list.get(tx, list.add(tx, new Event(-2)) - 1);
                                default -> list.stream(tx).toList().getLast().value();
                            }));
                }));
        assertEquals(own.toString(), seen.getMessage());
    }
}
