package io.driftwood.torture.load;

import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.FreightPlanner;
import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.Loader;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Proposal;
import io.driftwood.freight.Share;
import io.driftwood.freight.Zipf;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder.Entry;
import java.util.stream.IntStream;

/**
 * The freight example's replan, which checks every object that it reads. Each order is also recorded as a register, whose
 * value is the id of its plan, or 0 for the one that it was loaded with. Half are one transaction, as the example's are. The rest
 * make the plan first and publish it by a compare-and-set, as those that are handed to another planner do.
 */
final class ReplanLoad {
    private static final int AUDITORS = 100;
    private static final int MIGRATE_ONE_IN = 50;

    private final RecordingSession session;
    private final OrderBook book;

    private ReplanLoad(RecordingSession session, OrderBook book) {
        this.session = session;
        this.book = book;
    }

    static void create(RecordingSession session, String root, int orders) {
        try (OrderBook book = OrderBook.create(
                session.heap, root + "/orders", FreightWorkload.of(RecordingSession.freshValue(), orders))) {
            Loader.load(book);
        }
    }

    /** It stays open for as long as the session does. */
    static ReplanLoad open(RecordingSession session, String root) {
        return new ReplanLoad(session, OrderBook.open(session.heap, root + "/orders"));
    }

    void start(double intensity) {
        FreightPlanner planner = new FreightPlanner(book, Share.ALL);
        Zipf orders = new Zipf(book.workload().orders(), book.workload().zipf());
        session.atRate(100 * intensity, _ -> replan(planner, orders.next(RecordingSession.random())));
        session.atRate(
                100 * intensity, scope -> proposeAndPublish(scope, planner, orders.next(RecordingSession.random())));
    }

    void audit() {
        FixtureManager.inParallel(IntStream.range(0, AUDITORS).boxed().toList(), first -> {
            for (long next = first; next < book.workload().orders(); next += AUDITORS) {
                long order = next;
                session.insist(() -> session.number(begin("read", order), () -> readPlan(order)));
            }
        });
    }

    private long readPlan(long order) {
        try (TypedScope scope = book.scope()) {
            return valueOf(book.readOriginals(scope, order).id());
        }
    }

    /** The loader's plans have negative ids. */
    private static long valueOf(long plan) {
        return Math.max(0, plan);
    }

    private void replan(FreightPlanner planner, long order) {
        long plan = RecordingSession.freshValue();
        Entry read = begin("read", order);
        Entry swap = begin("swap", order).value(plan).announce();
        FreightPlanner.Replan replan;
        try {
            replan = planner.replan(order, plan, false);
        } catch (RuntimeException e) {
            throw session.failed(swap, e);
        }
        if (replan.won()) {
            swap.done(valueOf(replan.seenPlan()));
            return;
        }
        swap.note("lost the race").end(CallOutcome.REFUSED, 0);
        if (replan.seenPlan() != 0) read.done(valueOf(replan.seenPlan()));
    }

    private void proposeAndPublish(Scope raw, FreightPlanner planner, long order) {
        try (TypedScope scope = book.scope()) {
            Entry read = begin("read", order);
            Proposal proposal;
            long seen;
            try {
                proposal = planner.propose(scope, order, RecordingSession.freshValue(), 0, 0);
                seen = valueOf(scope.get(proposal.replaces()).plan());
            } catch (OutcomeUnknownException e) {
                // It was a write of the new plan that went unanswered, and nothing will ever point to that plan.
                throw session.failed(session.begin(LoadNames.STEP, "build", "order " + order), e);
            } catch (RuntimeException e) {
                throw session.failed(read, e);
            }
            read.done(seen);
            Ref shipment = proposal.shipment().ref();
            Entry publish =
                    begin("cas", order).expect(seen).value(proposal.plan()).announce();
            try {
                // The planner isn't told what it lost to, so all that can be checked is that a loser has no effect.
                if (planner.publish(scope, proposal)) publish.done(seen);
                else publish.note("lost the race").end(CallOutcome.REFUSED, 0);
            } catch (RuntimeException e) {
                throw session.failed(publish, e);
            }
            if (RecordingSession.random().nextInt(MIGRATE_ONE_IN) == 0) session.migrate(raw, shipment);
        }
    }

    private Entry begin(String op, long order) {
        return session.begin(LoadNames.REPLAN, op, "order " + order);
    }
}
