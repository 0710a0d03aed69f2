package io.driftwood.freight;

import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.freight.BookedPlan.BookedOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Orders whose plans book room on a few vessels, for a {@link BookingReplan} to work on. Each vessel must always have booked just what the
 * live plans say, and no more than it holds. This class has no threads, clocks or retries of its own, so the simulator can run it.
 */
public final class Bookings implements AutoCloseable {
    /** What a schema must declare. */
    public static final List<Class<?>> TYPES = List.of(Cover.class, BookedOrder.class);

    /** Small enough that no request keeps a node busy for long. */
    private static final int ORDERS_PER_LOAD = 128;

    private static final double VESSEL_ZIPF = 1.0;
    private static final int MAX_SLOTS = 4;

    /** A vessel begins with one slot to spare for so many that are booked, so some are full now and then. */
    private static final int BOOKED_PER_SPARE_SLOT = 20;

    private final Schema schema;
    private final Cover cover;
    private final TypedScope kept;
    private final HeapList<BookedOrder> orders;
    private final List<Handle<Vessel>> vessels;
    private final Zipf popularity;

    /** What a root points to. */
    @Immutable
    public record Cover(Ref orders, List<Handle<Vessel>> vessels, List<Long> capacities, long size, long seed) {}

    /** Some slots on one vessel. */
    public record Room(int vessel, long slots) {
        static Room pick(Zipf popularity, RandomGenerator random) {
            return new Room((int) popularity.next(random), 1 + random.nextLong(MAX_SLOTS));
        }

        static Room first(Zipf popularity, long seed, long order) {
            return pick(popularity, new SplittableRandom(Checksum.mix(seed, order)));
        }
    }

    /** Opens a book. The cover's scope may then close. */
    public Bookings(Schema schema, Cover cover) {
        this.schema = schema;
        this.cover = cover;
        orders = HeapList.open(schema, cover.orders, BookedOrder.class);
        kept = schema.scope();
        vessels = cover.vessels.stream().map(kept::keep).toList();
        popularity = new Zipf(vessels.size(), VESSEL_ZIPF);
    }

    /** Makes a book whose vessels count every order's first booking. The orders themselves have yet to be {@link #load loaded}. */
    public static Handle<Cover> create(Schema schema, TypedScope scope, long seed, long size, int vesselCount) {
        if (vesselCount < 2) throw new IllegalArgumentException("a booking needs two vessels to move between");
        Zipf popularity = new Zipf(vesselCount, VESSEL_ZIPF);
        long[] booked = new long[vesselCount];
        for (long order = 0; order < size; order++) {
            Room room = Room.first(popularity, seed, order);
            booked[room.vessel] += room.slots;
        }
        List<Long> capacities = LongStream.of(booked)
                .mapToObj(slots -> slots + MAX_SLOTS + slots / BOOKED_PER_SPARE_SLOT)
                .toList();
        List<Integer> shards = schema.heap().nodes().stream()
                .flatMap(node -> node.shards().stream())
                .toList();
        try (var orders = HeapList.create(schema, BookedOrder.class, size, OrderBook.pageSize(size, shards.size()))) {
            return scope.transact(tx -> {
                List<Handle<Vessel>> vessels = new ArrayList<>();
                for (int number = 0; number < vesselCount; number++)
                    vessels.add(tx.create(
                            new Vessel(capacities.get(number), booked[number]),
                            Place.onShard(shards.get(number % shards.size()))));
                return tx.create(new Cover(orders.ref(), vessels, capacities, size, seed));
            });
        }
    }

    /** How many calls of {@link #load} it takes. */
    public long loads() {
        return Math.ceilDiv(size(), ORDERS_PER_LOAD);
    }

    /** Writes some of the orders, with their first plans. It can be repeated, until replans have begun. */
    public void load(TypedScope scope, long part) {
        long from = part * ORDERS_PER_LOAD;
        List<Integer> shards = LongStream.range(from, Math.min(size(), from + ORDERS_PER_LOAD))
                .mapToObj(order -> orders.pageNear(order).homeShard())
                .toList();
        ShardPicker picker = picker(part);
        RandomGenerator random = new SplittableRandom(Checksum.mix(cover.seed, ~part));
        orders.setAll(scope, from, scope.transact(tx -> {
            List<Handle<BookedOrder>> made = new ArrayList<>();
            for (int shard : shards) made.add(BookingReplan.first(this, tx, from + made.size(), shard, picker, random));
            return made;
        }));
    }

    /** Learns where every page of the index is. Otherwise each costs a request when met. Returns how many objects the index is. */
    public long findPages() {
        return orders.findPages();
    }

    /** Planners that give different turns use different nodes. */
    public ShardPicker picker(long turn) {
        return new ShardPicker(schema.heap().nodes(), turn, false);
    }

    /** Outside a transaction, no replan of the order may be running. */
    public CompletableFuture<BookedPlan> readAsync(Context context, long order) {
        return orders.readAsync(context, order, BookedPlan.WHOLE).thenApply(found -> {
            if (found == null) throw new WrongAnswerException(order, "it is missing from the index");
            BookedPlan plan = new BookedPlan(order, found);
            if (!plan.booking.value().vessel().equals(vessel(plan.vessel())))
                throw new WrongAnswerException(order, "its booking points to another vessel than it names");
            return plan;
        });
    }

    /** Checks each vessel against the live plans, and returns those. It suits a small book, and replans may be running. */
    public List<BookedPlan> audit(TypedTransaction tx) {
        List<CompletableFuture<BookedPlan>> reads = LongStream.range(0, size())
                .mapToObj(order -> readAsync(tx, order))
                .toList();
        List<BookedPlan> plans = reads.stream().map(tx.raw()::await).toList();
        long[] slots = new long[vesselCount()];
        for (BookedPlan plan : plans) slots[plan.vessel()] += plan.slots();
        checkVessels(tx, slots);
        return plans;
    }

    /** @param slots for each vessel, what the live plans have booked on it */
    public void checkVessels(TypedTransaction tx, long[] slots) {
        List<Vessel> all = tx.getAll(vessels);
        for (int number = 0; number < all.size(); number++) {
            Vessel vessel = all.get(number);
            if (vessel.booked() != slots[number] || vessel.booked() > vessel.capacity())
                throw new WrongAnswerException(
                        "the plans have " + slots[number] + " slots on vessel " + number + ", which is " + vessel);
        }
    }

    public long size() {
        return cover.size;
    }

    public int vesselCount() {
        return vessels.size();
    }

    public Handle<Vessel> vessel(int number) {
        return vessels.get(number);
    }

    public long capacity(int vessel) {
        return cover.capacities.get(vessel);
    }

    /** What the order booked when it was loaded. */
    public Room firstRoom(long order) {
        return Room.first(popularity, cover.seed, order);
    }

    Room pickRoom(RandomGenerator random) {
        return Room.pick(popularity, random);
    }

    @Override
    public void close() {
        orders.close();
        kept.close();
    }
}
