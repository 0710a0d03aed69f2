package io.driftwood.bench.scenario;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.ShardPicker;
import io.driftwood.freight.Terminal;
import io.driftwood.freight.WrongAnswerException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Replans whose route has any number of legs, in a list. The links and the placement are otherwise as usual. */
public final class LongRoutes implements AutoCloseable {
    private static final int ORDERS = 200;
    private static final Field<LongOrder, Handle<LongShipment>> SHIPMENT = Field.of(LongOrder::shipment);
    private static final Field<LongShipment, Handle<LongRoute>> ROUTE = Field.of(LongShipment::route);
    private static final Field<LongShipment, Handle<LongHold>> HOLD = Field.of(LongShipment::hold);
    private static final Field<LongRoute, List<Handle<LongLeg>>> LEGS = Field.of(LongRoute::legs);
    private static final Fetch<LongOrder> PLAN =
            Fetch.of(SHIPMENT, Fetch.of(HOLD).and(ROUTE, Fetch.each(LEGS)));

    private final OrderBook book;
    private final int legCount;
    private final Schema schema;
    private final TypedScope kept;
    private final ShardPicker picker;
    private final List<Handle<LongOrder>> orders = new ArrayList<>();

    record LongOrder(@Nullable Handle<LongShipment> shipment) {}

    @Immutable
    record LongShipment(Handle<LongOrder> order, Handle<LongRoute> route, Handle<LongHold> hold) {}

    @Immutable
    record LongRoute(Handle<LongShipment> shipment, List<Handle<LongLeg>> legs) {}

    @Immutable
    record LongLeg(Handle<LongRoute> route, Handle<Terminal> terminal, int stage, byte[] cargo) {}

    @Immutable
    record LongHold(Handle<LongShipment> shipment, byte[] cargo) {}

    /** Makes some orders on every shard, which live until this is closed. */
    public LongRoutes(OrderBook book, int legCount) {
        this.book = book;
        this.legCount = legCount;
        Driftwood heap = book.heap();
        schema = Schema.declare(heap, LongOrder.class);
        kept = schema.scope();
        picker = new ShardPicker(heap.nodes(), 0, book.workload().scatter());
        RandomGenerator random = new SplittableRandom(book.workload().seed());
        List<Integer> shards =
                heap.nodes().stream().flatMap(node -> node.shards().stream()).toList();
        kept.update(tx -> {
            orders.clear();
            for (int i = 0; i < ORDERS; i++) {
                int shard = shards.get(i % shards.size());
                Handle<LongOrder> order = tx.declare(LongOrder.class, Place.onShard(shard));
                tx.define(order, new LongOrder(createPlan(tx, order, shard, random)));
                orders.add(order);
            }
        });
    }

    public void replanOne(RandomGenerator random) {
        Handle<LongOrder> order = orders.get(random.nextInt(ORDERS));
        try (TypedScope scope = schema.scope()) {
            scope.update(tx -> {
                check(tx.read(order, PLAN));
                tx.set(order, SHIPMENT, createPlan(tx, order, order.ref().homeShard(), random));
            });
        }
    }

    private Handle<LongShipment> createPlan(
            TypedTransaction tx, Handle<LongOrder> order, int orderShard, RandomGenerator random) {
        int shipmentShard = below(orderShard, random);
        int routeShard = below(shipmentShard, random);
        Handle<LongShipment> shipment = tx.declare(LongShipment.class, Place.onShard(shipmentShard));
        Handle<LongRoute> route = tx.declare(LongRoute.class, Place.onShard(routeShard));
        List<Handle<LongLeg>> legs = new ArrayList<>();
        for (int stage = 0; stage < legCount; stage++) {
            Handle<Terminal> terminal = book.terminal(random.nextInt(FreightWorkload.TERMINALS));
            LongLeg leg = new LongLeg(route, terminal, stage, new byte[36]);
            legs.add(tx.create(leg, Place.onShard(below(routeShard, random))));
        }
        tx.define(route, new LongRoute(shipment, legs));
        Place holdPlace = Place.onShard(below(shipmentShard, random));
        tx.define(shipment, new LongShipment(order, route, tx.create(new LongHold(shipment, new byte[52]), holdPlace)));
        return shipment;
    }

    private int below(int parent, RandomGenerator random) {
        return random.nextDouble() < FreightWorkload.LOCALITY ? parent : picker.awayFrom(parent, random);
    }

    private void check(Snapshot<LongOrder> order) {
        Snapshot<LongShipment> shipment = present(order.follow(SHIPMENT));
        Snapshot<LongRoute> route = present(shipment.follow(ROUTE));
        List<Snapshot<LongLeg>> legs = route.followEach(LEGS);
        boolean sound = legs.size() == legCount
                && shipment.value().order().equals(order.handle())
                && route.value().shipment().equals(shipment.handle())
                && present(shipment.follow(HOLD)).value().shipment().equals(shipment.handle());
        for (int stage = 0; stage < legs.size(); stage++) {
            LongLeg leg = legs.get(stage).value();
            sound &= leg.stage() == stage && leg.route().equals(route.handle());
        }
        if (!sound) throw new WrongAnswerException("a long plan is damaged: " + order);
    }

    private static <T> Snapshot<T> present(@Nullable Snapshot<T> part) {
        if (part == null) throw new WrongAnswerException("part of a long plan is missing");
        return part;
    }

    @Override
    public void close() {
        kept.close();
    }
}
