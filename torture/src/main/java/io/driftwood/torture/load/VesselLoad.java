package io.driftwood.torture.load;

import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.BookedPlan;
import io.driftwood.freight.BookingReplan;
import io.driftwood.freight.Bookings;
import io.driftwood.freight.Retry;
import io.driftwood.freight.Vessel;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder.Entry;
import java.util.SplittableRandom;

/**
 * The freight example's {@link BookingReplan}, on vessels that are often full. Each order is also recorded as a register, whose value is the
 * id of its plan. No reader may find a vessel overbooked, and the audit checks each vessel against the live plans.
 */
final class VesselLoad {
    private static final int ORDERS = 128;
    private static final int VESSELS = 8;

    private final RecordingSession session;
    private final Schema schema;

    /** It stays open for as long as the session does. */
    private final Bookings book;

    VesselLoad(RecordingSession session, Scope held, String root) {
        this.session = session;
        schema = declare(session);
        var cover = Handle.of(Bookings.Cover.class, Fixtures.root(session, held, name(root)));
        book = session.insist(() -> new Bookings(schema, schema.in(held).get(cover)));
    }

    static String name(String root) {
        return root + "/bookings";
    }

    static Ref create(RecordingSession session, Scope raw) {
        Schema schema = declare(session);
        TypedScope scope = schema.in(raw);
        return session.insist(() -> {
            var cover = Bookings.create(schema, scope, RecordingSession.freshValue(), ORDERS, VESSELS);
            try (Bookings book = new Bookings(schema, scope.get(cover))) {
                for (long part = 0; part < book.loads(); part++) book.load(scope, part);
            }
            return cover.ref();
        });
    }

    private static Schema declare(RecordingSession session) {
        return session.insist(() -> Schema.declare(session.heap, Bookings.TYPES.toArray(Class<?>[]::new)));
    }

    void start(double intensity) {
        session.atRate(
                20 * intensity,
                scope -> replan(schema.in(scope), RecordingSession.random().nextInt(ORDERS)));
        session.atRate(
                2 * intensity,
                scope -> inspect(schema.in(scope), RecordingSession.random().nextInt(VESSELS)));
    }

    private void replan(TypedScope scope, int order) {
        long plan = RecordingSession.freshValue();
        Entry swap = begin("swap", order).value(plan).announce();
        try {
            try {
                swap.done(scope.transact(tx -> {
                    BookedPlan old = tx.raw().await(book.readAsync(tx, order));
                    BookingReplan.replace(book, tx, old, plan, book.picker(plan), new SplittableRandom(plan));
                    return old.id();
                }));
            } catch (OutcomeUnknownException unknown) {
                swap.end(CallOutcome.UNKNOWN, 0);
                swap.done((Long) unknown.outcome().join());
            }
        } catch (RuntimeException e) {
            if (!(Retry.cause(e) instanceof OutOfBoundsException)) throw session.failed(swap, e);
            swap.note("no room").end(CallOutcome.REFUSED, 0);
        }
    }

    private void inspect(TypedScope scope, int vessel) {
        session.run(session.begin(LoadNames.TRANSACTION, "vessel", "vessel " + vessel), () -> {
            long booked = scope.transact(tx -> tx.get(book.vessel(vessel), Vessel.BOOKED));
            if (booked < 0 || booked > book.capacity(vessel))
                throw new WrongValueException(
                        "vessel " + vessel + " has " + booked + " of " + book.capacity(vessel) + " slots booked");
        });
    }

    void audit(Scope raw) {
        TypedScope scope = schema.in(raw);
        long startUs = session.recorder().clock().nowUs();
        BookedPlan[] plans = session.insist(() -> session.call(
                        session.begin(LoadNames.TRANSACTION, "survey", "vessels"),
                        BookedPlan[].class,
                        () -> scope.transact(book::audit).toArray(BookedPlan[]::new),
                        all -> all.length)
                .orElseThrow());
        for (int order = 0; order < ORDERS; order++)
            begin("read", order).since(startUs).done(plans[order].id());
    }

    private Entry begin(String op, int order) {
        return session.begin(LoadNames.BOOKING, op, "booked order " + order);
    }
}
