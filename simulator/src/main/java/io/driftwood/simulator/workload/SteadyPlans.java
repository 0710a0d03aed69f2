package io.driftwood.simulator.workload;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One planner whose live data stays the same size while all of it is replaced. Each shard has a book of orders, and each
 * order a plan, which is a ring across two shards. So only a global cycle can free a plan that has been replaced.
 */
public final class SteadyPlans {
    private final List<Ref> books = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private final int[] shards;
    private final int ordersPerBook;
    private @Nullable SimulatedProgram planner;
    private int loaded;
    private long replans;

    public SteadyPlans(Workload workload, int ordersPerBook) {
        this.shards = workload.cluster.openShards();
        this.ordersPerBook = ordersPerBook;
        workload.launch(Workload.LONG_LEASE_MS, 5000, program -> {
            planner = program;
            for (int shard : shards) makeBook(program, Place.onShard(shard));
        });
    }

    private void makeBook(SimulatedProgram program, Place place) {
        Draft empty = Draft.of(0, ordersPerBook, 0, 0);
        program.start(
                new WorkloadCall<>("make a book", scope -> scope.async().allocate(place, empty)).whenDone(book -> {
                    String name = "book " + books.size();
                    program.keepFixture(name, book);
                    books.add(Objects.requireNonNull(program.fixture(name)));
                    if (books.size() == shards.length) load();
                }));
    }

    private void load() {
        if (isLoaded()) return;
        replace(books.get(loaded % books.size()), loaded / books.size(), () -> {
            loaded++;
            load();
        });
    }

    /** Whether every order has a plan. */
    public boolean isLoaded() {
        return loaded == shards.length * ordersPerBook;
    }

    /** From now on, replaces plans at random, so that each lives this long on average. */
    public void replan(long lifeNs) {
        SimulatedProgram program = Objects.requireNonNull(planner);
        program.process().schedule(program.random.below(2 * lifeNs / loaded), () -> {
            replace(
                    books.get(program.random.nextInt(books.size())),
                    program.random.nextInt(ordersPerBook),
                    () -> replans++);
            replan(lifeNs);
        });
    }

    private void replace(Ref book, int order, Runnable done) {
        SimulatedProgram program = Objects.requireNonNull(planner);
        // By the order, so that every shard keeps the same share of the live data.
        Place away = Place.onShard(books.get((books.indexOf(book) + 1 + order % (books.size() - 1)) % books.size())
                .homeShard());
        program.start(new WorkloadCall<>(
                        "replan", scope -> scope.async().transact(tx -> publish(tx, book, order, away)), book)
                .whenDone(_ -> done.run())
                .whenRefused(refusal -> failures.add(String.valueOf(refusal.getMessage()))));
    }

    private static CompletableFuture<Ref> publish(Transaction tx, Ref book, int order, Place away) {
        Place home = Place.onShard(book.homeShard());
        List<Ref> ring =
                Stream.of(home, home, home, home, away, away).map(tx::declare).toList();
        for (int i = 0; i < ring.size(); i++)
            tx.define(
                    ring.get(i),
                    Draft.of().refs(ring.get((i + 1) % ring.size())).longs(new long[30]));
        tx.setRef(book, order, ring.getFirst());
        return CompletableFuture.completedFuture(ring.getFirst());
    }

    public long replans() {
        return replans;
    }

    /** Why each replan that was refused was. */
    public List<String> refusals() {
        return failures;
    }
}
