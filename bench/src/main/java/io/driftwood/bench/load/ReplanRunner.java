package io.driftwood.bench.load;

import io.driftwood.bench.audit.BookingLoad;
import io.driftwood.bench.load.Tally.Count;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.FreedException;
import io.driftwood.client.Message;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.OverloadedException;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.AckedWrites;
import io.driftwood.freight.FreightPlanner;
import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Proposal;
import io.driftwood.freight.Retry;
import io.driftwood.freight.Share;
import io.driftwood.freight.WrongAnswerException;
import io.driftwood.freight.Zipf;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Does a worker's replans, hands some to the next worker, publishes those of the previous one, and notes how each ended. */
final class ReplanRunner {
    /** How many receives wait at the channel of hand-offs, and so how many messages one round trip can take. */
    private static final int MIN_RECEIVERS = 128;

    /** Round trips are longer in a large cluster. */
    private static final int RECEIVERS_PER_NODE = 2;

    private static final Duration WAIT = Duration.ofHours(1);
    private static final Duration TICK = Duration.ofMillis(50);

    private final OrderBook book;
    private final Schema schema;
    private final ControlMessage.JoinRing ring;
    private final FreightPlanner planner;
    private final Consumer<ControlMessage.Report> reports;
    private final Path loopThread;
    private final PartnerClock nextClock = new PartnerClock();
    private final Map<Integer, Recorder> recorders = new ConcurrentHashMap<>();

    private final AtomicInteger migrationsOwed = new AtomicInteger();
    private volatile boolean blocks;

    /** Only the loop uses it. */
    private int probes;

    enum Variant {
        PLAIN,
        /** Plain, and counted in the profile. */
        TRACED,
        HAND_OFF,
        MIGRATE
    }

    /** Where the replans of one run's warm-up, or of the rest of it, are noted. */
    record Recorder(int tag, TallyRecorder tally, LatencyProfile profile, Set<Class<?>> errorsSeen) {}

    ReplanRunner(OrderBook book, Schema schema, ControlMessage.JoinRing ring, Consumer<ControlMessage.Report> reports) {
        this.book = book;
        this.schema = schema;
        this.ring = ring;
        this.reports = reports;
        planner = new FreightPlanner(book, new Share(ring.index(), ring.of()));
        loopThread = MachineTime.loopThreadOf(book.heap());
    }

    /** What this starts goes on for as long as the client does. */
    void watch(Ref handOffs) throws InterruptedException {
        if (workload().plain()) return;
        int receivers =
                Math.max(MIN_RECEIVERS, RECEIVERS_PER_NODE * heap().nodes().size());
        for (int i = 0; i < receivers; i++) receive(handOffs);
        if (!ring.previousSharesClock()) Thread.startVirtualThread(this::tick);
        while (!ring.nextSharesClock() && !nextClock.isKnown()) Thread.sleep(TICK);
    }

    FreightWorkload workload() {
        return book.workload();
    }

    int index() {
        return ring.index();
    }

    MachineTime machineTime() {
        return MachineTime.read(loopThread);
    }

    AckedWrites acked() {
        return planner.ackedWrites();
    }

    void prepareFor(LoadSpec.Kind kind, boolean blocking) {
        blocks = blocking;
        planner.override(kind == LoadSpec.Kind.SCATTERED_REPLANS, kind == LoadSpec.Kind.OWNED_REPLANS);
    }

    long pickOrder(Zipf orders, RandomGenerator random) {
        return planner.pickOrder(orders, random);
    }

    Driftwood heap() {
        return book.heap();
    }

    void report(ControlMessage.Report report) {
        reports.accept(report);
    }

    Recorder recorder(int run, boolean measured) {
        return recorder(2 * run + (measured ? 1 : 0));
    }

    /** Made on demand, since a handed replan can get here before the order to start its run does. */
    private Recorder recorder(int tag) {
        return recorders.computeIfAbsent(
                tag, _ -> new Recorder(tag, new TallyRecorder(), new LatencyProfile(), ConcurrentHashMap.newKeySet()));
    }

    void forgetBefore(int run) {
        recorders.keySet().removeIf(tag -> tag < 2 * run);
    }

    /** @param then is run when this worker's part is over, however that went */
    void begin(long order, Variant variant, Recorder recorder, long dueNs, Runnable then) {
        TypedScope scope = schema.scope();
        long plan = planner.nextPlan();
        if (variant == Variant.HAND_OFF) {
            finish(handOff(scope, order, plan, recorder, dueNs), scope, recorder, _ -> {}, then);
            return;
        }
        // One that loses has no new object to move, so the next takes its place.
        if (variant == Variant.MIGRATE) migrationsOwed.incrementAndGet();
        boolean migrates = migrationsOwed.get() > 0;
        if (migrates) migrationsOwed.decrementAndGet();
        ReplanTrace trace = variant == Variant.TRACED && !migrates ? new ReplanTrace(dueNs, System.nanoTime()) : null;
        if (trace != null) scope.raw().trace(trace);
        Consumer<FreightPlanner.Replan> note = replan -> {
            if (trace != null) recorder.profile.add(trace, System.nanoTime(), heap()::nodeOf);
            recorder.tally.acknowledged(replan.won(), dueNs);
            if (migrates && replan.won()) recorder.tally.count(Count.MIGRATED);
            else if (migrates) migrationsOwed.incrementAndGet();
        };
        if (!blocks) {
            finish(planner.replanAsync(scope, order, plan, migrates), scope, recorder, note, then);
            return;
        }
        Thread.startVirtualThread(() -> {
            long calledNs = System.nanoTime();
            try (scope) {
                note.accept(planner.replan(scope, order, plan, migrates));
            } catch (RuntimeException e) {
                failed(recorder, e, calledNs);
            }
            then.run();
        });
    }

