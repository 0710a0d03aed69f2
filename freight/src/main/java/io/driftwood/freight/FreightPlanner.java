package io.driftwood.freight;

import io.driftwood.client.ConflictException;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link ReplanTransaction}s, and keeps the records by which the heap is checked. One serves a whole process.
 *
 * <p>A replan comes in two forms: with blocking calls, and with futures, which keep it on the client's loop from start to
 * end. journal/planner-threads.md compares them.
 */
public final class FreightPlanner {
    private static final long PICKER_LASTS_NS = 5_000_000_000L;
    private static final int MAX_DRAWS = 4096;
    private static final int REMEMBERED_ORDERS = 1 << 16;

    private final OrderBook book;
    private final Share seat;
    private final AckedWrites ackedWrites = new AckedWrites();
    private final AtomicLong plansMade = new AtomicLong();
    private final long startNs = System.nanoTime();
    private volatile Rotation rotation;
    private volatile boolean scatters;
    private volatile boolean owns;

    /** For recent orders, {@code order << 32 | version}: a version that is known to have been published. */
    private final AtomicLongArray versionsSeen = new AtomicLongArray(REMEMBERED_ORDERS);

    /** @param won false if another replan of the order published first, so that this one changed nothing */
    public record Replan(long order, long seenPlan, long newPlan, boolean won) {}

    private record Rotation(
            long turn, ShardPicker picker, @Nullable Territory territory) {}

    /** @param seat which of the book's planners this is */
    public FreightPlanner(OrderBook book, Share seat) {
        this.book = book;
        this.seat = seat;
        rotation = rotate(0);
    }

    /** Whether to scatter, and to keep to its own orders, even if the workload does not. No replan may be running. */
    public void override(boolean scatter, boolean owners) {
        scatters = scatter;
        owns = owners;
        rotation = rotate(rotation.turn);
    }

    /** An owner passes over the orders of others, so each order is as popular as it would be without owners. */
    public long pickOrder(Zipf orders, RandomGenerator random) {
        Territory territory = rotation.territory;
        long order = orders.next(random);
        // A node that joined after the book was loaded has no orders.
        for (int left = MAX_DRAWS; territory != null && !territory.has(book.shardOf(order)) && left > 0; left--)
            order = orders.next(random);
        return order;
    }

    /** Every race that it has been told it won. */
    public AckedWrites ackedWrites() {
        return ackedWrites;
    }

    /** A plan id that is this planner's alone. It decides all of the plan's data, and where its objects go. */
    public long nextPlan() {
        return plansMade.getAndIncrement() * seat.of() + seat.index();
    }

    public Replan replan(long order) {
        return replan(order, nextPlan(), false);
    }

    public Replan replan(long order, long plan, boolean migrate) {
        try (TypedScope scope = book.scope()) {
            return replan(scope, order, plan, migrate);
        }
    }

    /**
     * Makes one attempt to replace an order's plan.
     *
     * @param migrate whether to go on, if it wins, and move one of the new objects to another node
     */
    public Replan replan(TypedScope scope, long order, long plan, boolean migrate) {
        RandomGenerator random = randomFor(plan);
        PlanDraft draft = new PlanDraft(book, order, plan, picker(), random);
        long seen = lastSeen(order);
        List<Handle<?>> made;
        try {
            made = ReplanTransaction.replan(scope, book, draft);
        } catch (DriftwoodException failure) {
            Replan lost = ended(draft, seen, failure);
            if (failure instanceof ConflictException) return lost;
            throw failure;
        }
        Replan won = ended(draft, seen, null);
        if (migrate) book.heap().await(migrate(scope, made, random));
        return won;
    }

    /** The same with futures. */
    public CompletableFuture<Replan> replanAsync(TypedScope scope, long order, long plan, boolean migrate) {
        RandomGenerator random = randomFor(plan);
        PlanDraft draft = new PlanDraft(book, order, plan, picker(), random);
        long seen = lastSeen(order);
        CompletableFuture<List<Handle<?>>> made = ReplanTransaction.replanAsync(scope, book, draft);
        CompletableFuture<Replan> ended = made.handle((_, failure) -> {
            Replan replan = ended(draft, seen, failure);
            if (failure == null || failure instanceof ConflictException) return replan;
            throw Retry.passedOn(failure);
        });
        if (!migrate) return ended;
        return ended.thenCompose(
                replan -> replan.won ? migrate(scope, made.join(), random).thenApply(_ -> replan) : ended);
    }

    /** Keeps the records of a replan's transaction, however it went. */
    private Replan ended(PlanDraft draft, long seen, @Nullable Throwable failure) {
        long order = draft.orderNumber;
        if (failure != null && !(failure instanceof ConflictException))
            noteDoubt(failure, order, draft.fingerprint(), _ -> true);
        // No version means that the read failed.
        if (draft.version() > 0) checkRead(order, draft.version() - 1, seen);
        if (failure == null) noteWin(order, draft.version(), draft.fingerprint());
        return new Replan(order, draft.replacedPlan(), draft.id, failure == null);
    }

