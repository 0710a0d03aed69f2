package io.driftwood.freight.fleet;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.FreedException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Ledger;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Planner;
import io.driftwood.freight.Proposal;
import io.driftwood.freight.Share;
import io.driftwood.freight.Workload;
import io.driftwood.freight.WrongAnswerException;
import io.driftwood.freight.fleet.Tally.Count;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Does a desk's replans, hands some to the next desk, publishes those of the previous one, and notes how each ended. */
final class Clerk {
    /** Threads that wait at the tray, and so how many handed replans can be under way. */
    private static final int RECEIVERS = 256;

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
        planner = new Planner(book, new Share(seat.index(), seat.of()), Planner.Build.valueOf(seat.build()));
    }

    /** Its threads run for as long as the process does. */
    void watch(Ref tray) throws InterruptedException {
        if (workload().plain()) return;
        for (int i = 0; i < RECEIVERS; i++) Thread.startVirtualThread(() -> receive(tray));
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

    long packetsSent() {
        return book.heap().packetsSent();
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

    /** The plan's id is drawn now, in order, so that a seed gives the same replans however the threads run. */
    Runnable prepare(long order, Variant variant, Sheet sheet, long dueNs) {
        long plan = planner.nextPlan();
        return () -> {
            try {
                if (variant == Variant.HAND_OFF) {
                    handOff(order, plan, sheet, dueNs);
                    return;
                }
                sheet.meter.acknowledged(
                        planner.replan(order, plan, variant == Variant.MIGRATE).won(), dueNs);
                if (variant == Variant.MIGRATE) sheet.meter.count(Count.MIGRATED);
            } catch (RuntimeException e) {
                failed(sheet, e);
            }
        };
    }

    private void handOff(long order, long plan, Sheet sheet, long dueNs) {
        try (TypedScope scope = schema.scope()) {
            long theirDueNs = seat.nextSharesClock() ? dueNs : nextClock.toTheirs(dueNs);
            Proposal proposal = planner.propose(scope, order, plan, sheet.tag, theirDueNs);
            try {
                scope.send(seat.nextTray(), proposal);
            } catch (OutcomeUnknownException e) {
                // If it arrives, the next desk will note it. If not, the fleet will find that it was offered and never
                // ended.
            }
        }
    }

    private void receive(Ref tray) {
        while (true) {
            try (TypedScope scope = schema.scope()) {
                switch (scope.receive(tray, Object.class, WAIT).orElse(null)) {
                    case Proposal proposal -> publish(scope, proposal);
                    case Memo.Tick(long clockNs) -> nextClock.heard(clockNs, System.nanoTime());
                    case null, default -> {}
                }
            } catch (RefusedException | OutcomeUnknownException e) {
                // The tray is out of reach. Its messages will keep.
            } catch (InterruptedException | ClosedException e) {
                return;
            }
        }
    }

    private void publish(TypedScope scope, Proposal proposal) {
        Sheet sheet = sheet(proposal.tag());
        try {
            sheet.meter.acknowledged(planner.publish(scope, proposal), proposal.startNs());
            sheet.meter.count(Count.HANDED_OFF);
        } catch (RuntimeException e) {
            failed(sheet, e);
        }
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

    private void failed(Sheet sheet, RuntimeException e) {
        // A planner asks nothing that is senseless, so "bad argument" is as wrong an answer as "freed".
        boolean wrong =
                e instanceof WrongAnswerException || e instanceof FreedException || e instanceof BadArgumentException;
        boolean missed = e instanceof RefusedException || e instanceof OutcomeUnknownException;
        if (!wrong && !missed) throw e;
        sheet.meter.count(wrong ? Count.WRONG : Count.MISSED);
        if (sheet.troubles.add(e.getClass())) report(new Memo.Trouble(e.toString(), false));
    }
}
