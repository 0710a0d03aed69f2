package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.driftwood.bench.planning.HeapContents;
import io.driftwood.bench.planning.HeapPlanning;
import io.driftwood.bench.planning.PlanningAudit;
import io.driftwood.bench.planning.PlanningData;
import io.driftwood.bench.planning.PlanningLoad;
import io.driftwood.bench.planning.PlanningStore.Contents;
import io.driftwood.bench.planning.PlanningStore.Ending;
import io.driftwood.bench.planning.PlanningStore.Verdict;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.freight.service.CustomerOrder;
import io.driftwood.freight.service.OrderTerms;
import io.driftwood.freight.service.PlanningService;
import io.driftwood.freight.service.Voyage;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** The planning service is right, and its audit notices when the data is not. */
class PlanningAuditTest extends SmallCluster {
    private static final String ORDER = PlanningData.id(0);

    private final PlanningData data = new PlanningData(1, 200, 40, 0.99, 0);
    private PlanningService service;
    private HeapPlanning store;
    private PlanningAudit audit;

    @BeforeEach
    void load(TestInfo test) {
        String name = test.getTestMethod().orElseThrow().getName();
        PlanningService.load(heap, name, data.voyages(), data.orders(), data::order);
        service = new PlanningService(heap, name);
        store = new HeapPlanning(heap, service, () -> 0);
        audit = new PlanningAudit(data);
    }

    @AfterEach
    void close() {
        service.close();
    }

    @Test
    void racingPlannersAndTheOptimiserPassTheAudit() {
        PlanningLoad load = new PlanningLoad(store, data, audit);
        load.checkChoices(20);
        for (int candidates : new int[] {3, 20}) {
            JsonNode figures = load.closedLoop(candidates, 4, Duration.ZERO, Duration.ofSeconds(3));
            assertTrue(figures.get("attempts_per_commit").asDouble() >= 1, figures.toString());
        }
        Ending optimised =
                store.optimise(IntStream.range(0, 50).mapToObj(PlanningData::id).toList(), 10, () -> {});
        assertEquals(10, optimised.stored().size());
        optimised.stored().forEach(audit::acknowledged);
        assertEquals(List.of(), audit.check(new HeapContents(service)));
    }

    @Test
    void aReplanTakesTheEmptiestVoyagesAndNoneThatIsCancelledOrFull() {
        for (int barred : new int[] {PlanningData.CANCELLED_VOYAGE, PlanningData.FULL_VOYAGE})
            assertEquals(
                    Verdict.DECLINED,
                    store.replan(ORDER, List.of(1, barred, 2)).join().verdict());
        List<Integer> emptiest = data.voyages().subList(0, 20).stream()
                .filter(voyage -> !voyage.cancelled())
                .sorted(Comparator.comparingLong(voyage -> voyage.booked() - voyage.capacity()))
                .map(Voyage::number)
                .limit(3)
                .toList();
        OrderTerms moved = replan(IntStream.range(0, 20).boxed().toList());
        assertEquals(emptiest, moved.voyages());
        audit.acknowledged(moved);
        assertEquals(List.of(), audit.check(new HeapContents(service)));
    }

    @Test
    void itNoticesSpoiltBookings() {
        spoil(tx -> tx.add(service.voyage(3), Voyage.BOOKED, 1));
        assertNotices("a voyage is Voyage[number=3,");
    }

    @Test
    void itNoticesABookingOnACancelledVoyage() {
        spoil(tx -> tx.set(service.voyage(PlanningData.CANCELLED_VOYAGE), Voyage.CANCELLED, false));
        audit.acknowledged(replan(List.of(1, 2, PlanningData.CANCELLED_VOYAGE)));
        assertNotices("is cancelled, but booked");
    }

    @Test
    void itNoticesAMissingOrderAndAnothersPlan() {
        spoil(tx -> {
            CustomerOrder gone = requireNonNull(service.orders().get(tx, PlanningData.id(1)));
            service.orders().remove(tx, gone.id());
            service.orders().put(tx, ORDER, new CustomerOrder(data.order(0), gone.plan()));
        });
        assertNotices("there are 199 orders", "an order is null", "planOrder=LF-1,");
    }

    @Test
    void itNoticesACommitThatWasNotAcknowledgedOrWasLost() {
        OrderTerms moved = replan(List.of(1, 2, 3));
        assertNotices("an order is");
        audit.acknowledged(moved);
        assertEquals(List.of(), audit.check(new HeapContents(service)));
        audit.acknowledged(data.order(0).movedTo(List.of(4, 5, 6)));
        assertNotices("2 commits for 1 versions");
    }

    /** No public call can spoil an index, so this spoils what its searches give. */
    @Test
    void itNoticesAnIndexThatLacksRepeatsOrMisfilesAnOrder() {
        List<UnaryOperator<List<?>>> faults = List.of(
                found -> found.subList(1, found.size()),
                found -> with(found, found.getFirst()),
                found -> with(found.subList(1, found.size()), data.order(0).movedTo(List.of(1, 2, 3))));
        Map.of("ofCustomer", "customer", "ofPort", "port", "dueIn", "due time", "onVoyage", "voyage")
                .forEach((search, index) -> {
                    for (var fault : faults) {
                        List<String> wrong = audit.check(spoiling(search, fault));
                        assertTrue(!wrong.isEmpty(), search);
                        for (String line : wrong) assertTrue(line.startsWith("the index by " + index), line);
                    }
                });
    }

    private Contents spoiling(String search, UnaryOperator<List<?>> fault) {
        Contents real = new HeapContents(service);
        return (Contents) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Contents.class}, (_, method, arguments) -> {
                    Object result = method.invoke(real, arguments);
                    return method.getName().equals(search) && result instanceof List<?> found && !found.isEmpty()
                            ? fault.apply(found)
                            : result;
                });
    }

    private static List<?> with(List<?> some, Object more) {
        List<Object> all = new ArrayList<>(some);
        all.add(more);
        return all;
    }

    private OrderTerms replan(List<Integer> voyages) {
        return store.replan(ORDER, voyages).join().stored().getFirst();
    }

    private void spoil(Consumer<TypedTransaction> change) {
        try (TypedScope scope = service.scope()) {
            scope.update(change);
        }
    }

    private void assertNotices(String... faults) {
        String wrong = String.join("\n", audit.check(new HeapContents(service)));
        for (String fault : faults) assertTrue(wrong.contains(fault), fault + " is not in:\n" + wrong);
    }
}
