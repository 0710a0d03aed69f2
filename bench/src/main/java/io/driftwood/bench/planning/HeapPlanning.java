package io.driftwood.bench.planning;

import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpectationException;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.freight.Retry;
import io.driftwood.freight.service.CustomerOrder;
import io.driftwood.freight.service.DeclinedException;
import io.driftwood.freight.service.OrderTerms;
import io.driftwood.freight.service.PlanningService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import java.util.function.Function;

/** The service on Driftwood. Each call blocks a virtual thread of its own, and retries until the default deadline. */
public record HeapPlanning(Driftwood heap, PlanningService service, DoubleSupplier nodesCpuS) implements PlanningStore {
    @Override
    public CompletableFuture<Ending> replan(String order, List<Integer> voyages) {
        return CompletableFuture.supplyAsync(
                () -> transact(tx -> List.of(
                        voyages.size() == PlanningService.LEGS
                                ? service.replan(tx, order, voyages)
                                : service.replanAmong(tx, order, voyages))),
                Thread::startVirtualThread);
    }

    @Override
    public void awaitBookings(List<Integer> voyages) {
        try (TypedScope scope = service.scope()) {
            Retry.get(() -> scope.getAll(voyages.stream().map(service::voyage).toList()));
        }
    }

    /** See {@link PlanningService#optimise}. It blocks. */
    public Ending optimise(List<String> orders, int moves, Runnable think) {
        return transact(tx -> service.optimise(tx, orders, moves, think));
    }

    /** What it finds stands for what is stored. It blocks. */
    Ending search(String customer, boolean inTransaction) {
        Function<Context, List<OrderTerms>> search = in -> service.orders()
                .find(in, CustomerOrder.BY_CUSTOMER, customer)
                .map(entry -> entry.value().terms())
                .toList();
        if (inTransaction) return transact(search::apply);
        try (TypedScope scope = service.scope()) {
            return new Ending(Verdict.COMMITTED, 1, search.apply(scope));
        } catch (RefusedException e) {
            return new Ending(Verdict.MISSED, 1, List.of());
        }
    }

    private Ending transact(Function<TypedTransaction, List<OrderTerms>> body) {
        AtomicInteger attempts = new AtomicInteger();
        try (TypedScope scope = service.scope()) {
            try {
                List<OrderTerms> stored = scope.transact(tx -> {
                    attempts.incrementAndGet();
                    return body.apply(tx);
                });
                return new Ending(Verdict.COMMITTED, attempts.get(), stored);
            } catch (DeclinedException | ExpectationException | OutOfBoundsException e) {
                return new Ending(Verdict.DECLINED, attempts.get(), List.of());
            } catch (RefusedException e) {
                return new Ending(Verdict.MISSED, attempts.get(), List.of());
            } catch (OutcomeUnknownException unknown) {
                // The audit must know of every commit, however late.
                List<OrderTerms> stored = Retry.outcome(unknown).stream()
                        .flatMap(result -> ((List<?>) result).stream())
                        .map(OrderTerms.class::cast)
                        .toList();
                return new Ending(stored.isEmpty() ? Verdict.MISSED : Verdict.COMMITTED, attempts.get(), stored);
            }
        }
    }

    @Override
    public long requests() {
        return heap.requestsSent();
    }

    @Override
    public double serverCpuS() {
        return nodesCpuS.getAsDouble();
    }
}
