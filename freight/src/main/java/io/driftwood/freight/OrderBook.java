package io.driftwood.freight;

import io.driftwood.client.Driftwood;
import io.driftwood.client.FreedException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * All the orders and terminals, under one named root. A program that has it open keeps the pages of the index and the
 * terminals, which never change. It keeps no order and no plan.
 */
public final class OrderBook implements AutoCloseable {
    /** The terminal that most legs point to: about one in eight. */
    public static final int HUB = 0;

    /** Enough that pages of unequal popularity even out over the shards. */
    private static final int PAGES_PER_SHARD = 32;

    private static final int LARGEST_PAGE = 4096;

    private final String name;
    private final Schema schema;
    private final FreightWorkload workload;
    private final TypedScope kept;
    private final HeapList<Order> orders;
    private final List<Handle<Terminal>> terminals = new ArrayList<>();
    private final Zipf terminalZipf = new Zipf(FreightWorkload.TERMINALS, FreightWorkload.TERMINAL_ZIPF);

    /** What the root points to. */
    record Cover(
            Ref orders,
            Ref terminals,
            long seed,
            long size,
            double zipf,
            boolean plain,
            boolean scatter,
            boolean owners) {}

    private OrderBook(String name, Schema schema, Cover cover) {
        this.name = name;
        this.schema = schema;
        workload = new FreightWorkload(cover.seed, cover.size, cover.zipf, cover.plain, cover.scatter, cover.owners);
        kept = schema.scope();
        orders = HeapList.open(schema, cover.orders, Order.class);
        try (HeapList<Terminal> list = HeapList.open(schema, cover.terminals, Terminal.class)) {
            list.forEach(terminal -> terminals.add(kept.keep(terminal.handle())));
            orders.findPages();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Puts a book under a named root, in place of whatever was there. Its orders are for a {@link Loader} to write. */
    public static OrderBook create(Driftwood heap, String name, FreightWorkload workload) {
        Retry.run(() -> {
            int[] shards = heap.nodes().stream()
                    .flatMap(node -> node.shards().stream())
                    .mapToInt(id -> id)
                    .toArray();
            int pageSize = pageSize(workload.orders(), shards.length);
            Schema schema = declare(heap);
            try (TypedScope scope = schema.scope();
                    HeapList<Order> orders = HeapList.create(schema, Order.class, workload.orders(), pageSize);
                    HeapList<Terminal> terminals = HeapList.create(
                            schema, Terminal.class, FreightWorkload.TERMINALS, FreightWorkload.TERMINALS)) {
                terminals.setAll(scope, 0, scope.transact(tx -> makeTerminals(tx, shards)));
                Cover cover = new Cover(
                        orders.ref(),
                        terminals.ref(),
                        workload.seed(),
                        workload.orders(),
                        workload.zipf(),
                        workload.plain(),
                        workload.scatter(),
                        workload.owners());
                scope.replaceRoot(name, scope.allocate(Place.anywhere(), Cover.class, cover));
            }
        });
        return open(heap, name);
    }

    static int pageSize(long orders, int shards) {
        return Math.clamp(orders / PAGES_PER_SHARD / shards, 1, LARGEST_PAGE);
    }

    public static OrderBook open(Driftwood heap, String name) {
        return Retry.get(() -> {
            Schema schema = declare(heap);
            try (TypedScope scope = schema.scope()) {
                Handle<Cover> cover = scope.getRoot(name, Cover.class);
                if (cover == null) throw new NoSuchElementException("there is no order book called " + name);
                return new OrderBook(name, schema, scope.get(cover));
            }
        });
    }

    private static Schema declare(Driftwood heap) {
        return Schema.declare(heap, Cover.class, Order.class);
    }

    private static List<Handle<Terminal>> makeTerminals(TypedTransaction tx, int[] shards) {
        List<Handle<Terminal>> terminals = new ArrayList<>();
        for (int number = 0; number < FreightWorkload.TERMINALS; number++) {
            Place place = Place.onShard(shards[number % shards.length]);
            terminals.add(tx.create(new Terminal(number, "Terminal " + number), place));
        }
        return terminals;
    }

    /** The name of its root. */
    public String name() {
        return name;
    }

    public FreightWorkload workload() {
        return workload;
    }

    public Driftwood heap() {
        return schema.heap();
    }

    public TypedScope scope() {
        return schema.scope();
    }

    /**
     * Looks up an order, and reads and checks it and the six objects of its plan.
     *
     * @throws WrongAnswerException if they are not what some planner wrote
     */
    public FreightPlan read(TypedScope scope, long number) {
        return heap().await(readAsync(scope, number));
    }

    /**
     * The same for an audit. The order's shard may answer with its copies of the parts, which would hide one that had been freed or
     * had migrated. So each part is then read by its own handle.
     */
    public FreightPlan readOriginals(TypedScope scope, long number) {
        FreightPlan plan = read(scope, number);
        try {
            return plan.withOriginals(scope, heap());
        } catch (RuntimeException e) {
            throw judged(number, e);
        }
    }

    FreightPlan read(TypedTransaction tx, long number) {
        try {
            return checked(number, orders.read(tx, number, FreightPlan.WHOLE));
        } catch (RuntimeException e) {
            throw judged(number, e);
        }
    }

    CompletableFuture<FreightPlan> readAsync(TypedScope scope, long number) {
        return checkedAsync(number, orders.readAsync(scope, number, FreightPlan.WHOLE));
    }

    CompletableFuture<FreightPlan> readAsync(TypedTransaction tx, long number) {
        return checkedAsync(number, orders.readAsync(tx, number, FreightPlan.WHOLE));
    }

    private CompletableFuture<FreightPlan> checkedAsync(
            long number, CompletableFuture<@Nullable Snapshot<Order>> read) {
        return read.handle((order, failure) -> {
            if (failure != null && Retry.cause(failure) instanceof RefusedException) throw Retry.passedOn(failure);
            try {
                if (failure != null) throw Retry.cause(failure);
                return checked(number, order);
            } catch (RuntimeException e) {
                throw judged(number, e);
            }
        });
    }

    private FreightPlan checked(long number, @Nullable Snapshot<Order> order) {
        if (order == null) throw new WrongAnswerException(number, "it is missing from the index");
        return FreightPlan.checked(this, number, order);
    }

    /** Whatever an order leads to is alive, and of its field's type. */
    private static RuntimeException judged(long number, RuntimeException failure) {
        boolean isWrong = failure instanceof FreedException || failure instanceof WrongTypeException;
        return isWrong ? new WrongAnswerException(number, failure.toString()) : failure;
    }

    /** Learns of the index's pages that others have made since it was opened. Otherwise each costs a request when met. */
    public void findPages() {
        orders.findPages();
    }

    /** Where the busiest terminal is. */
    public int hubShard() {
        return terminal(HUB).ref().homeShard();
    }

    public HeapList<Order> orders() {
        return orders;
    }

    /** An order lives with its page of the index, and never moves. */
    int shardOf(long order) {
        return orders.pageNear(order).homeShard();
    }

    int pickTerminal(RandomGenerator random) {
        return (int) terminalZipf.next(random);
    }

    public Handle<Terminal> terminal(int number) {
        return terminals.get(number);
    }

    @Override
    public void close() {
        orders.close();
        kept.close();
    }
}
