package io.driftwood.simulator.collections;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.client.ClosedException;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Bookings;
import io.driftwood.simulator.collections.Versions.Version;
import io.driftwood.simulator.workload.SimulatedProgram;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the threads of one program do, and what each way for a call to fail means for the history. */
final class Player {
    /** For the turns that may go through many keys, whatever the program's own deadline is. */
    private static final Duration LONG_DEADLINE = Duration.ofSeconds(8);

    /** Where nodes drop reads for want of room. An audit that runs out of time begins again, so one attempt has most of the simulation's patience. */
    private static final Duration STARVED_AUDIT_DEADLINE = Duration.ofSeconds(35);

    private static final int THROW_PERCENT = 10;

    final SimulatedProgram program;
    private final Books books;
    private final World world;
    private final CollectionsPlan plan;
    private final Version version;
    private final List<Game> games = new ArrayList<>();
    private final BookingGame bookings = new BookingGame();
    private final Set<Integer> suspects = new TreeSet<>();
    private @Nullable Schema schema;
    private boolean hasExpired;

    Player(Books books, CollectionsPlan plan, SimulatedProgram program, Version version) {
        this.books = books;
        this.world = books.world;
        this.plan = plan;
        this.program = program;
        this.version = version;
        for (MapPlan map : plan.maps()) {
            Versions.Form<?> form = map.isImmutable() ? version.sailing().apply(map) : version.cargo();
            games.add(new MapGame<>(map, form, plan.plays()));
        }
        games.add(new ListGame<>(version.cargo(), plan.pageSize()));
        games.add(new VesselGame<>(version.vessel()));
        games.add(bookings);
    }

    private boolean isRunning() {
        return !hasExpired && !program.hasEnded();
    }

    /** The body of one thread. */
    void play(SeededRandom random, BooleanSupplier isStopped) {
        while (isRunning() && !isStopped.getAsBoolean()) {
            boolean isBooking = plan.bookingPercent() > 0 && random.chance(plan.bookingPercent());
            boolean isTransaction = !isBooking && random.chance(plan.transactionPercent());
            List<Game> chosen = new ArrayList<>();
            for (int left = isTransaction ? random.oneOf(1, 2, 2, 3, 5) : 1; left > 0; left--)
                chosen.add(isBooking ? bookings : games.get(random.weighted(plan.games())));
            if (take(random, false, turn -> chosen.forEach(game -> game.open(turn))))
                take(random, false, turn -> {
                    if (isTransaction) transact(turn, chosen, random.chance(THROW_PERCENT));
                    else playEach(turn, chosen);
                });
            program.callers().sleep(random.below(plan.thinkNs() * books.slowdown()));
        }
    }

    private void transact(Turn turn, List<Game> chosen, boolean throwsAtEnd) {
        try {
            turn.transact(() -> {
                playEach(turn, chosen);
                if (throwsAtEnd) throw new CancellationException();
            });
        } catch (CancellationException own) {
            turn.call.undo();
            world.count("collections: bodies that threw");
        }
    }

    private static void playEach(Turn turn, List<Game> chosen) {
        for (Game game : chosen) {
            game.play(turn);
            turn.call.settle();
        }
    }

    /** Reads everything. Nothing else is running by now. */
    boolean audit(SeededRandom random) {
        for (Game game : games) {
            Consumer<Turn> reading = turn -> {
                if (turn.scope.raw().getRoot(game.root()) == null) return;
                game.open(turn);
                turn.transact(() -> game.audit(turn));
            };
            while (!take(random, true, reading)) {
                if (!isRunning()) return false;
                program.callers().sleep(100 * MS);
            }
        }
        return true;
    }

    void closeCollections() {
        games.forEach(Game::close);
    }

    /** Returns whether the turn was done. */
    private boolean take(SeededRandom random, boolean audits, Consumer<Turn> body) {
        Turn turn = null;
        try {
            Schema types = declare();
            try (TypedScope scope = audits || random.chance(40)
                    ? types.in(program.heap()
                            .scope(audits && books.areBuffersScarce ? STARVED_AUDIT_DEADLINE : LONG_DEADLINE))
                    : types.scope()) {
                turn = new Turn(books, program, types, scope, random, suspects);
                turn.audits = audits;
                body.accept(turn);
            }
            // B9. A root that has been removed is never put back, so it was there at the call's instant too.
            for (int cell : turn.names) turn.call.expectFirst("its map has a root", cells -> cells.get(cell) == 0);
            turn.call.answered();
            if (turn.call.mark() > 0) world.count("collections: calls done");
            if (world.logging() && turn.call.mark() > 0) world.log(turn.call.toString());
            if (turn.next != null) take(random, false, turn.next);
            return true;
        } catch (DriftwoodException failure) {
            if (world.logging()) world.log((turn == null ? program : turn.call) + " failed: " + failure);
            failed(turn, failure, random);
            return false;
        }
    }

    /** The older records come first, as they did in the program's history. */
    private Schema declare() {
        if (schema != null) return schema;
        Schema older = Schema.declare(program.heap(), typesOf(Versions.OLDER));
        // Even an older program, so that the last reading needs no room for them.
        Schema newer = Schema.declare(program.heap(), typesOf(Versions.NEWER));
        schema = version == Versions.OLDER ? older : newer;
        return schema;
    }

    private Class<?>[] typesOf(Version declared) {
        List<Class<?>> types = new ArrayList<>(List.of(declared.types()));
        if (plan.bookingPercent() > 0) types.addAll(Bookings.TYPES);
        return types.toArray(Class<?>[]::new);
    }

    private void failed(@Nullable Turn turn, DriftwoodException failure, SeededRandom random) {
        world.count("collections: " + failure.getClass().getSimpleName());
        if (turn != null && !failure.mayHaveTakenEffect()) turn.call.refused();
        if (turn != null
                && turn.audits
                && (failure instanceof HeapFullException || failure.getCause() instanceof HeapFullException))
            books.isHeapFull = true;
        switch (failure) {
            case RefusedException _ -> {}
            case PartlyDoneException partly
            when partly.getCause() instanceof RefusedException || isUnknown(partly) -> {}
            case ExpiredException _ -> {
                if (!program.hasExpired())
                    world.fail("a live program was told that it had expired", failure.toString());
                hasExpired = true;
                world.after(random.below(20 * MS), () -> program.die(false));
            }
            case ClosedException _ when program.hasEnded() -> {}
            case ClosedException _
            when turn != null && !turn.names.isEmpty() -> {
                List<Integer> cells = List.copyOf(turn.names);
                turn.call.sawMeanwhile(
                        "a map has been deleted", now -> cells.stream().anyMatch(cell -> now.get(cell) == 1));
                suspects.addAll(cells);
            }
            default -> world.crashed(failure);
        }
    }

    private static boolean isUnknown(PartlyDoneException partly) {
        return partly.getCause() instanceof OutcomeUnknownException;
    }
}
