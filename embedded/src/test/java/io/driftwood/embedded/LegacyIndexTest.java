package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Immutable;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A map has an index that a function built, and the upgrade is finished. {@code IndexUpgradeTest} has the release's own client. */
class LegacyIndexTest extends IndexCase {
    private static final Index<Order, Integer> BY_VOYAGE = Index.ofEach("voyage", Integer.class, Order::voyages);
    private static final int ORDERS = 1000;

    @Immutable
    record Order(List<Integer> voyages, long weight) {}

    LegacyIndexTest(Driftwood heap) {
        super(heap);
    }

    /** The program that it gives has learnt the index before its line was changed, and so goes on keeping and searching it. */
    private Program<Order> withLegacyIndex(String line) {
        Program<Order> running = open(Order.class, BY_VOYAGE.covering());
        running.map()
                .load(IntStream.range(0, ORDERS).mapToObj(i -> Map.entry("k" + i, new Order(List.of(i), 1))), _ -> {});
        running.redeclare(line);
        return running;
    }

    private static List<String> indexesOf(Program<?> program) {
        View header = program.scope().raw().read(program.map().ref());
        return IntStream.range(1, header.refCount())
                .filter(field -> !header.isNull(field))
                .mapToObj(header::getString)
                .toList();
    }

    @Test
    void aProgramThatDoesNotDeclareItReadsTheWholeMapAndWritesOnceItIsDropped() {
        withLegacyIndex("voyage from ?Order.weight!*Order.weight by Integer");
        Program<Order> program = open(Order.class);
        assertEquals(ORDERS, program.map().stream(program.scope()).count());
        assertThrows(DeclarationException.class, () -> program.find(BY_VOYAGE, 1));
        var refusal = assertThrows(DeclarationException.class, () -> program.remove("k1"));
        assertTrue(String.valueOf(refusal.getMessage()).contains("came from a function"), refusal::getMessage);
        assertTrue(program.map().dropIndex("voyage"));
        program.remove("k1");
        assertEquals(ORDERS - 1, program.map().size(program.scope()));
    }

    @Test
    void oneThatDeclaresItsNameReplacesItOnce() {
        Program<Order> running = withLegacyIndex("voyage by Integer");
        Program<Order> unaware = open(Order.class);
        open(Order.class, BY_VOYAGE);
        Program<Order> program = open(Order.class, BY_VOYAGE);
        assertEquals(List.of("voyage from keys:voyages[] by Integer"), indexesOf(program));
        assertEquals(3, program.scope().raw().read(program.map().ref()).refCount());
        unaware.put("k1", new Order(List.of(2), 1));
        running.remove("k2");
        assertEquals(List.of("k1"), running.find(BY_VOYAGE, 2));
        assertEquals(ORDERS - 1, program.within(BY_VOYAGE, Range.all()).size());
    }

    @Test
    void itsSuccessorMayHaveOtherKeys() {
        withLegacyIndex("voyage from ? by Integer");
        Index<Order, Long> byWeight = Index.derived("voyage", Long.class, Order::weight);
        Program<Order> program = open(Order.class, byWeight);
        assertEquals(ORDERS, program.find(byWeight, 1L).size());
        assertEquals(List.of("voyage from keys:=weight by Long"), indexesOf(program));
    }

    @Test
    void itStaysIfItsSuccessorCannotBeBuilt() {
        Program<Order> running = withLegacyIndex("voyage from ? by Integer");
        assertThrows(PartlyDoneException.class, () -> open(Order.class, Index.on("voyage", Byte.class, "voyages[]")));
        assertEquals(2, indexesOf(running).size());
        assertEquals(List.of("k7"), running.find(BY_VOYAGE, 7));
        assertTrue(running.map().dropIndex("voyage"));
        assertEquals(List.of(), indexesOf(running));
    }

    @Test
    void aValueWithAllTheKeysThatItMayHaveDoesNotStopTheReplacement() {
        List<Integer> voyages =
                IntStream.range(0, Limit.INDEX_KEYS.max()).boxed().toList();
        withLegacyIndex("voyage from ? by Integer").put("k0", new Order(voyages, 1));
        assertEquals(List.of("k0"), open(Order.class, BY_VOYAGE).find(BY_VOYAGE, ORDERS));
    }

    @Test
    void aSearchThatIsUnderWayGoesOnInTheSuccessor() {
        Program<Order> running = withLegacyIndex("voyage from ? by Integer");
        Iterator<HeapEntry<String, Order>> up =
                running.map().find(running.scope(), BY_VOYAGE, Range.atLeast(5)).iterator();
        Iterator<HeapEntry<String, Order>> down = running.map()
                .find(running.scope(), BY_VOYAGE, Range.atLeast(5).descending())
                .iterator();
        List<String> rising = new ArrayList<>(List.of(up.next().key()));
        List<String> falling = new ArrayList<>(List.of(down.next().key()));
        open(Order.class, BY_VOYAGE);
        up.forEachRemaining(each -> rising.add(each.key()));
        down.forEachRemaining(each -> falling.add(each.key()));
        List<String> all = IntStream.range(5, ORDERS).mapToObj(i -> "k" + i).toList();
        assertEquals(all, rising);
        assertEquals(all.reversed(), falling);
    }

    @Test
    void aTransactionThatIsUnderWayLosesNoWrite() {
        Program<Order> running = withLegacyIndex("voyage from ? by Integer");
        AtomicBoolean isFirst = new AtomicBoolean(true);
        running.scope().update(tx -> {
            running.map().put(tx, "k1", new Order(List.of(-1), 1));
            if (isFirst.getAndSet(false)) open(Order.class, BY_VOYAGE);
            assertEquals(1, running.map().find(tx, BY_VOYAGE, -1).count());
        });
        assertEquals(List.of("k1"), running.find(BY_VOYAGE, -1));
        assertFalse(running.find(BY_VOYAGE, 1).contains("k1"));
    }
}