    /**
     * Times the read of a terminal, each in turn. They are on every shard and immutable, so that is one round trip over a
     * connection of the load's, with no follower and no disk in it.
     */
    void timeRoundTrip(Recorder recorder) {
        TypedScope scope = book.scope();
        long sentNs = System.nanoTime();
        var _ = scope.readAsync(book.terminal(probes++ % FreightWorkload.TERMINALS), Fetch.alone())
                .thenRun(() -> recorder.tally.roundTrip(sentNs))
                .whenComplete((_, _) -> scope.close());
    }

    void book(
            BookingLoad bookings,
            RandomGenerator random,
            boolean isTraced,
            Recorder recorder,
            long dueNs,
            Runnable then) {
        TypedScope scope = bookings.scope();
        ReplanTrace trace = isTraced ? new ReplanTrace(dueNs, System.nanoTime()) : null;
        if (trace != null) scope.raw().trace(trace);
        Consumer<Boolean> note = won -> {
            if (trace != null) recorder.profile.add(trace, System.nanoTime(), heap()::nodeOf);
            recorder.tally.acknowledged(won, dueNs);
        };
        finish(bookings.replan(scope, random), scope, recorder, note, then);
    }

    /** Notes how a move of the shell game ends. */
    void move(CompletableFuture<Void> move, Recorder recorder, long dueNs, Runnable then) {
        finish(move, schema.scope(), recorder, _ -> recorder.tally.acknowledged(true, dueNs), then);
    }

    private <T> void finish(
            CompletableFuture<T> work, TypedScope scope, Recorder recorder, Consumer<T> note, Runnable then) {
        long calledNs = System.nanoTime();
        var _ = work.whenComplete((result, failure) -> {
            try {
                scope.close();
                if (failure == null) note.accept(result);
                else failed(recorder, failure, calledNs);
                then.run();
            } catch (RuntimeException | Error e) {
                orDie(CompletableFuture.failedFuture(e));
            }
        });
    }

    private CompletableFuture<Void> handOff(TypedScope scope, long order, long plan, Recorder recorder, long dueNs) {
        long theirDueNs = ring.nextSharesClock() ? dueNs : nextClock.toTheirs(dueNs);
        return planner.proposeAsync(
                        scope, order, plan, recorder.tag, theirDueNs, (tx, made) -> tx.send(ring.nextHandOffs(), made))
                .handle((_, failure) -> failure == null ? null : unlessUnknown(failure));
    }

    /** If the message arrives, the next worker will note it. If not, the driver will find that it never ended. */
    private static Void unlessUnknown(Throwable failure) {
        if (Retry.cause(failure) instanceof OutcomeUnknownException) return null;
        throw Retry.cause(failure);
    }

    private void receive(Ref handOffs) {
        TypedScope scope = schema.scope();
        orDie(nextMessage(scope, handOffs).handle((message, failure) -> {
            if (failure != null && Retry.cause(failure) instanceof ClosedException) return false;
            // If the channel is out of reach, its messages will keep.
            if (failure != null && !isMiss(Retry.cause(failure))) throw Retry.cause(failure);
            if (failure == null && message.isPresent())
                deal(scope, schema.decode(message.get().view(), Object.class));
            else scope.close();
            receive(handOffs);
            return true;
        }));
    }

    /** The worker may leave while a receive waits, or between a message and the next receive. */
    private static CompletableFuture<Optional<Message>> nextMessage(TypedScope scope, Ref handOffs) {
        try {
            return scope.raw().async().receive(handOffs, WAIT);
        } catch (ClosedException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void deal(TypedScope scope, Object message) {
        if (!(message instanceof Proposal proposal)) {
            nextClock.heard(((ControlMessage.Tick) message).clockNs(), System.nanoTime());
            scope.close();
            return;
        }
        Recorder recorder = recorder(proposal.tag());
        Consumer<Boolean> note = won -> {
            recorder.tally.acknowledged(won, proposal.startNs());
            recorder.tally.count(Count.HANDED_OFF);
        };
        finish(planner.publishAsync(scope, proposal), scope, recorder, note, () -> {});
    }

    private void tick() {
        while (true) {
            try (TypedScope scope = schema.scope()) {
                Thread.sleep(TICK);
                scope.send(ring.previousHandOffs(), new ControlMessage.Tick(System.nanoTime()));
            } catch (RefusedException | OutcomeUnknownException e) {
                // The next will do as well.
            } catch (InterruptedException | ClosedException e) {
                return;
            }
        }
    }

    private void failed(Recorder recorder, Throwable failure, long calledNs) {
        RuntimeException e = Retry.cause(failure);
        // A planner asks nothing that is senseless, so "bad argument" is as wrong an answer as "freed".
        boolean wrong =
                e instanceof WrongAnswerException || e instanceof FreedException || e instanceof BadArgumentException;
        if (!wrong && !isMiss(e)) throw e;
        recorder.tally.failed(wrong ? Count.WRONG : Count.MISSED, e.getClass().getSimpleName() + ": " + e.getMessage());
        if (e instanceof OverloadedException) recorder.tally.refused(calledNs);
        if (recorder.errorsSeen.add(e.getClass()))
            Thread.startVirtualThread(() -> report(new ControlMessage.Failure(e.toString(), false)));
    }

    private static boolean isMiss(RuntimeException e) {
        return e instanceof RefusedException || e instanceof OutcomeUnknownException;
    }

    /** A future that nobody waits for would keep its failure to itself. This throws it, in a thread of its own. */
    static void orDie(CompletableFuture<?> future) {
        var _ = future.whenComplete((_, failure) -> {
            if (failure != null) Thread.startVirtualThread(future::join);
        });
    }
}
