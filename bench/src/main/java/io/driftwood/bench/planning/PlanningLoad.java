package io.driftwood.bench.planning;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.bench.planning.PlanningStore.Ending;
import io.driftwood.bench.planning.PlanningStore.Verdict;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.WrongAnswerException;
import io.driftwood.freight.service.OrderTerms;
import io.driftwood.freight.service.PlanningService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Puts loads on a store, one at a time, and tells the audit of every commit. Each ends with no call in flight. */
public final class PlanningLoad {
    private static final int CHECKED_CHOICES = 50;
    private static final int OPTIMISER_READS = 50;
    private static final int OPTIMISER_WRITES = 10;
    private static final int SEARCHERS = 16;
    private static final Duration OPTIMISER_THINKS = Duration.ofSeconds(1);

    private final PlanningStore store;
    private final PlanningData data;
    private final PlanningAudit audit;
    private final AtomicLong inFlight = new AtomicLong();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    public PlanningLoad(PlanningStore store, PlanningData data, PlanningAudit audit) {
        this.store = store;
        this.data = data;
        this.audit = audit;
    }

    /**
     * Under load nobody can tell which voyages were the emptiest. So this makes some choices one at a time, on data that has just
     * been loaded, and throws if one is wrong.
     */
    public void checkChoices(int candidates) {
        long[] room = data.voyages().stream()
                .mapToLong(voyage -> voyage.capacity() - voyage.booked())
                .toArray();
        for (int number = 0; number < CHECKED_CHOICES; number++) {
            OrderTerms old = data.order(number);
            List<Integer> offered = data.drawVoyages(ThreadLocalRandom.current())
                    .limit(candidates)
                    .toList();
            store.awaitBookings(offered);
            CompletableFuture<Ending> call = store.replan(old.id(), offered);
            store.flush();
            for (OrderTerms moved : call.join().stored()) {
                audit.acknowledged(moved);
                long least = moved.voyages().stream()
                        .mapToLong(voyage -> room[voyage])
                        .min()
                        .orElseThrow();
                boolean passedOver = offered.stream()
                        .filter(voyage -> !data.voyages().get(voyage).cancelled())
                        .anyMatch(voyage ->
                                room[voyage] > least && !moved.voyages().contains(voyage));
                if (passedOver || !offered.containsAll(moved.voyages()))
                    throw new WrongAnswerException(moved.voyages() + " are not the emptiest of " + offered);
                for (int voyage : old.voyages()) room[voyage] += old.slots();
                for (int voyage : moved.voyages()) room[voyage] -= old.slots();
            }
        }
    }

    /** Each caller makes its next replan, among so many voyages, when its last has ended. A call counts if it ends in the time. */
    public ObjectNode closedLoop(int candidates, int callers, Duration warmUp, Duration length) {
        AtomicReference<@Nullable CallTally> current = new AtomicReference<>(new CallTally(store));
        for (int i = 0; i < callers; i++) callOnAndOn(candidates, current);
        store.flush();
        sleep(warmUp);
        CallTally measured = new CallTally(store);
        current.set(measured);
        sleep(length);
        current.set(null);
        ObjectNode figures = measured.figures().put("callers", callers);
        awaitQuiet();
        return figures;
    }

    private void callOnAndOn(int candidates, AtomicReference<@Nullable CallTally> current) {
        long beganNs = System.nanoTime();
        replan(candidates, ending -> {
            CallTally tally = current.get();
            if (tally == null) return;
            tally.add(ending, System.nanoTime() - beganNs);
            callOnAndOn(candidates, current);
        });
    }

