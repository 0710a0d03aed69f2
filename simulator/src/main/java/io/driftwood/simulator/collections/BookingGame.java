package io.driftwood.simulator.collections;

import io.driftwood.client.ExpectationException;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Handle;
import io.driftwood.freight.BookedPlan;
import io.driftwood.freight.BookingReplan;
import io.driftwood.freight.Bookings;
import io.driftwood.freight.Bookings.Cover;
import io.driftwood.freight.Bookings.Room;
import io.driftwood.freight.Vessel;
import io.driftwood.simulator.check.ModelHistory.Cells;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The freight planner's {@link BookingReplan}, on vessels so small that they are often full, and that migrate (X10). The model has a cell for
 * each order, with its plan, and one for each vessel, with how much it has gained since the orders were loaded. A turn of this game is a whole
 * transaction, since a full vessel refuses all of it.
 */
final class BookingGame implements Game {
    private static final String ROOT = "bookings";
    private static final int ORDERS = 4;
    private static final int VESSELS = 3;

    private @Nullable Bookings opened;
    private int firstCell;

    private record Move(int order, BookedPlan from, Room to) {}

    @Override
    public String root() {
        return ROOT;
    }

    @Override
    public void open(Turn turn) {
        if (opened != null) return;
        Handle<Cover> found = turn.scope.getRoot(ROOT, Cover.class);
        while (found == null) {
            Handle<Cover> made = make(turn);
            turn.run(() -> turn.scope.compareAndSetRoot(ROOT, null, made));
            found = turn.scope.getRoot(ROOT, Cover.class);
        }
        firstCell = turn.books.cellsOf(found.ref().id(), ORDERS + VESSELS);
        Bookings book = new Bookings(turn.schema, turn.scope.get(found));
        // Another thread may have opened it meanwhile.
        if (opened == null) opened = book;
        else book.close();
    }

    private static Handle<Cover> make(Turn turn) {
        try {
            Handle<Cover> made = Bookings.create(turn.schema, turn.scope, turn.random.nextLong(), ORDERS, VESSELS);
            try (Bookings book = new Bookings(turn.schema, turn.scope.get(made))) {
                book.load(turn.scope, 0);
            }
            return made;
        } catch (OutcomeUnknownException unknown) {
            throw new RefusedException("whatever was made, no root leads to it");
        }
    }

    private Bookings book() {
        return Objects.requireNonNull(opened);
    }

    private int cellOf(int vessel) {
        return firstCell + ORDERS + vessel;
    }

    private long booked(Cells cells, int vessel) {
        long slots = cells.get(cellOf(vessel));
        for (int order = 0; order < ORDERS; order++)
            if (book().firstRoom(order).vessel() == vessel)
                slots += book().firstRoom(order).slots();
        return slots;
    }

    @Override
    public void play(Turn turn) {
        int lot = turn.random.nextInt(100);
        int vessel = turn.random.nextInt(VESSELS);
        if (lot < 55) replan(turn, () -> {}, () -> {});
        else if (lot < 70) expectAsSeen(turn, vessel);
        else if (lot < 78) saw(turn, vessel, turn.get(book().vessel(vessel)).booked());
        else if (lot < 80) estimate(turn, vessel);
        else if (lot < 92) turn.transact(() -> readFields(turn));
        else if (lot < 96) turn.transact(() -> survey(turn));
        else turn.migrate(book().vessel(vessel).ref());
    }

    /** X10: it may lack adds, but whichever it has keep their bounds. */
    private void estimate(Turn turn, int vessel) {
        Vessel seen = turn.scope.estimateAll(List.of(book().vessel(vessel))).getFirst();
        turn.require(
                seen.capacity() == book().capacity(vessel) && seen.booked() >= 0 && seen.booked() <= seen.capacity(),
                seen + " is within its bounds");
    }

