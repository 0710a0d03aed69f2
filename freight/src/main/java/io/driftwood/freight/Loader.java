package io.driftwood.freight;

import io.driftwood.client.Node;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** Writes a book's orders and their first plans. Any number of processes can each load a share at once. */
public final class Loader {
    /** Small enough that no request keeps a node busy for long. */
    private static final int ORDERS_PER_TRANSACTION = 128;

    private static final int PAGES_AT_ONCE = 16;

    private Loader() {}

    public static void load(OrderBook book) {
        load(book, Share.ALL, _ -> {});
    }

    /** @param loaded is told, from any thread, of each number of orders that are done */
    public static void load(OrderBook book, Share share, LongConsumer loaded) {
        long orders = book.workload().orders();
        int pageSize = book.orders().pageSize();
        long pages = Math.ceilDiv(orders, pageSize);
        Parallel.forEach(share.count(pages), PAGES_AT_ONCE, nth -> {
            long page = share.piece(nth, pages);
            List<Node> nodes = book.heap().nodes();
            long place = book.workload().owners()
                    ? Territory.around(Retry.get(() -> book.shardOf(page * pageSize)), nodes, share.of()).first
                    : Checksum.mix(0, page) >>> 1;
            ShardPicker picker = new ShardPicker(nodes, place, book.workload().scatter());
            long end = Math.min(orders, (page + 1) * pageSize);
            for (long first = page * pageSize; first < end; first += ORDERS_PER_TRANSACTION) {
                long from = first;
                long to = Math.min(end, first + ORDERS_PER_TRANSACTION);
                Retry.run(() -> load(book, picker, from, to));
                loaded.accept(to - from);
            }
        });
    }

    private static void load(OrderBook book, ShardPicker picker, long from, long to) {
        RandomGenerator random =
                new SplittableRandom(Checksum.mix(book.workload().seed(), ~from));
        try (TypedScope scope = book.scope()) {
            List<Handle<Order>> orders = scope.transact(tx -> {
                List<Handle<Order>> made = new ArrayList<>();
                for (long number = from; number < to; number++) {
                    PlanDraft draft = new PlanDraft(book, number, ~number, picker, random);
                    Handle<Order> order = tx.declare(Order.class, draft.place(PlanPart.ORDER));
                    Handle<Shipment> shipment = tx.declare(Shipment.class, draft.place(PlanPart.SHIPMENT));
                    ReplanTransaction.definePlan(tx, draft, order, shipment);
                    tx.define(order, draft.order(shipment));
                    made.add(order);
                }
                return made;
            });
            book.orders().setAll(scope, from, orders);
        }
    }
}