    /** Indexed replans arrive as a Poisson process until something else is done, and are timed from when they were due. */
    public ObjectNode openLoop(double ratePerS, Runnable meanwhile) {
        CallTally tally = new CallTally(store);
        var other = CompletableFuture.runAsync(meanwhile, Thread::startVirtualThread);
        for (long nextNs = System.nanoTime(); !other.isDone(); ) {
            long dueNs = nextNs;
            sleepUntil(dueNs);
            replan(PlanningService.LEGS, ending -> tally.add(ending, System.nanoTime() - dueNs));
            store.flush();
            nextNs += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / ratePerS);
        }
        other.join();
        awaitQuiet();
        return tally.figures();
    }

    /** The figures are those of the replans, for so long without the optimiser, and then beside one call of it after another. */
    public ObjectNode besideOptimiser(HeapPlanning optimiser, double ratePerS, Duration length) {
        ObjectNode alone = openLoop(ratePerS, () -> sleep(length));
        CallTally calls = new CallTally(store);
        ObjectNode beside = openLoop(ratePerS, () -> {
            for (long endNs = System.nanoTime() + length.toNanos(); System.nanoTime() - endNs < 0; ) {
                long beganNs = System.nanoTime();
                // It goes through the whole book, so its orders are uniform even if the planners' are not.
                List<String> orders = ThreadLocalRandom.current()
                        .ints(0, data.orders())
                        .distinct()
                        .limit(OPTIMISER_READS)
                        .mapToObj(PlanningData::id)
                        .toList();
                Ending ending = optimiser.optimise(orders, OPTIMISER_WRITES, () -> sleep(OPTIMISER_THINKS));
                ending.stored().forEach(audit::acknowledged);
                calls.add(ending, System.nanoTime() - beganNs);
            }
        });
        beside.set("p50_ms_alone", alone.get("p50_ms"));
        beside.set("p99_ms_alone", alone.get("p99_ms"));
        return beside.put("optimiser_calls", calls.calls())
                .put("optimiser_attempts", calls.attempts())
                .put("optimiser_commits", calls.count(Verdict.COMMITTED))
                .put("optimiser_share", CallTally.ratio(calls.count(Verdict.COMMITTED), calls.calls()));
    }

    /** The figures are those of a few callers, who each list one customer's orders after another beside the replans. */
    public ObjectNode besideSearches(HeapPlanning searched, boolean inTransaction, double ratePerS, Duration length) {
        Map<String, Long> orderCounts = IntStream.range(0, data.orders())
                .mapToObj(data::order)
                .collect(Collectors.groupingBy(OrderTerms::customer, Collectors.counting()));
        CallTally searches = new CallTally(store);
        long endNs = System.nanoTime() + length.toNanos();
        ObjectNode replans = openLoop(
                ratePerS,
                () -> Parallel.forEach(SEARCHERS, SEARCHERS, _ -> {
                    for (long beganNs; (beganNs = System.nanoTime()) - endNs < 0; ) {
                        String customer = PlanningData.customer(
                                ThreadLocalRandom.current().nextInt(PlanningData.CUSTOMERS));
                        Ending ending = searched.search(customer, inTransaction);
                        searches.add(ending, System.nanoTime() - beganNs);
                        boolean isRight = ending.stored().size() == orderCounts.getOrDefault(customer, 0L)
                                && ending.stored().stream()
                                        .allMatch(order -> order.customer().equals(customer));
                        if (ending.verdict() == Verdict.COMMITTED && !isRight)
                            throw new WrongAnswerException("a search has found other orders than those of " + customer);
                    }
                }));
        return searches.figures().put("in_transaction", inTransaction).set("replan_p99_ms", replans.get("p99_ms"));
    }

    private void replan(int candidates, Consumer<Ending> then) {
        RandomGenerator random = ThreadLocalRandom.current();
        inFlight.incrementAndGet();
        var _ = store.replan(
                        data.drawOrder(random),
                        data.drawVoyages(random).limit(candidates).toList())
                .thenAccept(ending -> {
                    ending.stored().forEach(audit::acknowledged);
                    then.accept(ending);
                })
                .whenComplete((_, thrown) -> {
                    if (thrown != null) failure.compareAndSet(null, thrown);
                    inFlight.decrementAndGet();
                });
    }

    private void awaitQuiet() {
        while (inFlight.get() > 0) {
            store.flush();
            sleep(Duration.ofMillis(1));
        }
        Throwable first = failure.get();
        if (first != null) throw new IllegalStateException("a replan has failed", first);
    }

    public static void sleep(Duration time) {
        sleepUntil(System.nanoTime() + time.toNanos());
    }

    private static void sleepUntil(long endNs) {
        while (System.nanoTime() - endNs < 0) LockSupport.parkNanos(endNs - System.nanoTime());
    }
}