    /** X14. It replans, or only checks, on the condition that a vessel is still as it has seen it. */
    private void expectAsSeen(Turn turn, int vessel) {
        Handle<Vessel> handle = book().vessel(vessel);
        boolean peeks = turn.random.chance(70);
        long[] seen = new long[1];
        Runnable look = () -> {
            long booked =
                    peeks ? turn.tx().peek().get(handle).booked() : turn.tx().get(handle, Vessel.BOOKED);
            if (peeks)
                turn.call.sawMeanwhile("vessel " + vessel + " has " + booked, cells -> booked(cells, vessel) == booked);
            turn.tx().expect(handle, Vessel.BOOKED, booked);
            saw(turn, vessel, booked);
            seen[0] = booked;
        };
        try {
            if (turn.random.chance(75)) replan(turn, look, () -> saw(turn, vessel, seen[0]));
            else turn.transact(look);
            turn.books.world.count("expectations: held");
        } catch (ExpectationException mismatch) {
            turn.call.restart();
            turn.require(peeks, "what a transaction has read is as it expects");
            turn.require(mismatch.objectId() == handle.ref().id(), "it names the vessel");
            turn.expect("vessel " + vessel + " has not " + seen[0], cells -> booked(cells, vessel) != seen[0]);
            turn.books.world.count("expectations: failed");
        }
    }

    /** @param ifFull says again what the first part of the body has shown */
    private void replan(Turn turn, Runnable first, Runnable ifFull) {
        int order = turn.random.nextInt(ORDERS);
        List<Move> tried = new ArrayList<>();
        try {
            turn.transact(() -> {
                first.run();
                BookedPlan old = turn.tx().raw().await(book().readAsync(turn.tx(), order));
                long plan = turn.books.newStamp();
                Room room = BookingReplan.replace(book(), turn.tx(), old, plan, book().picker(plan), turn.random);
                tried.add(new Move(order, old, room));
                expect(turn, tried.getLast(), true);
                turn.intend("order " + order + " := " + plan, cells -> {
                    cells.set(firstCell + order, plan);
                    cells.set(cellOf(old.vessel()), cells.get(cellOf(old.vessel())) - old.slots());
                    cells.set(cellOf(room.vessel()), cells.get(cellOf(room.vessel())) + room.slots());
                });
            });
            turn.books.world.count("bookings: moved");
        } catch (OutOfBoundsException full) {
            turn.call.restart();
            ifFull.run();
            expect(turn, tried.getLast(), false);
            turn.require(
                    full.objectId()
                            == book().vessel(tried.getLast().to.vessel()).ref().id(),
                    "it names the full vessel");
            turn.books.world.count("bookings: found no room");
        }
    }

    private void expect(Turn turn, Move move, boolean fits) {
        saw(turn, move.order, move.from);
        Room room = move.to;
        turn.expect(
                room + (fits ? " fits" : " does not fit"),
                cells -> (booked(cells, room.vessel()) + room.slots() <= book().capacity(room.vessel())) == fits);
    }

    private void saw(Turn turn, int order, BookedPlan plan) {
        turn.expect("order " + order + " has plan " + plan.id(), cells -> cells.get(firstCell + order) == plan.id());
    }

    private void saw(Turn turn, int vessel, long slots) {
        turn.expect("vessel " + vessel + " has " + slots, cells -> booked(cells, vessel) == slots);
    }

    private void readFields(Turn turn) {
        for (int vessel = 0; vessel < VESSELS; vessel++) {
            Handle<Vessel> handle = book().vessel(vessel);
            if (turn.random.chance(75)) saw(turn, vessel, turn.tx().get(handle, Vessel.BOOKED));
            else
                turn.require(
                        turn.tx().get(handle, Vessel.CAPACITY) == book().capacity(vessel),
                        "a vessel keeps its capacity");
        }
    }

    private void survey(Turn turn) {
        List<BookedPlan> plans = book().audit(turn.tx());
        for (int order = 0; order < ORDERS; order++) {
            saw(turn, order, plans.get(order));
            plans.get(order).objects().forEach(turn::found);
        }
    }

    @Override
    public void audit(Turn turn) {
        survey(turn);
        turn.found(Objects.requireNonNull(turn.scope.getRoot(ROOT, Cover.class)));
        for (int vessel = 0; vessel < VESSELS; vessel++) turn.found(book().vessel(vessel));
    }

    @Override
    public void close() {
        if (opened != null) opened.close();
    }
}
