package io.driftwood.bench.audit;

import io.driftwood.client.ConflictException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.BookedPlan;
import io.driftwood.freight.BookingReplan;
import io.driftwood.freight.Bookings;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.Retry;
import io.driftwood.freight.ShardPicker;
import io.driftwood.freight.Share;
import io.driftwood.freight.WrongAnswerException;
import io.driftwood.freight.Zipf;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One process's part in a step of {@link BookingReplan}s: it loads a share of the orders, replans any, and audits its share. */
public final class BookingLoad implements AutoCloseable {
    private static final int LOADS_AT_ONCE = 16;
    private static final int READS_AT_ONCE = 1024;

    private final Schema schema;
    private final Bookings book;
    private final Share share;
    private final Zipf orders;
    private final ShardPicker picker;

    /** The slots that the audit has found on each vessel, and then each {@link Total}. */
    private final AtomicLongArray counts;

    private enum Total {
        WON,
        NO_ROOM,
        IN_DOUBT,
        VERSIONS
    }

    /** @param zipf the exponent by which orders are picked */
    public BookingLoad(Driftwood heap, String root, Share share, double zipf) {
        this.share = share;
        schema = declare(heap);
        book = inScope(
                schema,
                scope -> new Bookings(
                        schema, scope.get(Objects.requireNonNull(scope.getRoot(root, Bookings.Cover.class)))));
        orders = new Zipf(book.size(), zipf);
        picker = book.picker((long) share.index() * heap.nodes().size() / share.of());
        counts = new AtomicLongArray(book.vesselCount() + Total.values().length);
    }

    public static void create(Driftwood heap, String root, long seed, long orders, int vessels) {
        Schema schema = declare(heap);
        inScope(schema, scope -> {
            scope.replaceRoot(root, Bookings.create(schema, scope, seed, orders, vessels));
            return root;
        });
    }

    private static Schema declare(Driftwood heap) {
        return Retry.get(() -> Schema.declare(heap, Bookings.TYPES.toArray(Class<?>[]::new)));
    }

    private static <T> T inScope(Schema schema, Function<TypedScope, T> work) {
        return Retry.get(() -> {
            try (TypedScope scope = schema.scope()) {
                return work.apply(scope);
            }
        });
    }

    public TypedScope scope() {
        return schema.scope();
    }

    public void load() {
        Parallel.forEach(
                share.count(book.loads()),
                LOADS_AT_ONCE,
                nth -> inScope(schema, scope -> {
                    book.load(scope, share.piece(nth, book.loads()));
                    return nth;
                }));
    }

    public void findPages() {
        Retry.run(book::findPages);
    }

    /** Makes one attempt, as the plain replan does. It gives false if another replan of the order came first, or the vessel was full. */
    public CompletableFuture<Boolean> replan(TypedScope scope, RandomGenerator random) {
        long order = orders.next(random);
        return scope.transactOnceAsync(tx -> book.readAsync(tx, order)
                        .thenApply(old -> BookingReplan.replace(book, tx, old, random.nextLong(), picker, random)))
                .handle((_, failure) -> {
                    switch (failure == null ? null : Retry.cause(failure)) {
                        case null -> counts.incrementAndGet(at(Total.WON));
                        case OutOfBoundsException _ -> counts.incrementAndGet(at(Total.NO_ROOM));
                        case ConflictException _ -> {}
                        case RuntimeException e -> {
                            if (e instanceof DriftwoodException ours && ours.mayHaveTakenEffect())
                                counts.incrementAndGet(at(Total.IN_DOUBT));
                            throw Retry.passedOn(e);
                        }
                    }
                    return failure == null;
                });
    }

    private int at(Total total) {
        return book.vesselCount() + total.ordinal();
    }

    /** Reads its share of the plans, once all replans have ended. The result is for {@link #balance}. */
    public byte[] count() {
        Parallel.forEach(share.count(book.size()), READS_AT_ONCE, nth -> {
            BookedPlan plan =
                    inScope(schema, scope -> schema.heap().await(book.readAsync(scope, share.piece(nth, book.size()))));
            counts.addAndGet(plan.vessel(), plan.slots());
            counts.addAndGet(at(Total.VERSIONS), plan.version());
        });
        ByteBuffer out = ByteBuffer.allocate(Long.BYTES * counts.length());
        for (int i = 0; i < counts.length(); i++) out.putLong(counts.get(i));
        return out.array();
    }

    /**
     * Takes every process's {@link #count}, and says what they show.
     *
     * @throws WrongAnswerException unless each vessel agrees with the live plans, and those with the replans that won
     */
    public String balance(List<byte[]> shares) {
        long[] sums = new long[counts.length()];
        for (byte[] each : shares) {
            LongBuffer in = ByteBuffer.wrap(each).asLongBuffer();
            for (int i = 0; i < sums.length; i++) sums[i] += in.get();
        }
        inScope(
                schema,
                scope -> scope.transact(tx -> {
                    book.checkVessels(tx, sums);
                    return sums;
                }));
        long won = sums[at(Total.WON)];
        long versions = sums[at(Total.VERSIONS)];
        if (versions < won || versions > won + sums[at(Total.IN_DOUBT)])
            throw new WrongAnswerException(won + " replans won, but the orders show " + versions);
        return "All %d vessels agree with the live plans, which show the %,d replans that won. %,d found no room."
                .formatted(book.vesselCount(), won, sums[at(Total.NO_ROOM)]);
    }

    @Override
    public void close() {
        book.close();
    }
}
