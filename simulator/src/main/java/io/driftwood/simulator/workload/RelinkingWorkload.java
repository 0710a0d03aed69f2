package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.simulator.world.SeededRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * L6: replans that keep a part of the old plan. A book holds long-lived trees, each on one shard, whose tops are replaced
 * while what hangs from them is kept. One shard has ballast, so that its local traces last as long as a mark.
 */
final class RelinkingWorkload {
    private static final int PAGES = 48;
    private static final int MAX_CALLS = 16;
    private static final Place BALLASTED = Place.preferShard(2);

    private final RootedFixtures fixtures;
    private final SeededRandom random;
    private final int ballast;
    private final long longestGapNs;
    private final List<Integer> weights;

    RelinkingWorkload(RootedFixtures fixtures, SeededRandom random) {
        this.fixtures = fixtures;
        this.random = random;
        ballast = random.oneOf(100, 200, 400);
        longestGapNs = random.oneOf(10, 20, 40) * MS;
        weights = List.of(8, 3, weight(), weight(), weight(), weight(), weight(), weight());
    }

    private int weight() {
        return random.oneOf(0, 1, 3);
    }

    long nextGapNs() {
        return random.below(longestGapNs);
    }

    void playInOneOf(List<SimulatedProgram> programs) {
        SimulatedProgram program = programs.isEmpty() ? null : random.pick(programs);
        if (program != null && program.id() != 0 && program.calls() < MAX_CALLS)
            program.process().run(() -> play(program));
    }

    private void play(SimulatedProgram program) {
        if (program.hasEnded() || fixtures.find(program, "ballast", this::makeBallast) == null) return;
        Ref book = fixtures.find(program, "book", scope -> scope.async().allocate(Draft.of(0, PAGES, 0, 0)));
        if (book == null) return;
        int page = random.nextInt(PAGES);
        program.start(new WorkloadCall<@Nullable View>(
                        "open a page", scope -> scope.async().follow(book, page, ReadPath.NONE), book)
                .whenDone(top -> {
                    Ref below = top == null ? null : top.getRef(0);
                    if (top == null || below == null) plant(program, book, page, null);
                    else move(program, book, page, top.ref(), below);
                }));
    }

    private void move(SimulatedProgram program, Ref book, int page, Ref top, Ref below) {
        program.received(below);
        Place beside = Place.preferShard(below.homeShard());
        Draft draft = Shells.draft(random.nextLong(), below, null);
        int otherPage = random.nextInt(PAGES);
        switch (random.weighted(weights)) {
            case 0 -> publish(program, book, page, scope -> scope.async().allocate(beside, draft), below);
            case 1 -> plant(program, book, page, random.chance(70) ? null : below);
            case 2 -> {
                // From the hand, the shell game takes it through channels, tickets, moves and transactions.
                program.keep(random.chance(70) ? below : top);
                plant(program, book, page, null);
            }
            case 3 -> plant(program, book, page, program.any());
            case 4 -> call(program, scope -> program.migrate(scope, top), top);
            case 5 -> call(program, scope -> scope.async().setRef(book, otherPage, top), book, top);
            case 6 -> call(program, scope -> scope.async().setRef(book, page, below), book, below);
            default -> replanInATransaction(program, book, page, below);
        }
    }

    private void replanInATransaction(SimulatedProgram program, Ref book, int page, Ref below) {
        call(
                program,
                scope -> scope.async().transactOnce(tx -> {
                    Draft top = Shells.draft(random.nextLong(), tx.keep(below), null);
                    tx.setRef(tx.keep(book), page, tx.create(Place.preferShard(below.homeShard()), top));
                    return completedFuture(true);
                }),
                book,
                below);
    }

    /** A new tree of three objects, mostly on the shard with the ballast. Only its top leaves that shard. */
    private void plant(SimulatedProgram program, Ref book, int page, @Nullable Ref kept) {
        Place place = random.chance(70) ? BALLASTED : program.somewhere();
        Draft leaf = Shells.draft(random.nextLong(), kept, null);
        Draft middle = Shells.draft(random.nextLong(), null, null).setPart(0, leaf);
        Draft top = Shells.draft(random.nextLong(), null, null).setPart(0, middle);
        publish(program, book, page, scope -> scope.async().allocate(place, top), kept);
    }

    private void publish(
            SimulatedProgram program,
            Ref book,
            int page,
            Function<Scope, CompletableFuture<Ref>> make,
            @Nullable Ref kept) {
        program.start(new WorkloadCall<>("make a top", make, kept)
                .whenDone(top -> call(program, scope -> scope.async().setRef(book, page, top), book, top)));
    }

    private <T> void call(SimulatedProgram program, Function<Scope, CompletableFuture<T>> start, Ref... held) {
        program.start(new WorkloadCall<>("relink", start, held));
    }

    private CompletableFuture<Ref> makeBallast(Scope scope) {
        Draft chain = Draft.of();
        for (int i = 0; i < ballast; i++) chain = Draft.of(0, 1, 0, 0).setPart(0, chain);
        return scope.async().allocate(BALLASTED, chain);
    }
}
