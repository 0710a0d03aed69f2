package io.driftwood.freight;

import io.driftwood.client.DriftwoodException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Result;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedBatch;
import io.driftwood.client.typed.TypedScope;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;

/**
 * Replans orders. One serves a whole process.
 *
 * <p>It is written with futures, so that a replan stays on the client's loop from start to end: see
 * journal/planner-threads.md. Each call has a blocking form too.
 */
public final class FreightPlanner {
    private static final long PICKER_LASTS_NS = 5_000_000_000L;
    private static final int REMEMBERED_ORDERS = 1 << 16;

    private final OrderBook book;
    private final Share seat;
    private final AckedWrites ackedWrites = new AckedWrites();
    private final AtomicLong plansMade = new AtomicLong();
    private final long startNs = System.nanoTime();
    private volatile Rotation rotation;
    private volatile boolean scatters;

    /** For recent orders, {@code order << 32 | version}: a version that is known to have been published. */
    private final AtomicLongArray versionsSeen = new AtomicLongArray(REMEMBERED_ORDERS);

    /** @param won false if another replan of the order published first, so that this one's plan is garbage */
    public record Replan(long order, long seenPlan, long newPlan, boolean won) {}

    private record Rotation(long turn, ShardPicker picker) {}

    /** A new plan, which its builder has yet to commit. */
    private record Drawn(FreightPlan old, PlanDraft draft, PlanDraft.Parts parts, OneRoundBuilder builder) {
        Proposal proposal(int tag, long startNs) {
            return new Proposal(
                    old.order().handle(),
                    old.shipment().handle(),
                    parts.shipment(),
                    draft.orderNumber,
                    draft.id,
                    draft.version,
                    tag,
                    startNs);
        }
    }

    /** @param seat which of the book's planners this is */
    public FreightPlanner(OrderBook book, Share seat) {
        this.book = book;
        this.seat = seat;
        rotation = rotate(0);
    }

    /** Whether to scatter from now on even if the workload does not. No replan may be running. */
    public void scatter(boolean anyway) {
        scatters = anyway;
        rotation = rotate(rotation.turn);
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
            return book.heap().await(replanAsync(scope, order, plan, migrate));
        }
    }

    /**
     * Reads an order and its plan, builds another, and publishes it with one compare-and-set. Nothing is deleted.
     *
     * @param migrate whether to go on and move one of the new objects to another node
     */
    public CompletableFuture<Replan> replanAsync(TypedScope scope, long order, long plan, boolean migrate) {
        RandomGenerator random = randomFor(plan);
        return draw(scope, order, plan, random).thenCompose(drawn -> {
            CompletableFuture<Replan> published = drawn.builder
                    .commitAlmost()
                    .thenCompose(last -> publish(last, drawn.proposal(0, 0)))
                    .thenApply(won -> new Replan(order, drawn.old.id(), plan, won));
            if (!migrate) return published;
            return published.thenCompose(
                    replan -> migrate(scope, drawn.parts.any(random), random).thenApply(_ -> replan));
        });
    }

    public Proposal propose(TypedScope scope, long order, long plan, int tag, long startNs) {
        return book.heap().await(proposeAsync(scope, order, plan, tag, startNs));
    }

    /** Does all of a replan but its compare-and-set, which is for another planner to {@link #publish}. */
    public CompletableFuture<Proposal> proposeAsync(TypedScope scope, long order, long plan, int tag, long startNs) {
        return draw(scope, order, plan, randomFor(plan))
                .thenCompose(drawn -> drawn.builder.commit().thenApply(_ -> drawn.proposal(tag, startNs)));
    }

    public boolean publish(TypedScope scope, Proposal proposal) {
        return book.heap().await(publishAsync(scope, proposal));
    }

    /** Says whether the proposal won. */
    public CompletableFuture<Boolean> publishAsync(TypedScope scope, Proposal proposal) {
        return publish(scope.batch(), proposal);
    }

    private CompletableFuture<Drawn> draw(TypedScope scope, long order, long plan, RandomGenerator random) {
        ShardPicker.Layout layout = picker().choose(book.shardOf(order), random);
        OneRoundBuilder builder = new OneRoundBuilder(scope, layout);
        long seen = versionsSeen.get((int) (order % REMEMBERED_ORDERS));
        return book.readAsync(scope, order).thenCombine(builder.ready(), (old, _) -> {
            if (seen >>> 32 == order && old.version() < (int) seen)
                throw new WrongAnswerException(
                        order, "version " + old.version() + " was read after version " + (int) seen);
            saw(order, old.version());
            PlanDraft draft = PlanDraft.after(book, old, plan, random);
            return new Drawn(old, draft, draft.draw(builder, old.order().handle()), builder);
        });
    }

    private CompletableFuture<Boolean> publish(TypedBatch batch, Proposal proposal) {
        Result<Boolean> won =
                batch.compareAndSet(proposal.order(), Order.SHIPMENT, proposal.replaces(), proposal.shipment());
        return batch.commitAsync().handle((_, failure) -> {
            if (failure != null) throw noteDoubt(Retry.cause(failure), proposal, won);
            if (!won.get()) return false;
            ackedWrites.add(proposal.orderNumber(), 1, proposal.fingerprint());
            saw(proposal.orderNumber(), proposal.version());
            return true;
        });
    }

    private RuntimeException noteDoubt(RuntimeException failure, Proposal proposal, Result<Boolean> won) {
        if (failure instanceof DriftwoodException e && e.mayHaveTakenEffect())
            ackedWrites.doubt(proposal.orderNumber(), proposal.fingerprint());
        if (failure instanceof OutcomeUnknownException unknown) {
            var _ = unknown.outcome()
                    .thenRun(() -> ackedWrites.resolve(proposal.orderNumber(), proposal.fingerprint(), won.get()));
        }
        return failure;
    }

    private CompletableFuture<Void> migrate(TypedScope scope, Handle<?> object, RandomGenerator random) {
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

    /** The planners start evenly spaced round the nodes, and move at the same pace. */
    private Rotation rotate(long turn) {
        var nodes = book.heap().nodes();
        long place = (long) seat.index() * Math.max(nodes.size(), seat.of()) / seat.of() + turn;
        return new Rotation(
                turn, new ShardPicker(nodes, place, scatters || book.workload().scatter()));
    }
}
