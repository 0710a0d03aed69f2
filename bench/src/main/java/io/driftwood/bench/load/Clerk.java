package io.driftwood.bench.load;

import io.driftwood.bench.load.Tally.Count;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.FreedException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Ledger;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Patience;
import io.driftwood.freight.Planner;
import io.driftwood.freight.Proposal;
import io.driftwood.freight.Share;
import io.driftwood.freight.Workload;
import io.driftwood.freight.WrongAnswerException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Does a desk's replans, hands some to the next desk, publishes those of the previous one, and notes how each ended. */
final class Clerk {
    /** How many receives wait at the tray, and so how many messages one round trip can take. */
    private static final int LEAST_RECEIVERS = 128;

    /** Round trips are longer in a large cluster. */
    private static final int RECEIVERS_PER_NODE = 2;

    private static final Duration WAIT = Duration.ofHours(1);
    private static final Duration TICK = Duration.ofMillis(50);

    private final OrderBook book;
    private final Schema schema;
    private final Memo.Sit seat;
    private final Planner planner;
    private final Consumer<Memo.Report> reports;
    private final PartnerClock nextClock = new PartnerClock();
    private final Map<Integer, Sheet> sheets = new ConcurrentHashMap<>();

    enum Variant {
        PLAIN,
        HAND_OFF,
        MIGRATE
    }

    /** Where the replans of one shift's warm-up, or of the rest of it, are noted. */
    record Sheet(int tag, Meter meter, Set<Class<?>> troubles) {}

    Clerk(OrderBook book, Schema schema, Memo.Sit seat, Consumer<Memo.Report> reports) {
        this.book = book;
        this.schema = schema;
        this.seat = seat;
        this.reports = reports;
        planner = new Planner(book, new Share(seat.index(), seat.of()));
    }

    /** What this starts goes on for as long as the client does. */
    void watch(Ref tray) throws InterruptedException {
        if (workload().plain()) return;
        int receivers =
                Math.max(LEAST_RECEIVERS, RECEIVERS_PER_NODE * heap().nodes().size());
        for (int i = 0; i < receivers; i++) receive(tray);
        if (!seat.previousSharesClock()) Thread.startVirtualThread(this::tick);
        while (!seat.nextSharesClock() && !nextClock.isKnown()) Thread.sleep(TICK);
    }

    Workload workload() {
        return book.workload();
    }

    int seat() {
        return seat.index();
    }

    Ledger ledger() {
        return planner.ledger();
    }

    void scatter(boolean anyway) {
        planner.scatter(anyway);
    }

    Driftwood heap() {
        return book.heap();
    }

    void report(Memo.Report report) {
        reports.accept(report);
    }

    Sheet sheet(int shift, boolean measured) {
        return sheet(2 * shift + (measured ? 1 : 0));
    }

    /** Made on demand, since a handed replan can get here before the order to start its shift does. */
    private Sheet sheet(int tag) {
        return sheets.computeIfAbsent(tag, _ -> new Sheet(tag, new Meter(), ConcurrentHashMap.newKeySet()));
    }

    void forgetBefore(int shift) {
        sheets.keySet().removeIf(tag -> tag < 2 * shift);
    }

    /** @param then is run when this desk's part is over, however that went */
    void begin(long order, Variant variant, Sheet sheet, long dueNs, Runnable then) {
        TypedScope scope = schema.scope();
        long plan = planner.nextPlan();
        if (variant == Variant.HAND_OFF) {
            finish(handOff(scope, order, plan, sheet, dueNs), scope, sheet, _ -> {}, then);
            return;
        }
        Consumer<Planner.Replan> note = replan -> {
            sheet.meter.acknowledged(replan.won(), dueNs);
            if (variant == Variant.MIGRATE) sheet.meter.count(Count.MIGRATED);
        };
        finish(planner.replanAsync(scope, order, plan, variant == Variant.MIGRATE), scope, sheet, note, then);
    }

    /** Notes how a move of the shell game ends. */
    void move(CompletableFuture<Void> move, Sheet sheet, long dueNs, Runnable then) {
        finish(move, schema.scope(), sheet, _ -> sheet.meter.acknowledged(true, dueNs), then);
    }

    private <T> void finish(CompletableFuture<T> work, TypedScope scope, Sheet sheet, Consumer<T> note, Runnable then) {
        var _ = work.whenComplete((result, failure) -> {
            try {
                scope.close();
                if (failure == null) note.accept(result);
                else failed(sheet, failure);
                then.run();
            } catch (RuntimeException | Error e) {
                orDie(CompletableFuture.failedFuture(e));
            }
        });
    }

    private CompletableFuture<Void> handOff(TypedScope scope, long order, long plan, Sheet sheet, long dueNs) {
        long theirDueNs = seat.nextSharesClock() ? dueNs : nextClock.toTheirs(dueNs);
        return planner.proposeAsync(scope, order, plan, sheet.tag, theirDueNs)
                .thenCompose(
                        proposal -> scope.sendAsync(seat.nextTray(), proposal).exceptionally(Clerk::unlessUnknown));
    }

    /** If the message arrives, the next desk will note it. If not, the fleet will find that it never ended. */
    private static Void unlessUnknown(Throwable failure) {
        if (Patience.cause(failure) instanceof OutcomeUnknownException) return null;
        throw Patience.cause(failure);
    }

    private void receive(Ref tray) {
        TypedScope scope = schema.scope();
        orDie(scope.raw().async().receive(tray, WAIT).handle((message, failure) -> {
            if (failure != null && Patience.cause(failure) instanceof ClosedException) return false;
            // If the tray is out of reach, its messages will keep.
            if (failure != null && !isMiss(Patience.cause(failure))) throw Patience.cause(failure);
            if (failure == null && message.isPresent())
                deal(scope, schema.decode(message.get().view(), Object.class));
            else scope.close();
            receive(tray);
            return true;
        }));
    }

    private void deal(TypedScope scope, Object message) {
        if (!(message instanceof Proposal proposal)) {
            nextClock.heard(((Memo.Tick) message).clockNs(), System.nanoTime());
            scope.close();
            return;
        }
        Sheet sheet = sheet(proposal.tag());
        Consumer<Boolean> note = won -> {
            sheet.meter.acknowledged(won, proposal.startNs());
            sheet.meter.count(Count.HANDED_OFF);
        };
        finish(planner.publishAsync(scope, proposal), scope, sheet, note, () -> {});
    }

    private void tick() {
        while (true) {
            try (TypedScope scope = schema.scope()) {
                Thread.sleep(TICK);
                scope.send(seat.previousTray(), new Memo.Tick(System.nanoTime()));
            } catch (RefusedException | OutcomeUnknownException e) {
                // The next will do as well.
            } catch (InterruptedException | ClosedException e) {
                return;
            }
        }
    }

    private void failed(Sheet sheet, Throwable failure) {
        RuntimeException e = Patience.cause(failure);
        // A planner asks nothing that is senseless, so "bad argument" is as wrong an answer as "freed".
        boolean wrong =
                e instanceof WrongAnswerException || e instanceof FreedException || e instanceof BadArgumentException;
        if (!wrong && !isMiss(e)) throw e;
        sheet.meter.count(wrong ? Count.WRONG : Count.MISSED);
        if (sheet.troubles.add(e.getClass()))
            Thread.startVirtualThread(() -> report(new Memo.Trouble(e.toString(), false)));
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