    public Proposal propose(TypedScope scope, long order, long plan, int tag, long startNs) {
        return book.heap().await(proposeAsync(scope, order, plan, tag, startNs, (_, _) -> {}));
    }

    /**
     * Does all of a replan but point the order at it, which is for another planner to {@link #publish}.
     *
     * @param passOn is given the proposal inside the transaction that makes its plan, so that it can send it
     */
    public CompletableFuture<Proposal> proposeAsync(
            TypedScope scope,
            long order,
            long plan,
            int tag,
            long startNs,
            BiConsumer<TypedTransaction, Proposal> passOn) {
        PlanDraft draft = new PlanDraft(book, order, plan, picker(), randomFor(plan));
        long seen = lastSeen(order);
        // The read is outside the transaction, since it is the publisher that must find the order unchanged.
        return book.readAsync(scope, order)
                .thenCompose(old -> scope.transactOnceAsync(tx -> {
                    checkRead(order, old.version(), seen);
                    draft.follow(old);
                    Handle<Shipment> shipment = tx.declare(Shipment.class, draft.place(PlanPart.SHIPMENT));
                    ReplanTransaction.definePlan(tx, draft, old.order().handle(), shipment);
                    Proposal proposal = new Proposal(
                            old.order().handle(),
                            old.shipment().handle(),
                            shipment,
                            order,
                            plan,
                            draft.version(),
                            tag,
                            startNs);
                    passOn.accept(tx, proposal);
                    return CompletableFuture.completedFuture(proposal);
                }));
    }

    public boolean publish(TypedScope scope, Proposal proposal) {
        return book.heap().await(publishAsync(scope, proposal));
    }

    /** Says whether the proposal won. */
    public CompletableFuture<Boolean> publishAsync(TypedScope scope, Proposal proposal) {
        return scope.compareAndSetAsync(proposal.order(), Order.SHIPMENT, proposal.replaces(), proposal.shipment())
                .whenComplete((won, failure) -> {
                    if (failure != null)
                        noteDoubt(failure, proposal.orderNumber(), proposal.fingerprint(), Boolean.TRUE::equals);
                    else if (won) noteWin(proposal.orderNumber(), proposal.version(), proposal.fingerprint());
                });
    }

    private void noteWin(long order, long version, long fingerprint) {
        ackedWrites.add(order, 1, fingerprint);
        saw(order, version);
    }

    /** @param isWin judges the call's result, should that come late */
    private void noteDoubt(Throwable failure, long order, long fingerprint, Predicate<Object> isWin) {
        if (!(Retry.cause(failure) instanceof DriftwoodException e && e.mayHaveTakenEffect())) return;
        ackedWrites.doubt(order, fingerprint);
        if (!(e instanceof OutcomeUnknownException unknown)) return;
        var _ = unknown.outcome().whenComplete((result, late) -> {
            if (late == null) ackedWrites.resolve(order, fingerprint, isWin.test(result));
            else if (Retry.cause(late) instanceof ConflictException) ackedWrites.resolve(order, fingerprint, false);
        });
    }

    private long lastSeen(long order) {
        return versionsSeen.get((int) (order % REMEMBERED_ORDERS));
    }

    /** @param seen as it was before the read began */
    private void checkRead(long order, long version, long seen) {
        if (seen >>> 32 == order && version < (int) seen)
            throw new WrongAnswerException(order, "version " + version + " was read after version " + (int) seen);
        saw(order, version);
    }

    private CompletableFuture<Void> migrate(TypedScope scope, List<Handle<?>> plan, RandomGenerator random) {
        Handle<?> object = plan.get(random.nextInt(plan.size()));
        int destination = picker().awayFrom(object.ref().homeShard(), random);
        return scope.raw().async().migrate(object.ref(), Place.onShard(destination));
    }

    /** A race here can put back an older version, which only makes the next check more lenient. */
    private void saw(long order, long version) {
        versionsSeen.setRelease((int) (order % REMEMBERED_ORDERS), order << 32 | version);
    }

    private RandomGenerator randomFor(long plan) {
        return new SplittableRandom(Checksum.mix(book.workload().seed(), plan));
    }

    private ShardPicker picker() {
        long turn = (System.nanoTime() - startNs) / PICKER_LASTS_NS;
        if (rotation.turn != turn) rotation = rotate(turn);
        return rotation.picker;
    }

    /** The planners start evenly spaced round the nodes, and move at the same pace. An owner stays where it is. */
    private Rotation rotate(long turn) {
        var nodes = book.heap().nodes();
        Territory territory = owns || book.workload().owners() ? new Territory(nodes, seat) : null;
        long place = territory != null
                ? territory.first
                : (long) seat.index() * Math.max(nodes.size(), seat.of()) / seat.of() + turn;
        return new Rotation(
                turn, new ShardPicker(nodes, place, scatters || book.workload().scatter()), territory);
    }
}
