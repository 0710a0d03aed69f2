package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Immutable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B12 and B13. */
class KeyOnlyIndexTest extends IndexCase {
    private static final Index<Order, Integer> BY_PORT = Index.of("port", Integer.class, Order::port);

    @Immutable
    record Order(int port, int version) {}

    private final Program<Order> program;

    KeyOnlyIndexTest(Driftwood heap) {
        super(heap);
        program = open(Order.class, BY_PORT);
        program.put("a", new Order(1, 0));
        program.put("b", new Order(1, 0));
    }

    private View indexRoot() {
        var raw = program.scope().raw();
        return raw.read(requireNonNull(raw.getRef(program.map().ref(), 1)));
    }

    /** Runs a search that takes so many hits, with a write between its first attempt and the commit. Gives what each attempt found. */
    private List<List<Integer>> versionsFound(int hits, Runnable meanwhile) {
        List<List<Integer>> found = new ArrayList<>();
        program.scope().update(tx -> {
            found.add(program.map()
                    .find(tx, BY_PORT, 1)
                    .limit(hits)
                    .map(entry -> entry.value().version())
                    .toList());
            if (found.size() == 1) meanwhile.run();
        });
        return found;
    }

    @Test
    void aWriteThatKeepsItsKeyLeavesTheIndexAlone() {
        long marker = indexRoot().getId(0);
        program.put("a", new Order(1, 1));
        assertEquals(
                List.of(marker, marker),
                List.of(indexRoot().getId(0), indexRoot().getId(1)));
    }

    @Test
    void aTransactionDependsOnTheHitsThatItTakesAndOnNoOthers() {
        List<String> keys = program.find(BY_PORT, 1);
        assertEquals(List.of(List.of(0)), versionsFound(1, () -> program.put(keys.get(1), new Order(1, 1))));
        assertEquals(
                List.of(List.of(0, 1), List.of(0, 2)),
                versionsFound(2, () -> program.put(keys.get(1), new Order(1, 2))));
    }

    @Test
    void aSearchHasTheEntriesOfWhenItBegan() {
        program.scope().update(tx -> {
            program.map().put(tx, "a", new Order(1, 1));
            var hits = program.map().find(tx, BY_PORT, 1);
            program.map().put(tx, "a", new Order(2, 2));
            program.map().remove(tx, "b");
            assertEquals(
                    Map.of("a", new Order(1, 1), "b", new Order(1, 0)),
                    hits.collect(Collectors.toMap(HeapEntry::key, HeapEntry::value)));
        });
        assertEquals(List.of("a"), program.within(BY_PORT, Range.all()));
    }

    @Test
    void aTransactionDoesNotPassOverAnEntryThatTheMapLacks() {
        View leaf = indexRoot();
        program.remove("a");
        program.remove("b");
        program.scope()
                .update(tx -> tx.raw()
                        .putEntry(
                                leaf.ref(), leaf.getBytes(1), 64, program.map().ref()));
        assertThrows(DeclarationException.class, () -> program.find(BY_PORT, 1));
    }

    @Test
    void oneThatIsDeclaredAsCoveringMustBeSoButTheOtherWayRoundIsFine() {
        assertThrows(DeclarationException.class, () -> open(Order.class, BY_PORT.covering()));
        Index<Order, Integer> byVersion = Index.of("version", Integer.class, Order::version);
        open(Order.class, byVersion.covering());
        assertEquals(2, open(Order.class, byVersion).find(byVersion, 0).size());
    }

    @Test
    void aWrongGuessRunsTheBodyAgainButNeverFailsATransactionThatHasOneAttempt() {
        Program<Order> other = open(Order.class);
        AtomicInteger attempts = new AtomicInteger();
        for (int round = 0; round < 8; round++) {
            int port = 100 + round;
            for (int i = 0; i < 60; i++) program.put("a", new Order(i, 0));
            // This splits the leaf that the first program remembers for the highest keys.
            other.map().putAll(other.scope(), orders(port));
            program.scope().transactOnce(tx -> program.map().put(tx, "b", new Order(port + 1, 0)) == null);
            other.map().putAll(other.scope(), orders(port + 100));
            program.scope().update(tx -> {
                attempts.incrementAndGet();
                program.map().put(tx, "b", new Order(port + 101, 0));
            });
            assertEquals(List.of("b"), other.find(BY_PORT, port + 101));
        }
        assertTrue(attempts.get() > 8, "no guess was wrong");
    }

    @Test
    void aGuessPutsNothingInAnIndexThatAnotherProgramHasDropped() {
        for (int port = 0; port < 20; port++) program.put("a", new Order(port, 0));
        View root = indexRoot();
        open(Order.class).map().dropIndex("port");
        for (int port = 0; port < 3; port++) program.put("c" + port, new Order(port, 0));
        assertEquals(0, program.scope().raw().read(root.ref()).refCount());
    }

    private static Map<String, Order> orders(int port) {
        return IntStream.range(0, 200).boxed().collect(Collectors.toMap(i -> port + "/" + i, _ -> new Order(port, 0)));
    }

    @Test
    void aScopesPutAllDoesNotConflictWithItself() {
        Map<String, Order> all = IntStream.range(0, 3000)
                .boxed()
                .collect(Collectors.toMap(i -> "k" + i, i -> new Order(100 + i % 100, 0)));
        long before = heap.requestsSent();
        heap.await(program.map().putAllAsync(program.scope(), all));
        assertTrue(heap.requestsSent() - before < 2L * all.size());
        assertEquals(3002, program.within(BY_PORT, Range.all()).size());
    }
}
